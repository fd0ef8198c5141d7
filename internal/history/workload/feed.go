package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/history"
	"github.com/relaychain/relaychain/internal/httpapi"
	"github.com/relaychain/relaychain/internal/ledger"
)

const branchPrefix = "refs/heads/"

// consumer is a reader of the change feed.
type consumer struct {
	// have is the last position that it was given, and next where it was told to go on from.
	have history.Position
	next ledger.Position
}

func (r *Run) newConsumer() *consumer {
	return &consumer{have: r.header.Start, next: ledger.Position(r.header.Start)}
}

// witness keeps a consumer on one voter. Between them the witnesses see each entry before it is pruned.
func (r *Run) witness(voter *node) {
	r.feeds.start(func(ctx context.Context) {
		for c := r.newConsumer(); ctx.Err() == nil; {
			r.poll(ctx, voter, c, 0)
		}
	})
}

// roam keeps a consumer moving between nodes. Now and then it rests, and must resume from a position that has grown old.
func (r *Run) roam(ctx context.Context, random *rand.Rand) {
	for c := r.newConsumer(); ctx.Err() == nil; {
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

// poll records one page of the feed, and reports whether it had any entries.
func (r *Run) poll(ctx context.Context, n *node, c *consumer, limit int) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	call := r.recorder.Now()
	page, err := n.http.Log(ctx, httpapi.LogQuery{After: c.next, Limit: limit, Wait: 500 * time.Millisecond})
	if refusal, ok := errors.AsType[*httpapi.Error](err); ok && refusal.Status == http.StatusGone && refusal.Oldest > c.next {
		c.have, c.next = history.Position(refusal.Oldest), refusal.Oldest // a gap, but one that the consumer was told of
		return true
	}
	if err != nil {
		sleep(ctx, 20*time.Millisecond)
		return false
	}
	for _, event := range page.Events {
		d := &history.Delivery{After: c.have, Position: history.Position(event.Position), Resync: event.Resync}
		for _, change := range event.Changes {
			if change.Database == r.Database() {
				d.Changes = append(d.Changes, history.Change{
					Branch: strings.TrimPrefix(change.Ref, branchPrefix), Incarnation: history.Position(change.Incarnation),
					Kind: history.Kind(change.Kind), Old: hashText(change.Old), New: hashText(change.New),
				})
			}
		}
		r.recorder.Add(history.Event{Node: n.Name, Call: call, Delivery: d})
		r.branches.follow(d)
		c.have = d.Position
	}
	c.next = page.Next
	return len(page.Events) > 0
}

func hashText(addr chunk.Addr) string {
	if addr == (chunk.Addr{}) {
		return ""
	}
	return addr.String()
}
