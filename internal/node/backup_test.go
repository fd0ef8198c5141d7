package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

func TestADirectoryThatWasStillFillingInIsServedWithAWarning(t *testing.T) {
	var log strings.Builder
	dir, logger := t.TempDir(), slog.New(slog.NewTextHandler(&log, nil))
	st, err := store.Open(store.Options{Dir: dir, Cluster: "test", Format: serial.Format{}, KeepHistory: true, Logger: logger})
	require.NoError(t, err)
	onItsWay := chunk.Addr{1}
	entry, err := reflog.Next(st.Head(), reflogtest.Refs{}, &reflog.Proposal{
		Database: "atlas", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "refs/heads/main", Target: onItsWay}},
	}, time.Now())
	require.NoError(t, err)
	require.NoError(t, st.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, MayLack: true}))
	require.NoError(t, st.Close())

	st, err = openBackup(dir, logger)
	require.NoError(t, err)
	shown := frozen{st}.Status()
	view, err := frozen{st}.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	_, err = view.Get(t.Context(), onItsWay)
	view.Release()
	require.NoError(t, st.Close())
	require.ErrorIs(t, err, chunk.ErrDamagedStore, "only then is a hash read without its branch")
	require.Less(t, shown.Whole, shown.Position)
	require.Contains(t, log.String(), "is no backup")
}
