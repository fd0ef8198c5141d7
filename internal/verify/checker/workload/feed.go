package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

const branchPrefix = "refs/heads/"

// consumer is a reader of the change feed.
type consumer struct {
	// have is the last position that it was given, and next where it was told to go on from.
	have checker.Position
	next reflog.Position
}

func newConsumer(after checker.Position) *consumer {
	return &consumer{have: after, next: reflog.Position(after)}
}

// Feed records and returns one page of a node's feed.
func (r *Run) Feed(ctx context.Context, node string, after checker.Position) ([]*checker.Delivery, error) {
	return r.page(ctx, r.node(node), newConsumer(after), 0)
}

// witness keeps a consumer on one voter. Between them the witnesses see each entry before it is pruned.
func (r *Run) witness(voter *node) {
	r.feeds.start(func(ctx context.Context) {
		for c := newConsumer(r.header.Start); ctx.Err() == nil; {
			r.poll(ctx, voter, c, 0)
		}
	})
}

// roam keeps a consumer moving between nodes. Now and then it rests, and must resume from a position that has grown
// old.
func (r *Run) roam(ctx context.Context, random *rand.Rand) {
	for c := newConsumer(r.header.Start); ctx.Err() == nil; {
		n := r.pickNode(random)
		for range 1 + random.IntN(5) {
			if !r.poll(ctx, n, c, []int{0, 0, 7}[random.IntN(3)]) {
				break
			}
		}
		rest := 50 * time.Millisecond
		if random.IntN(50) == 0 {
			rest = 5 * time.Second
		}
		sleep(ctx, time.Duration(random.Int64N(int64(rest))))
	}
}

// poll records one page of the change feed, and reports whether the consumer got any further.
func (r *Run) poll(ctx context.Context, n *node, c *consumer, limit int) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	entries, err := r.page(ctx, n, c, limit)
	refusal, ok := errors.AsType[*httpapi.Error](err)
	if ok && refusal.Status == http.StatusGone && refusal.Oldest > c.next {
		*c = *newConsumer(checker.Position(refusal.Oldest)) // a gap, but one that the consumer was told of
		return true
	}
	if err != nil {
		sleep(ctx, 20*time.Millisecond)
	}
	return len(entries) > 0
}

func (r *Run) page(ctx context.Context, n *node, c *consumer, limit int) (entries []*checker.Delivery, err error) {
	call := r.recorder.Now()
	page, err := n.http.Log(ctx, httpapi.LogQuery{After: c.next, Limit: limit, Wait: 500 * time.Millisecond})
	if err != nil {
		return nil, err
	}
	for _, event := range page.Events {
		d := &checker.Delivery{After: c.have, Position: checker.Position(event.Position), Resync: event.Resync}
		d.Made = event.Time
		for _, change := range event.Changes {
			if change.Database == r.Database() {
				d.Changes = append(d.Changes, checker.Change{
					Branch:      strings.TrimPrefix(change.Ref, branchPrefix),
					Incarnation: checker.Position(change.Incarnation),
					Kind:        checker.Kind(change.Kind), Old: hashText(change.Old), New: hashText(change.New),
				})
			}
		}
		r.recorder.Add(checker.Event{Node: n.Name, Call: call, Delivery: d})
		r.branches.follow(d)
		c.have, entries = d.Position, append(entries, d)
	}
	c.next = page.Next
	return entries, nil
}

func hashText(addr chunk.Addr) string {
	if addr == (chunk.Addr{}) {
		return ""
	}
	return addr.String()
}
