package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

// view is a file system in which the name of one directory leads to another, as in a container.
type view struct{ name, actual string }

func newView(t *testing.T) view {
	if err := exec.Command("unshare", "--map-root-user", "--mount", "true").Run(); err != nil {
		t.Skip("needs a mount namespace:", err)
	}
	return view{name: t.TempDir(), actual: t.TempDir()}
}

// exits runs a command in that directory.
func (v view) exits(t *testing.T, code int, args ...string) string {
	t.Helper()
	const script = `mount --bind "$1" "$2" && cd "$2" && shift 2 && exec "$@"`
	unshare := []string{"--map-root-user", "--mount", "sh", "-c", script, "-", v.actual, v.name, localtest.Binary(t)}
	cmd := exec.CommandContext(t.Context(), "unshare", append(unshare, args...)...)
	out, _ := cmd.CombinedOutput()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%v\n%s", args, out)
	return string(out)
}

func TestASeedIsWhereTheCommandSeesItOrNowhere(t *testing.T) {
	t.Parallel()
	v := newView(t)
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 2)
	exits(t, 0, "seed", "--node", primary.HTTP, filepath.Join(v.actual, "older"))
	require.NoError(t, os.Mkdir(filepath.Join(v.actual, "empty"), 0o750))

	for _, dir := range []string{v.name, filepath.Join(v.name, "new"), "new/and/deep", "empty", "older"} {
		assert.Contains(t, v.exits(t, 1, "seed", "--node", primary.HTTP, dir), "does not see the node's", dir)
		require.NoError(t, store.RequireEmpty(v.name), "a stray copy")
	}

	shared := filepath.Join(t.TempDir(), "new")
	v.exits(t, 0, "seed", "--node", primary.HTTP, shared)
	assert.True(t, store.Exists(shared))
	assert.Contains(t, v.exits(t, 0, "seed", "--node", primary.HTTP, "--unseen", "meant"), "has not seen the copy")
	assert.True(t, store.Exists(filepath.Join(v.name, "meant")))
}

func TestMirrorCopiesNoOtherRemoteOfTheSameName(t *testing.T) {
	t.Parallel()
	v := newView(t)
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	for _, name := range []string{"both", "nodes"} {
		require.NoError(t, os.CopyFS(filepath.Join(v.name, name), os.DirFS(dolttest.SampleDir(t))))
	}
	require.NoError(t, os.Mkdir(filepath.Join(v.actual, "both"), 0o750))

	for _, path := range []string{filepath.Join(v.name, "both"), "both", "nodes"} {
		assert.Contains(t, v.exits(t, 1, "mirror", "--node", primary.HTTP, "file://"+path, "atlas"), "does not see the node's")
	}
	v.exits(t, 0, "mirror", "--node", primary.HTTP, "file://"+filepath.Join(v.name, "nodes"), "atlas")
}
