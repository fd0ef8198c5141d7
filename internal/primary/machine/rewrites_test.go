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
