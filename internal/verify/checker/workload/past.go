package workload

import (
	"context"
	"database/sql"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// timedChange says that a branch got a commit, and when, by the log.
type timedChange struct {
	branch string
	made   time.Time
}

// recentChange picks one, mostly of the last few. It is empty if there is none yet.
func (b *branches) recentChange(random *rand.Rand) timedChange {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.recent) == 0 {
		return timedChange{}
	}
	return b.recent[len(b.recent)-1-random.IntN(min(len(b.recent), 1<<random.IntN(10)))]
}

// offerPastReads asks for the very time of a change, the instant before it, and times after it that may be yet to come.
func (r *Run) offerPastReads(ctx context.Context, random *rand.Rand) {
	pace(ctx, random, r.opts.ReadsPerSecond/10, func() {
		n, change := r.pickNode(random), r.branches.recentChange(random)
		if change.branch == "" {
			return
		}
		later := time.Duration(random.Int64N(int64(time.Second))).Truncate(time.Microsecond)
		shift := []time.Duration{0, -time.Microsecond, later}[random.IntN(3)]
		q := checker.PastRead{Branch: change.branch, At: change.made.Add(shift)}
		if q.At.Equal(q.At.Truncate(time.Millisecond)) {
			return // that may be the date of a commit, which names it although its entry came a moment later
		}
		r.offer(n.reading, func(ctx context.Context) { r.readPast(ctx, n, q) })
	})
}

func (r *Run) readPast(ctx context.Context, n *node, q checker.PastRead) {
	call := r.recorder.Now()
	err := n.session(ctx, func(s *session) error {
		return s.query(func(rows *sql.Rows) error {
			var token checker.Token
			err := rows.Scan(&token, &q.Position)
			q.Tokens = append(q.Tokens, token)
			return err
		}, "SELECT token, relaychain_position() FROM "+r.qualified(q.Branch)+".cells AS OF ? ORDER BY id",
			q.At.Format(time.RFC3339Nano))
	})
	if err != nil {
		q.Error, q.Tokens = err.Error(), nil
	}
	r.recorder.Add(checker.Event{Node: n.Name, Call: call, PastRead: &q})
}
