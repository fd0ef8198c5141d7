package patch_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// named returns the bundle of a change with its leaves named, and what it unpacks to.
func (c change) named(t testing.TB) ([]byte, bundle.Contents) {
	packed := c.pack(t)
	contents, err := bundle.Unpack(t.Context(), format, c.all, packed)
	require.NoError(t, err)
	packed, err = bundle.NameLeaves(packed, &contents)
	require.NoError(t, err)
	require.NotZero(t, bundle.Sum(packed))
	return packed, contents
}

func opened(t testing.TB, old chunk.Getter, packed []byte, sum reflog.BundleSum) patch.Result {
	opening, err := bundle.Open(format, old, packed, sum)
	require.NoError(t, err)
	made, err := opening.Finish()
	require.NoError(t, err)
	return made
}

func (c chunks) read(addr chunk.Addr, _ []byte) ([]byte, error) {
	if c[addr] == nil {
		return nil, chunk.Missing(addr)
	}
	return c[addr], nil
}

func TestNamedLeavesNeedNoSourceUntilTheyAreMade(t *testing.T) {
	c := scatter(t, 100_000, 1500)
	packed, contents := c.named(t)
	old := c.before(t)
	made := opened(t, old, packed, bundle.Sum(packed))
	require.Greater(t, len(made.Leaves), len(made.Chunks)/2)
	require.Len(t, contents.Chunks, len(made.Chunks)+len(made.Leaves))
	mostSources, buf := 0, make([]byte, 64<<10)
	for _, leaf := range made.Leaves {
		data, err := leaf.Script.Run(format, old.read, buf[:0])
		require.NoError(t, err)
		require.Same(t, &buf[0], &data[0], "a query puts its next chunk behind this one")
		require.Equal(t, c.all[leaf.Addr], data)
		children, err := format.Children(nil, data)
		require.NoError(t, err)
		require.Empty(t, children, "rows with a value out of line are made at once")
		require.Equal(t, leaf.Script, patch.ScriptAt(append(bytes.Clone(leaf.Script), "and more"...)))
		mostSources = max(mostSources, len(leaf.Script.AppendSources(nil)))
	}
	require.Greater(t, mostSources, 1)

	for _, source := range made.Leaves[0].Script.AppendSources(nil) {
		delete(old, source)
	}
	_, err := made.Leaves[0].Script.Run(format, old.read, nil)
	require.True(t, chunk.IsMissing(err))
}

func TestABundleThatNoEntryVouchesForIsMadeInFull(t *testing.T) {
	c := scatter(t, 20_000, 300)
	packed, contents := c.named(t)
	again, err := bundle.Unpack(t.Context(), format, c.all, packed)
	require.NoError(t, err)
	require.Equal(t, contents, again)
	require.True(t, bundle.IsInline(packed))
	for _, sum := range []reflog.BundleSum{{}, {1}} {
		require.Equal(t, patch.Result{Chunks: contents.Chunks, Edits: contents.Edits}, opened(t, c.all, packed, sum))
	}
}

func FuzzScript(f *testing.F) {
	c := scatter(f, 20_000, 100)
	packed, _ := c.named(f)
	for _, leaf := range opened(f, c.all, packed, bundle.Sum(packed)).Leaves[:8] {
		f.Add([]byte(leaf.Script))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		sources := patch.Script(script).AppendSources(nil)
		require.LessOrEqual(t, len(sources), patch.MaxSources)
		if _, err := patch.Script(script).Run(format, c.all.read, nil); err == nil {
			require.NotEmpty(t, sources)
			require.Len(t, patch.ScriptAt(script), len(script))
		}
	})
}
