package merge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func TestATableThatOnlyGotTheNotesOfItsTypesMayBeDroppedByTheOtherSide(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, opens TIME)", "INSERT INTO t VALUES (1, '09:00')")
	table, err := s.Get(s.Ctx, "t")
	require.NoError(t, err)
	table = table.Copy()
	message := *table.Layout.Message
	message.Columns = slices.Clone(message.Columns)
	message.Columns[1].SQLType = "time" // without a note, as release 9cc68fa stored it
	table.Layout, err = layout.Parse(message.Encode())
	require.NoError(t, err)
	s.Set("t", table)
	base := s.MustFlush()
	noted := f.Commit(base, "CREATE INDEX k ON t (opens)", "DROP INDEX k ON t")
	require.NotEqual(t, base, noted)
	edited := f.Commit(noted, "UPDATE t SET opens = '10:00'")

	for _, removal := range []string{"DROP TABLE t", "RENAME TABLE t TO u"} {
		gone := f.Commit(base, removal)
		for _, sides := range [][2]chunk.Addr{{noted, gone}, {gone, noted}} {
			merged, err := Choices{}.Merge(s.Ctx, f.Store, Branches{Base: base, Ours: sides[0], Theirs: sides[1]})
			require.NoError(t, err)
			assert.Equal(t, gone, merged.Root)
		}
		merged, err := Choices{}.Merge(s.Ctx, f.Store, Branches{Base: base, Ours: edited, Theirs: gone})
		if removal == "DROP TABLE t" {
			assert.ErrorContains(t, err, "one side dropped it")
		} else if assert.NoError(t, err) {
			assert.Equal(t, f.Commit(edited, removal), merged.Root)
		}
	}
}
