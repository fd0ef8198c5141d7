package parallel

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCallsEveryNumberOnce(t *testing.T) {
	for _, n := range []int{0, 1, 2, 1000} {
		calls := make([]int, n)
		require.NoError(t, Each(n, func(i int) error { calls[i]++; return nil }))
		for _, count := range calls {
			require.Equal(t, 1, count)
		}
	}
}

func TestEachReportsErrorsAndPanics(t *testing.T) {
	failure := errors.New("no such chunk")
	require.ErrorIs(t, Each(100, func(i int) error { return map[int]error{77: failure}[i] }), failure)
	require.ErrorContains(t, Each(100, func(int) error { panic("a bug") }), "a bug")
}
