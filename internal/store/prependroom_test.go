package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// downToReserve is a disk on which only a part of the reserve is free.
type downToReserve struct{ disk.FS }

func (downToReserve) Space(string) (free, total uint64, err error) { return 32 << 10, 1 << 30, nil }

func TestAnOldLogIsNotCopiedIntoTheReserve(t *testing.T) {
	opts := diskOptions(t)
	opts.KeepHistory, opts.FS = true, downToReserve{disk.System}
	f := newFixture(t, opts, tinyLimits())
	f.origin.set(t, branch("main"), f.origin.Tree(smallTree).Root)
	require.NoError(t, f.Replace(t.Context(), f.origin.head(), time.Time{}, f.origin.refs.all(), nil, nil))
	require.ErrorIs(t, f.Prepend(t.Context(), f.origin.records, nil), syscall.ENOSPC)
}
