package table

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestReloadingTheIndexThatDoltMadeForAForeignKeyChangesNoSchema(t *testing.T) {
	const create, fill = "CREATE TABLE t (id INT PRIMARY KEY, p INT, KEY p (p))", "INSERT INTO t VALUES (1, 1)"
	f := newFixture(t)
	base := f.commit(f.declaredByDolt(create, func(message *serial.Schema) {
		message.Columns[0].Tag, message.Columns[1].Tag, message.Indexes[0].SystemDefined = 1, 2, true
	}), fill)
	reloaded := f.commit(base, "DROP TABLE t", create, fill+", (2, 1)")
	altered := f.commit(base, "ALTER TABLE t ADD lanes INT DEFAULT 7")
	for _, sides := range [][2]chunk.Addr{{reloaded, altered}, {altered, reloaded}} {
		merged, err := Choices{}.Merge(f.open(base).ctx, f.store, Branches{Base: base, Ours: sides[0], Theirs: sides[1]})
		require.NoError(t, err)
		assert.Equal(t, "2", f.open(merged.Root).ask("SELECT COUNT(*) FROM t WHERE p = 1 AND lanes = 7"))
	}
}
