package transfer_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

func TestANodeKnowsThatItsDiskHangs(t *testing.T) {
	cluster, c := peertest.NewCluster(t), chunktest.New([]byte("cold"))
	var hangs atomic.Bool
	thawed := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hangs.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
			<-thawed
		}
		return nil
	}))
	st, err := store.Open(store.Options{
		Dir: "data", FS: disktest.Over(disk), Cluster: "test", Format: chunktest.Format{}, Logger: quiet,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, st.Close()) })
	require.NoError(t, st.Apply(t.Context(), store.Batch{Chunks: []chunk.Chunk{c}}))
	require.NoError(t, st.Sync(t.Context()))
	credentials := cluster.Node(t, "relay", status.Relay)
	relay, server := newExchange(t, credentials, st, chunktest.Format{}), peer.NewServer(credentials, quiet)
	relay.Serve(server)
	address, _ := peertest.Serve(t, server)
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()

	hangs.Store(true)
	leaf, fetched := cluster.Node(t, "leaf", status.Replica), make(chan error, 1)
	go func() {
		_, err := transfer.Fetch(t.Context(), leaf, []string{address}, c.Addr, false)
		fetched <- err
	}()
	require.Eventually(t, func() bool { return relay.LongestDiskRead() > 100*time.Millisecond }, time.Minute,
		10*time.Millisecond)
	thaw()
	require.NoError(t, <-fetched)
	require.Zero(t, relay.LongestDiskRead())
}
