package table_test

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// Dolt and earlier releases make such tables. Their keys have the ordinary cases, and a query has the Turkish ones.
func TestAnIndexOnATurkishTextsCaseChangesNoAnswer(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci, n INT)",
		"CREATE UNIQUE INDEX small ON t ((LOWER(name)))")
	redefineAsBefore(s, "t", withTurkishColumns(1, 3))

	const lookup = "SELECT id FROM t WHERE LOWER(name) = 'ırmak'"
	s.Must("INSERT INTO t VALUES (1, 'IRMAK', 0), (2, 'İZ', 0)")
	assert.Equal(t, "1", s.Ask(lookup))
	assert.Empty(t, s.Ask("SELECT id FROM t WHERE LOWER(name) = 'irmak'"))
	assert.Equal(t, "1; 2", s.Ask("SELECT id FROM t WHERE LOWER(name) IN ('ırmak', 'iz') ORDER BY LOWER(name)"))
	assert.Equal(t, "1", s.Ask("SELECT t.id FROM (SELECT 'IRMAK' AS s) q JOIN t ON LOWER(name) = LOWER(s COLLATE utf8mb4_turkish_ci)"))
	s.Must("ALTER TABLE t MODIFY n BIGINT", "CREATE INDEX other ON t (n)")
	assert.Equal(t, "1", s.Ask(lookup))
	s.Must("UPDATE t SET name = 'ILIK' WHERE LOWER(name) = 'ırmak'")
	assert.Equal(t, "ılık; iz", s.Ask("SELECT LOWER(name) FROM t ORDER BY id"))
	s.Must("DELETE FROM t WHERE LOWER(name) = 'ılık'")
	assert.Equal(t, "2", s.Ask("SELECT id FROM t"))
}

func TestAnOlderTurkishFormulaIsShownAsWhatItComputes(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must(`CREATE TABLE towns (name VARCHAR(9), capitals VARCHAR(9) AS (UPPER(name)) STORED,
		small VARCHAR(9) DEFAULT (LOWER(UPPER(IFNULL(name, 'i')))), CONSTRAINT c CHECK (UPPER(name) <> 'İZ'))`,
		"CREATE INDEX large ON towns ((UPPER(name)))")
	redefineAsBefore(s, "towns", withTurkishColumns(0, 1, 2, 3))
	redefineAsBefore(s, "towns", withFormula("capitals", "upper(towns.name)")) // as an ALTER used to store it
	const insert, row = "INSERT INTO towns (name) VALUES ('iz')", "iz,IZ,iz"
	s.Must(insert)
	assert.Equal(t, row, s.Ask("SELECT * FROM towns"))

	dump := showCreate(s, "towns")
	_, formula, _ := strings.Cut(dump, "GENERATED ALWAYS AS ")
	formula, _, _ = strings.Cut(formula, " STORED")
	assert.Equal(t, "IZ", s.Ask("SELECT "+formula+" FROM towns"))
	columns, rest, _ := strings.Cut(dump, "KEY `large`") // which only a whole server takes in CREATE TABLE
	key, rest, _ := strings.Cut(rest, ",\n")
	s.Must("DROP TABLE towns", columns+rest, "CREATE INDEX large ON towns"+key, insert)
	assert.Equal(t, row, s.Ask("SELECT * FROM towns"))
}

// showing is a session whose statement is a SHOW.
type showing struct {
	sql.Session
	corrected
}

type corrected = hook.Session

func (showing) Statement() sqlparser.Statement { return &sqlparser.Show{} }

func (showing) TakeResultNotes() *hook.ResultNotes { return nil }

func (showing) ViewMentions(string) bool { return false }

func showCreate(s *tabletest.Session, table string) string {
	plain := s.Ctx.Session
	s.Ctx.Session = showing{Session: plain}
	defer func() { s.Ctx.Session = plain }()
	return strings.TrimPrefix(s.Ask("SHOW CREATE TABLE "+table), table+",")
}

func withTurkishColumns(positions ...int) func(*layout.Definition) {
	return func(d *layout.Definition) {
		for _, position := range positions {
			d.SetType(position, types.MustCreateString(sqltypes.VarChar, 9, sql.Collation_utf8mb4_turkish_ci))
		}
	}
}
