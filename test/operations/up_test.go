package operations_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// background runs a command until the test ends, unless the test ends it first.
func background(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	return cmd
}

func up(t *testing.T, dir string, flags ...string) (cmd *exec.Cmd, manifest localcluster.Manifest) {
	path := filepath.Join(dir, localcluster.ManifestName)
	cmd = background(t, append([]string{localtest.Binary(t), "up", "--dir", dir}, flags...)...)
	eventually(t, func(c *assert.CollectT) {
		var err error
		manifest, err = localcluster.ReadManifest(path)
		require.NoError(c, err)
	})
	return cmd, manifest
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestUpRunsStopsAndResumes(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a cluster")
	cmd, manifest := up(t, dir, "--relays", "2", "--replicas", "2", "--set", "hold=1h", "--set", "min_history=2h")
	require.Len(t, manifest.Nodes, 7)
	first, last := manifest.Nodes[0], manifest.Nodes[6]
	assert.Equal(t, "relay-2", last.Upstreams[0])
	assert.DirExists(t, last.Data)
	writer, reader := &localcluster.Node{SQL: first.SQL}, &localcluster.Node{SQL: last.SQL}
	addPlaces(t, writer, 1, 1)
	assert.Contains(t, exits(t, 1, "up", "--dir", dir), "running already")

	require.NoError(t, syscall.Kill(last.PID, syscall.SIGKILL))
	addPlaces(t, writer, 2, 2)
	eventually(t, func(c *assert.CollectT) { assert.False(c, listening(last.SQL) || listening(last.HTTP)) })
	again := background(t, last.Command...)
	awaitPlaces(t, "1,2", reader)
	require.NoError(t, again.Process.Signal(syscall.SIGTERM))
	require.NoError(t, again.Wait())

	require.NoError(t, cmd.Process.Signal(os.Interrupt))
	require.NoError(t, cmd.Wait())
	for _, n := range manifest.Nodes {
		assert.ErrorIs(t, syscall.Kill(n.PID, 0), syscall.ESRCH, n.Name)
	}

	cmd, manifest = up(t, dir)
	require.Len(t, manifest.Nodes, 7)
	awaitPlaces(t, "1,2", &localcluster.Node{SQL: manifest.Nodes[6].SQL})

	require.NoError(t, cmd.Process.Kill())
	eventually(t, func(c *assert.CollectT) {
		for _, n := range manifest.Nodes {
			assert.False(c, listening(n.HTTP), "%s outlives up", n.Name)
		}
	})
}

func TestAfterUpAPrimaryStartsAloneAndAnOldCopyOfTheFolderResumes(t *testing.T) {
	t.Parallel()
	dir, old := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "old")
	cmd, manifest := up(t, dir, "--primaries", "1", "--relays", "1", "--replicas", "0")
	primary := &localcluster.Node{SQL: manifest.Nodes[0].SQL}
	addPlaces(t, primary, 1, 1)
	require.NoError(t, errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait(), os.CopyFS(old, os.DirFS(dir))))

	cmd = background(t, manifest.Nodes[0].Command...)
	awaitPlaces(t, "1", primary)
	addPlaces(t, primary, 2, 2)
	require.NoError(t, errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()))

	require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(old, dir)))
	_, manifest = up(t, dir)
	awaitPlaces(t, "1", &localcluster.Node{SQL: manifest.Nodes[1].SQL})
}

func TestUpRefusesABadSettingBeforeItWritesAnything(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	assert.Contains(t, exits(t, 1, "up", "--dir", dir, "--set", "max_stale=1s"), "--set max_stale: unknown key")
	assert.Contains(t, exits(t, 1, "up", "--dir", dir, "--set", "hold=30"), `--set hold: "30" is not a duration`)
	assert.NoDirExists(t, dir)
}

func TestResumingDoesNotWaitForAForgottenNode(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	exits(t, 0, "forget", "--node", c.Node("primary-1").HTTP, "replica-1")
	for _, n := range c.Nodes() {
		require.NoError(t, n.Stop())
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.StartWatched(ctx, func(n *localcluster.Node, forgotten bool) {
		assert.Equal(t, n.Name == "replica-1", forgotten)
	}))
}

func TestResumingDoesNotWaitForARemovedVoter(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	removed := c.Node("primary-1")
	require.NoError(t, removed.Stop()) // so it never learns of its removal
	exits(t, 0, "voter", "remove", "--node", c.Node("primary-2").HTTP, removed.Name)
	for _, n := range c.Nodes() {
		require.NoError(t, n.Stop())
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.StartWatched(ctx, func(n *localcluster.Node, shutOut bool) {
		assert.Equal(t, n == removed, shutOut, n.Name)
	}))
}

func TestResumingLeavesThePrimariesOfAnEarlierEpochDown(t *testing.T) {
	t.Parallel()
	dir, topology := t.TempDir(), config.Standard(1, 1, 0)
	open := func() *localcluster.Cluster {
		c, err := localcluster.Open(t.Context(), localcluster.Options{Dir: dir, Binary: localtest.Binary(t), Topology: topology})
		require.NoError(t, err)
		return c
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	func() {
		c := open()
		defer c.Close()
		require.NoError(t, c.Start(ctx))
		addPlaces(t, c.Node("primary-1"), 1, 1)
		exits(t, 0, "wait", "--node", c.Node("primary-1").HTTP, "--whole")
		require.NoError(t, errors.Join(c.Node("relay-1").Stop(), c.Node("primary-1").Stop()))
		exits(t, 0, "promote", "--config", c.Node("relay-1").Config, "--dir", dir, "--yes", "--all-named")
	}()

	c := open()
	defer c.Close()
	lost, promoted := c.Node("primary-1"), c.Node("relay-1")
	require.NoError(t, c.StartWatched(ctx, func(n *localcluster.Node, shutOut bool) {
		assert.Equal(t, n == lost, shutOut, n.Name)
	}))
	assert.Zero(t, lost.PID())
	assert.Equal(t, []*localcluster.Node{promoted}, c.Nodes(status.Primary)[1:])
}
