package table

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Thousands of sketches may wait for their turn, and a short statement can give each row a copy of a long parameter.
func TestASketchKeepsNoRevisionWithABlob(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
	table, err := s.get(s.ctx, "t")
	require.NoError(t, err)
	r := &sketcher{ctx: s.ctx, coder: newCoder(table.layout, "t", noBlobs{})}
	for size, isKept := range map[int]bool{10: true, 1 << 20: false} {
		d := &sketch{stored: rowForms{values: sql.Row{int32(1), ""}}}
		r.encodeRevision(d, sql.Row{int32(1), strings.Repeat("x", size)}, true, nil)
		after, _ := d.revision(d.stored.values)
		require.Equal(t, isKept, after != nil, "%d bytes", size)
	}
}
