package turns

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// enlist adds waiters to a queue that has no dispatcher, and returns what counts those that were released.
func enlist(q *queue, count int, like waiter) (released func() int) {
	turns := make([]chan struct{}, count)
	for i := range turns {
		w := like
		w.turn = make(chan struct{})
		turns[i] = w.turn
		q.add(&w)
	}
	return func() (closed int) {
		for _, turn := range turns {
			select {
			case <-turn:
				closed++
			default:
			}
		}
		return closed
	}
}

func TestLanesShareTimeHoweverManyShapesAUserHas(t *testing.T) {
	const rounds = 3
	q, perTurn := new(queue), int(quantum()/lookupCost)
	scans := enlist(q, 100, waiter{lane: laneKey{user: "a", long: true}, cost: quantum()})
	oneShape := enlist(q, 1000, waiter{lane: laneKey{user: "a", kind: lookup}, cost: lookupCost})
	var shapes []func() int
	for shape := range uint32(10) {
		shapes = append(shapes, enlist(q, 100,
			waiter{lane: laneKey{user: "b", kind: lookup}, flow: flowKey{shape: shape}, cost: lookupCost}))
	}
	q.release(3*rounds, bell{})
	assert.Equal(t, rounds, scans())
	assert.Equal(t, rounds*perTurn, oneShape())
	for _, released := range shapes {
		assert.Equal(t, rounds*perTurn/len(shapes), released())
	}
}

func TestAWaiterThatGivesUpLeavesNothingBehind(t *testing.T) {
	q := new(queue)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	q.await(ended, &waiter{lane: laneKey{kind: lookup}, cost: lookupCost})
	assert.Zero(t, q.length.Load())
	assert.Zero(t, q.lookups.Load())
	assert.Zero(t, q.lanes.order.Len())
}

// feignCrowd makes lookups queue until the test ends.
func feignCrowd(t *testing.T) {
	const crowd = 1 << 20
	waiting.lookups.Add(crowd)
	t.Cleanup(func() { waiting.lookups.Add(-crowd) })
}

func TestALookupThatHasBlockedQueuesAgainInACrowd(t *testing.T) {
	feignCrowd(t)
	var asker Asker
	asker.Admit(t.Context(), "a", 0)
	asker.servedAt = -time.Second
	asker.Resume(t.Context())
	assert.Positive(t, asker.servedAt)
}

func TestALookupAfterAPauseHasAnotherFlow(t *testing.T) {
	feignCrowd(t)
	paused, eager := Asker{servedAt: now() - leastPause}, Asker{servedAt: now() + time.Hour}
	paused.Admit(t.Context(), "a", 0)
	eager.Admit(t.Context(), "a", 0)
	assert.NotEqual(t, eager.waiter.flow, paused.waiter.flow)
}
