package primary

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// meteredDisk says that it has so many bytes free.
type meteredDisk struct {
	disk.FS
	free atomic.Uint64
}

func (d *meteredDisk) Space(string) (free, total uint64, _ error) { return d.free.Load(), 1 << 30, nil }

func TestAStartThatStopsForRoomKeepsTheChunksOfTheRestOfItsLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)

		// The last edit takes in chunks that are on the disk already, and that no ref reaches there.
		orphan, staged := r.graph.Tree(small), n.store.NewStage()
		for _, c := range orphan.Chunks {
			_, err := staged.Put(t.Context(), c.Data)
			require.NoError(t, err)
		}
		_, err := staged.Admit(t.Context(), []chunk.Addr{orphan.Root})
		require.NoError(t, errors.Join(err, n.store.Sync(t.Context())))
		staged.Close()
		saved := n.store.Head().Position
		n.edit(main, 1)
		top := chunktest.New([]byte("both"), main.state.Target, orphan.Root)
		require.NoError(t, n.set(main, chunktest.Commit{Root: top.Addr, Chunks: []chunk.Chunk{top}}))
		n.stop()

		full := &meteredDisk{FS: n.filesystem()}
		st, err := store.Open(store.Options{
			Dir: n.dir, FS: full, Cluster: n.credentials.Cluster, Format: chunktest.Format{}, KeepHistory: true,
			SyncInterval: time.Hour, Logger: n.logger(),
		})
		require.NoError(t, err)
		open := func(ctx context.Context) (*Group, error) {
			return Open(ctx, Options{
				Self: status.Self{Name: n.voter.Name}, Credentials: n.credentials, Store: st, Format: chunktest.Format{},
				Dir: n.dir, FS: full, Logger: n.logger(),
			}, peer.NewServer(n.credentials, n.logger()))
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = open(ended)
		require.ErrorIs(t, err, context.Canceled)
		g, err := open(t.Context())
		require.NoError(t, err)
		require.Equal(t, saved, st.Head().Position)

		full.free.Store(1 << 29)
		_, err = st.Collect(t.Context(), store.CollectOptions{Full: true, Hurry: true})
		require.NoError(t, errors.Join(err, g.raftLog.log.Close(), st.Close()))
		n.start()
		n.shows(main)
	})
}
