// Package localtest gives tests a relaychain binary and clusters of it.
package localtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/config"
)

// binaryVariable names a binary that is built already, such as one with the race detector.
const binaryVariable = "RELAYCHAIN_BINARY"

var (
	buildDir string
	build    = sync.OnceValues(func() (path string, err error) {
		if path := os.Getenv(binaryVariable); path != "" {
			return path, nil
		}
		if buildDir, err = os.MkdirTemp("", "relaychain-test-"); err != nil {
			return "", err
		}
		path = filepath.Join(buildDir, "relaychain")
		cmd := exec.Command("go", "build", "-tags", "gms_pure_go", "-buildvcs=false", "-o", path,
			"github.com/relaychain/relaychain/cmd/relaychain")
		cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build relaychain: %w\n%s", err, output)
		}
		return path, nil
	})
)

// Main is the TestMain of a package that uses Binary: it removes the binary afterwards.
func Main(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(buildDir)
}

// Binary builds relaychain once and returns its path.
func Binary(t testing.TB) string {
	path, err := build()
	require.NoError(t, err)
	return path
}

// Open is localcluster.Open with a temporary directory and Binary. If the test fails it shows the nodes' logs.
func Open(t testing.TB, opts localcluster.Options) *localcluster.Cluster {
	opts.Binary = Binary(t)
	if opts.Dir == "" {
		opts.Dir = t.TempDir()
	}
	c, err := localcluster.Open(t.Context(), opts)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, n := range c.Nodes() {
			n.Kill()
			if t.Failed() {
				t.Logf("log of %s:\n%s", n.Name, n.LogTail(30))
			}
		}
		c.Close()
	})
	return c
}

// Up returns a cluster whose nodes are all ready.
func Up(t testing.TB, topology config.Topology) *localcluster.Cluster {
	c := Open(t, localcluster.Options{Topology: topology})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(t, c.Start(ctx))
	c.Settle(ctx)
	return c
}
