package room

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store"
)

func TestHowMuchAFullVoterStillStores(t *testing.T) {
	const total, reserve, mb = 800 << 20, 100 << 20, 1 << 20 // the margin is 100 MB too
	for name, c := range map[string]struct {
		free, stored int64
		restarted    bool
	}{
		"it has filled the disk itself":        {free: 200 * mb, stored: 50 * mb},
		"another program has taken the margin": {free: 100 * mb, stored: 25 * mb},
		"and most of the reserve":              {free: 8 * mb, stored: 2 * mb},
		"and all of it":                        {},
		"it has restarted inside its margin":   {free: 150 * mb, stored: mb, restarted: true},
	} {
		var l leeway
		if !c.restarted {
			l.observe(store.Room{Total: total, Free: total, Spare: total - reserve})
		}
		disk := store.Room{Total: total, Free: c.free, Spare: c.free - reserve}
		for l.left(l.observe(disk)) > 0 {
			disk.Used += 1024
			disk.Free -= 1024
			disk.Spare -= 1024
		}
		require.Equal(t, c.stored, disk.Used, name)
	}
}
