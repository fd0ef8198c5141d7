package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/config"
)

// tryBackup restores a voter's backup on a spare machine, as the runbook says, while the cluster goes on. The copy has
// that voter's certificate, and the addresses of the others.
func tryBackup(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
	spare := r.newGuest(n)
	require.NoError(r.t, r.eventually(func(ctx context.Context) error {
		_, err := n.Client.Seed(ctx, filepath.Join(spare.home, "seed"))
		if err != nil {
			return errors.Join(err, os.RemoveAll(filepath.Join(spare.home, "seed")))
		}
		return moveInto(spare.data(), filepath.Join(spare.home, "seed"))
	}))
	c, err := config.Load(n.Config)
	require.NoError(r.t, err)
	for _, path := range []*string{&c.Authority, &c.Cert, &c.Key} {
		content, err := os.ReadFile(*path)
		require.NoError(r.t, err)
		*path = filepath.Join(spare.home, filepath.Base(*path))
		require.NoError(r.t, os.WriteFile(*path, content, 0o600))
	}
	c.Address, c.Data = spare.Address, spare.data()
	require.NoError(r.t, c.Write(spare.configPath()))

	r.writesResume(n) // so the group has a write that the backup lacks
	r.note(n.Name, "restored copy")
	if err := r.relaychainOn(r.ctx, n, "promote", "--config", spare.configPath(), "--yes", "--all-named"); err != nil {
		assert.True(r.t, r.wasAbused(n), "%v", err)
		return
	}
	spare.serve(filepath.Base(spare.home))
	during()
	_ = spare.end(syscall.SIGKILL)
}
