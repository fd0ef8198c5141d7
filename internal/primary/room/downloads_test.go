package room

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The source's size includes its garbage, so a copy may fit long before that would.
func TestARestEndsOnceTheDiskHasGainedMuchRoom(t *testing.T) {
	r := NewWatch("small")
	r.Note("leader", Report{Used: 900})
	r.Note("small", Report{Used: 200, Capacity: 200})
	require.ErrorIs(t, r.Copying.Run("leader", func() error { return syscall.ENOSPC }), syscall.ENOSPC)

	r.Note("small", Report{Used: 200, Spare: 20, Capacity: 220})
	require.ErrorIs(t, r.Copying.Run("leader", func() error { return nil }), syscall.ENOSPC)

	r.Note("small", Report{Used: 200, Spare: 400, Capacity: 600})
	require.NoError(t, r.Copying.Run("leader", func() error { return nil }))
}
