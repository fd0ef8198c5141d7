package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// FuzzSegment gives the reader a frame with a good checksum and any body, and then any bytes at all.
func FuzzSegment(f *testing.F) {
	entry := reflog.BeginEpoch(reflog.Head{}, 1, reflog.Loss{}, time.Unix(0, 0)).Bytes()
	f.Add(stepFrame, append(append([]byte{byte(len(entry))}, entry...), 0, 0, 1, 1, 'n', 1, 'v'), []byte("torn"))
	f.Add(resyncFrame, make([]byte, 10), make([]byte, 40))
	f.Fuzz(func(t *testing.T, kind byte, body, rest []byte) {
		dir, err := files.Lock(disktest.Memory(), "/d")
		require.NoError(t, err)
		w, err := Create(dir)
		require.NoError(t, err)
		w.end(append(w.begin(kind, 1), body...))
		w.Append(rest)
		require.NoError(t, w.Flush())

		if _, err := (Segment{File: w.File, Size: files.HeaderSize}).Replay(); err != nil {
			require.ErrorIs(t, err, files.ErrCorrupt)
		}
		for item, err := range (Segment{File: w.File, Size: w.Offset(), Last: 2, Signs: &Signs{}}).Items(0) {
			if err != nil {
				require.ErrorIs(t, err, files.ErrCorrupt)
			} else {
				require.Zero(t, item.Event().After)
			}
		}
	})
}
