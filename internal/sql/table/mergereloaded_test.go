package table_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func TestReloadingTheIndexThatDoltMadeForAForeignKeyChangesNoSchema(t *testing.T) {
	const create, fill = "CREATE TABLE t (id INT PRIMARY KEY, p INT, KEY p (p))", "INSERT INTO t VALUES (1, 1)"
	f := tabletest.New(t)
	base := f.Commit(declaredByDolt(f, create, func(message *serial.Schema) {
		message.Columns[0].Tag, message.Columns[1].Tag, message.Indexes[0].SystemDefined = 1, 2, true
	}), fill)
	reloaded := f.Commit(base, "DROP TABLE t", create, fill+", (2, 1)")
	altered := f.Commit(base, "ALTER TABLE t ADD lanes INT DEFAULT 7")
	for _, sides := range [][2]chunk.Addr{{reloaded, altered}, {altered, reloaded}} {
		merged, err := merge.Choices{}.Merge(f.Open(base).Ctx, f.Store, merge.Branches{Base: base, Ours: sides[0], Theirs: sides[1]})
		require.NoError(t, err)
		assert.Equal(t, "2", f.Open(merged.Root).Ask("SELECT COUNT(*) FROM t WHERE p = 1 AND lanes = 7"))
	}
}
