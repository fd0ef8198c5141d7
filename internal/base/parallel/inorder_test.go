package parallel

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInOrderFinishesWhatIsPreparedUntilAFailure(t *testing.T) {
	const count, panics, fails = 500, 7, 300
	var running atomic.Int64
	prepared, next, failure := make([]bool, count), 0, errors.New("enough")
	err := InOrder(count, func(i int) {
		running.Add(1)
		defer running.Add(-1)
		if i == panics {
			panic(i)
		}
		prepared[i] = true
	}, func(i int) error {
		require.Equal(t, next, i)
		require.Equal(t, i != panics, prepared[i])
		if next++; i == fails {
			return failure
		}
		return nil
	})
	require.ErrorIs(t, err, failure)
	require.Equal(t, fails+1, next)
	require.Zero(t, running.Load())
}
