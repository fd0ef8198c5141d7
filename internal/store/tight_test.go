package store

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// gauged is a disk of 100 GiB with any free space.
type gauged struct {
	disk.FS
	free uint64
}

func (g *gauged) Space(string) (free, total uint64, _ error) { return g.free, 100 << 30, nil }

func TestADiskIsTightWhereAShorterLogWouldHelp(t *testing.T) {
	onEachRole(t, func(t *testing.T, opts Options) {
		device, archives := &gauged{FS: opts.FS, free: 5 << 30}, false
		opts.FS, opts.Archives = device, func() bool { return archives }
		f := newFixture(t, opts, defaultLimits())
		f.push("main", f.origin.Tree(smallTree))
		require.NoError(t, f.Sync(t.Context()))
		assert.False(t, f.IsTight(0))
		device.free = 900 << 20
		assert.Equal(t, opts.KeepHistory, f.IsTight(0))
		device.free = 1 << 20
		assert.True(t, f.IsTight(0))
		assert.False(t, f.IsTight(5<<30), "a cache gives way")
		archives = true
		assert.False(t, f.IsTight(0))
	})
}
