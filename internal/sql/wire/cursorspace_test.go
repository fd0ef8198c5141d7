package wire

import (
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

type diskWithFree struct {
	disk.FS
	free uint64
}

func (d diskWithFree) Space(string) (free, total uint64, _ error) { return d.free, 400 << 20, nil }

func TestCursorsLeaveRoomForTheNodesData(t *testing.T) {
	batch := &sqltypes.Result{
		Fields: []*querypb.Field{{Type: sqltypes.Blob}},
		Rows:   [][]sqltypes.Value{{sqltypes.MakeTrusted(sqltypes.Blob, make([]byte, 2*cursorMemory))}},
	}
	for free, want := range map[uint64]error{200 << 20: nil, 100 << 20: ErrCursorSpace} {
		space := NewCursorSpace(t.TempDir(), 1<<30)
		space.disk = diskWithFree{free: free}
		cursor := space.Open()
		require.Equal(t, want, cursor.Add(batch))
		cursor.Close()
	}
}
