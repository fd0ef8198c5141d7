package table

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Dolt and earlier releases make such tables. Their keys have the ordinary cases, and a query has the Turkish ones.
func withTurkishIndex(t *testing.T, kind string) *session {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci, n INT)",
		"CREATE "+kind+" small ON t ((LOWER(name)))")
	definition := s.table("t").currentLayout().Definition()
	for _, position := range []int{1, 3} {
		definition.SetType(position, types.MustCreateString(sqltypes.VarChar, 9, sql.Collation_utf8mb4_turkish_ci))
	}
	turkish, err := definition.Build()
	require.NoError(t, err)
	require.NoError(t, s.redefine(s.ctx, "t", emptyContents(turkish)))
	return s
}

func TestAUniqueIndexOnATurkishTextsCaseTakesNoOtherKeyThanAQueryComputes(t *testing.T) {
	s := withTurkishIndex(t, "UNIQUE INDEX")
	s.must("INSERT INTO t VALUES (1, 'ırmak', 0)")
	assert.Contains(t, s.ask("INSERT INTO t VALUES (2, 'IRMAK', 0)"), "define it again")
}

func TestAnIndexOnATurkishTextsCaseChangesNoAnswer(t *testing.T) {
	s := withTurkishIndex(t, "INDEX")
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
