package table

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Dolt and earlier releases make such tables. Their keys have the ordinary cases, and a query has the Turkish ones.
func TestAnIndexOnATurkishTextsCaseChangesNoAnswer(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci, n INT)",
		"CREATE UNIQUE INDEX small ON t ((LOWER(name)))")
	require.NoError(t, s.redefine(s.ctx, "t", withTurkishColumns(t, s.table("t").currentLayout(), 1, 3)))

	const lookup = "SELECT id FROM t WHERE LOWER(name) = 'ırmak'"
	s.must("INSERT INTO t VALUES (1, 'IRMAK', 0), (2, 'İZ', 0)")
	assert.Equal(t, "1", s.ask(lookup))
	assert.Empty(t, s.ask("SELECT id FROM t WHERE LOWER(name) = 'irmak'"))
	assert.Equal(t, "1; 2", s.ask("SELECT id FROM t WHERE LOWER(name) IN ('ırmak', 'iz') ORDER BY LOWER(name)"))
	assert.Equal(t, "1", s.ask("SELECT t.id FROM (SELECT 'IRMAK' AS s) q JOIN t ON LOWER(name) = LOWER(s COLLATE utf8mb4_turkish_ci)"))
	s.must("ALTER TABLE t MODIFY n BIGINT", "CREATE INDEX other ON t (n)")
	assert.Equal(t, "1", s.ask(lookup))
	s.must("UPDATE t SET name = 'ILIK' WHERE LOWER(name) = 'ırmak'")
	assert.Equal(t, "ılık; iz", s.ask("SELECT LOWER(name) FROM t ORDER BY id"))
	s.must("DELETE FROM t WHERE LOWER(name) = 'ılık'")
	assert.Equal(t, "2", s.ask("SELECT id FROM t"))
}

func TestAnOlderTurkishFormulaAgreesWithAQuery(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (name VARCHAR(9), capitals VARCHAR(9) AS (UPPER(name)) STORED)")
	require.NoError(t, s.redefine(s.ctx, "t", withTurkishColumns(t, s.table("t").currentLayout(), 0, 1)))
	s.must("INSERT INTO t (name) VALUES ('iz')")
	knownbug.Open(t, "turkish-generated-column", `actual  : "İZ,IZ"`, func(t require.TestingT) {
		assert.Equal(t, "İZ,İZ", s.ask("SELECT UPPER(name), capitals FROM t"))
	})
}

func withTurkishColumns(t *testing.T, l *layout.Layout, positions ...int) *contents {
	definition := l.Definition()
	for _, position := range positions {
		definition.SetType(position, types.MustCreateString(sqltypes.VarChar, 9, sql.Collation_utf8mb4_turkish_ci))
	}
	turkish, err := definition.Build()
	require.NoError(t, err)
	return emptyContents(turkish)
}
