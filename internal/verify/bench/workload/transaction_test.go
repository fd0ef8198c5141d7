package workload_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

func TestAProofWantsEachChangedRow(t *testing.T) {
	catalog := workload.Catalog{Atlas: mapdata.Atlas{Seed: 1, Bytes: 1e6}}
	editor := catalog.Editors(1, 0)[0]
	prepared := func(keys []int64) (rows []byte) {
		for _, key := range keys {
			rows = catalog.AppendRow(rows, mapdata.Roads, key, 0)
		}
		return rows
	}
	insert := editor.Insert(0, 1e5)
	keys := insert.Proof.(workload.AtlasRows).Keys
	require.Equal(t, []int64{insert.Insert.First, insert.Insert.First + insert.Rows - 1}, []int64{keys[0], keys[4]})
	require.NoError(t, insert.Proof.Check(prepared(keys)))
	require.ErrorContains(t, insert.Proof.Check(prepared(keys[:4])), "got 4 rows")
	damaged := prepared(keys)
	damaged[len(damaged)/2]++
	require.Error(t, insert.Proof.Check(damaged))

	update := editor.Update(0, 300, 1, true)
	require.Error(t, update.Proof.Check(prepared(update.Proof.(workload.AtlasRows).Keys)), "the rows are as they were before it")
}

func TestEditingAlwaysHasItsTail(t *testing.T) {
	catalog := workload.Catalog{Atlas: mapdata.Atlas{Seed: 1, Bytes: 1e9}}
	for seed := range uint64(5) {
		var rows []int64
		dice := rand.New(rand.NewPCG(seed, 0))
		for _, planned := range workload.Editing(catalog.Editors(8, seed), 300, time.Minute, 450e6, dice) {
			if planned.Branch != "main" {
				rows = append(rows, planned.Rows)
			}
		}
		slices.Sort(rows)
		require.Len(t, rows, 300)
		require.Equal(t, []int64{1, 5, 1e6}, []int64{rows[0], rows[150], rows[299]})
	}
}
