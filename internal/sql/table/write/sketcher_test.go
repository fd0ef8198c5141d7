package write

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// Thousands of sketches may wait for their turn, and a short statement can give each row a copy of a long parameter.
func TestASketchKeepsNoRevisionWithABlob(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
	contents, err := s.Get(s.Ctx, "t")
	require.NoError(t, err)
	r := &sketcher{ctx: s.Ctx, coder: coding.NewCoder(contents.Layout, "t", noBlobs{})}
	for size, isKept := range map[int]bool{10: true, 1 << 20: false} {
		d := &table.Sketch{Stored: table.RowForms{Values: sql.Row{int32(1), ""}}}
		r.encodeRevision(d, sql.Row{int32(1), strings.Repeat("x", size)}, true, nil)
		after, _ := d.Revision(d.Stored.Values)
		require.Equal(t, isKept, after != nil, "%d bytes", size)
	}
}
