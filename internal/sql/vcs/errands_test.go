package vcs

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func (es *errands) awaitCount(n int) {
	for count := -1; count != n; runtime.Gosched() {
		es.mu.Lock()
		count = len(es.waiting)
		es.mu.Unlock()
	}
}

func TestErrandsRunInOrderAndFailOneByOne(t *testing.T) {
	const withdrawn, panicking = 2, 4
	q := new(queues).join(reflog.Ref{})
	require.NoError(t, q.take(t.Context()))
	impatient, giveUp := context.WithCancel(t.Context())
	var ran []int
	var writers sync.WaitGroup
	for i := range 6 {
		work := func() error {
			if ran = append(ran, i); i == panicking {
				panic("a bug")
			}
			return nil
		}
		writers.Go(func() {
			switch i {
			case withdrawn:
				assert.ErrorIs(t, q.inTurn(impatient, work), context.Canceled)
			case panicking:
				assert.Panics(t, func() { _ = q.inTurn(t.Context(), work) })
			default:
				assert.NoError(t, q.inTurn(t.Context(), work))
			}
		})
		q.errands.awaitCount(i + 1)
	}
	giveUp()
	q.errands.awaitCount(5)
	q.pass()
	writers.Wait()
	require.Equal(t, []int{0, 1, 3, 4, 5}, ran)
	require.NoError(t, q.take(t.Context()), "the turn is free again")
}
