package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

func TestAWindowOfABackfillIsBoundedInBytes(t *testing.T) {
	kept := func(sizes ...int) (left []int) {
		var records []store.Record
		for _, size := range sizes {
			records = append(records, store.Record{Entry: &reflog.Entry{}, Bundle: make([]byte, size)})
		}
		for _, record := range latestWithin(records, 100) {
			left = append(left, len(record.Bundle))
		}
		return left
	}
	require.Equal(t, []int{1, 2, 3}, kept(1, 2, 3))
	require.Equal(t, []int{40, 50}, kept(5, 30, 40, 50))
	require.Equal(t, []int{200}, kept(1, 200))
}
