package parallel_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

func TestASignalClosesOnlyTheChannelsTakenBefore(t *testing.T) {
	var s parallel.Signal
	s.Raise()
	first := s.Next()
	require.Equal(t, first, s.Next())
	require.False(t, parallel.IsClosed(first))
	s.Raise()
	require.True(t, parallel.IsClosed(first))
	require.False(t, parallel.IsClosed(s.Next()))
}

func TestNoWaiterMissesAChange(t *testing.T) {
	const changes = 10_000
	var s parallel.Signal
	var count atomic.Int64
	var waiters sync.WaitGroup
	for range 4 {
		waiters.Go(func() {
			for next := s.Next(); count.Load() < changes; next = s.Next() {
				assert.NoError(t, parallel.Await(t.Context(), next))
			}
		})
	}
	for range changes {
		count.Add(1)
		s.Raise()
	}
	waiters.Wait()
}
