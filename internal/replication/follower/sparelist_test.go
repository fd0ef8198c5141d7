package follower

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestOnlyItsSaverTakesTheListFromDamagedData(t *testing.T) {
	saver := Options{Self: status.Self{Name: "leaf", Peer: "10.0.0.3:7401"}, DirBirth: time.Unix(1, 0), DamagedDir: t.TempDir()}
	require.Empty(t, distributorsBeforeDamage(saver))
	distributors := []protocol.Distributor{{Name: "hub", Address: "10.0.0.2:7401", Role: status.Relay}}
	list, err := cbor.Marshal(distributors)
	require.NoError(t, err)
	path, content := filepath.Join(saver.DamagedDir, spareFile), saver.sealed(list)
	require.NoError(t, os.WriteFile(path, content, 0o644))
	require.Equal(t, distributors, distributorsBeforeDamage(saver))

	copied, moved := saver, saver
	copied.DirBirth, moved.Self.Peer = time.Unix(2, 0), "10.0.0.4:7401"
	require.Empty(t, distributorsBeforeDamage(copied))
	require.Empty(t, distributorsBeforeDamage(moved))
	for i := range content {
		content[i] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o644))
		require.Empty(t, distributorsBeforeDamage(saver), "byte %d", i)
		content[i] ^= 1
	}
}
