package machine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
)

func TestAMergeIsRefusedAfterARewriteOfItsSourceOrOfVeryManyRefs(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	someName := func() string { return fmt.Sprint("refs/heads/", random.IntN(3*maxRewrites)) }
	var rewrites Rewrites
	forcedAt := map[string]reflog.Position{}
	for position := reflog.Position(1); position < 3000; position++ {
		change := reflog.Change{Ref: reflog.Ref{Database: "db", Name: someName()}, Kind: reflog.Move}
		if random.IntN(2) == 0 {
			change.Kind, forcedAt[change.Ref.Name] = reflog.Force, position
		}
		entry := &reflog.Entry{Changes: []reflog.Change{change}}
		entry.Position = position
		rewrites, _ = rewrites.after(entry)
		require.LessOrEqual(t, len(rewrites.Recent), maxRewrites)

		source := reflog.Guard{Name: someName(), Reaches: chunk.Addr{1}}
		w := &command.Write{Proposal: &reflog.Proposal{Database: "db", Guards: []reflog.Guard{source}}}
		w.ReachedAt = position - reflog.Position(random.IntN(min(int(position), 150)))
		forcedSince := 0
		for _, at := range forcedAt {
			if at > w.ReachedAt {
				forcedSince++
			}
		}
		require.Equal(t, forcedAt[source.Name] > w.ReachedAt || forcedSince > maxRewrites, rewrites.check(w) != nil)
	}
}

func TestAWriteIsRefusedAfterARewriteOfWhatItExpectsButNotOfHundredsOfOtherRefs(t *testing.T) {
	t.Parallel()
	rewrites := withRoomForMany(10)
	force := func(position reflog.Position, refs ...reflog.Ref) {
		entry := &reflog.Entry{}
		for _, ref := range refs {
			entry.Changes = append(entry.Changes, reflog.Change{Ref: ref, Kind: reflog.Force})
		}
		entry.Position = position
		rewrites, _ = rewrites.after(entry)
	}
	isRefused := func(at reflog.Position) (refused [3]bool) {
		for i, p := range []*reflog.Proposal{
			{Updates: []reflog.Update{{Name: "own"}}, CheckedAt: at},
			{Watches: []reflog.Watch{{Database: "other", Name: "read"}}, CheckedAt: at},
			{Guards: []reflog.Guard{{Name: "source", Reaches: chunk.Addr{1}}}},
		} {
			p.Database = "db"
			refused[i] = rewrites.check(&command.Write{Proposal: p, ReachedAt: at}) != nil
		}
		return refused
	}
	bots := func(count int) (refs []reflog.Ref) {
		for i := range count {
			refs = append(refs, reflog.Ref{Database: "db", Name: fmt.Sprint("bot", i)})
		}
		return refs
	}
	require.Equal(t, [3]bool{true, true, true}, isRefused(9), "earlier releases noted less")
	for i, ref := range bots(1000) {
		force(reflog.Position(11+i), ref)
	}
	require.Equal(t, [3]bool{}, isRefused(10))
	force(2001, reflog.Ref{Database: "db", Name: "own"})
	force(2002, reflog.Ref{Database: "other", Name: "read"})
	force(2003, reflog.Ref{Database: "db", Name: "source"})
	require.Equal(t, [3]bool{true, true, true}, isRefused(2000))
	require.Equal(t, [3]bool{false, true, true}, isRefused(2001))
	require.Equal(t, [3]bool{false, false, true}, isRefused(2002))

	force(2004, bots(2*manyRewrites)...)
	require.Len(t, rewrites.Recent, manyRewrites)
	require.Equal(t, [3]bool{true, true, true}, isRefused(2003))
	force(2005+rewriteLife, bots(1)...)
	require.Len(t, rewrites.Recent, maxRewrites)
	require.Equal(t, [3]bool{}, isRefused(2004))
}
