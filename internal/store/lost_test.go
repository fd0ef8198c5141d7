package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestACommitThatWasGivenUpIsNeededOnceItIsPushedAgain(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory = true
	f := newFixture(t, opts, roomyLimits())
	o, commit := f.origin, f.origin.Tree(smallTree).Root
	logged := func(record Record) { require.NoError(t, f.Apply(t.Context(), Batch{Record: record, MayLack: true})) }
	pushAndDelete := func() {
		logged(o.set(t, branch("import"), commit))
		logged(o.set(t, branch("import"), chunk.Addr{}))
	}
	needs := func(want ...chunk.Addr) {
		t.Helper()
		gap, err := f.Gap(0)
		require.NoError(t, err)
		require.ElementsMatch(t, want, gap.Targets)
		forOldLog, err := f.neededTargets(o.records[len(o.records)-1:])
		require.NoError(t, err)
		require.ElementsMatch(t, want, forOldLog)
	}
	pushAndDelete()
	needs(commit)

	now := time.Unix(1e9, 0)
	first := reflog.BeginEpoch(o.head(), reflog.NextEpoch(0, now), reflog.Loss{Targets: []chunk.Addr{commit}}, now)
	head, err := o.head().Extend(first, o.refs)
	require.NoError(t, err)
	o.heads = append(o.heads, head)
	logged(Record{Entry: first})
	needs()

	pushAndDelete()
	needs(commit)
}
