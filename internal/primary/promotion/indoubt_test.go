package promotion

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

const database = "db"

var target = chunk.Addr{1}

// storeWith has one entry, which points some refs at target.
func storeWith(t *testing.T, refs ...string) *store.Store {
	st, err := store.Open(store.Options{
		Dir: t.TempDir(), Cluster: "test", Format: chunktest.Format{}, KeepHistory: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	p := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase}
	for _, name := range refs {
		p.Updates = append(p.Updates, reflog.Update{Name: name, Target: target})
	}
	view := st.View()
	defer view.Release()
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(t, err)
	require.NoError(t, st.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, MayLack: true}))
	return st
}

func TestABranchThatAWriteOnlyChecksIsNotSetAside(t *testing.T) {
	t.Parallel()
	st := storeWith(t, "refs/heads/main")
	main := reflog.State{Incarnation: 1, Target: target}
	aside, err := divert(st, &reflog.Proposal{Database: database, Updates: []reflog.Update{
		{Name: "refs/heads/main", Expect: main, Target: target}, {Name: "refs/tags/v1", Target: target},
	}}, 1)
	require.NoError(t, err)
	require.Equal(t, []reflog.Update{{Name: "refs/tags/recovered/0/v1", Target: target}}, aside.Updates)
}

func TestACommitIsSetAsideUnderANumberIfItsNameWillNotDo(t *testing.T) {
	t.Parallel()
	st := storeWith(t, "refs/heads/main", "refs/heads/recovered/0/EDIT")
	for _, name := range []string{"edit", strings.Repeat("x", reflog.MaxRefName-len("refs/heads/"))} {
		aside, err := divert(st, &reflog.Proposal{
			Database: database, Updates: []reflog.Update{{Name: "refs/heads/" + name, Target: target}},
		}, 7)
		require.NoError(t, err)
		require.Equal(t, []reflog.Update{{Name: "refs/heads/recovered/0/7-0", Target: target}}, aside.Updates)
	}
}
