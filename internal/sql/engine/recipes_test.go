package engine

import (
	flags "flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/literals"
)

var recipeSeeds = flags.Int("recipe-seeds", 80, "how many tables recipes and plans are compared on")

// importer is a session on an engine of its own.
type importer struct {
	*Session
	t testing.TB
	// file is what LOAD DATA reads.
	file string
	// now moves on with each statement.
	now int64
}

func newImporter(t testing.TB) *importer {
	e := New(Config{
		Node: repotest.New(serial.Format{}), MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour,
		Logger: slog.Default(), TempDir: t.TempDir(),
	})
	im := &importer{t: t}
	im.Session = e.NewSession(Client{
		User: "root", Rights: access.Fixed("root", access.Admin),
		OpenFile: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(im.file)), nil },
	})
	t.Cleanup(im.Close)
	im.must("CREATE DATABASE db", "USE db")
	return im
}

// ask describes all that a client would be told.
func (im *importer) ask(query string, params Params) string {
	statement, _, err := im.Parse(query, false)
	im.now += 100_003
	var told strings.Builder
	tell := func(result *sqltypes.Result) error {
		fmt.Fprintln(&told, result.RowsAffected, result.InsertID, result.Info, result.Rows)
		return nil
	}
	var last *sqltypes.Result
	if err == nil {
		err = sql.RunWithNowFunc(func() time.Time { return time.Unix(1_700_000_000+im.now%1e8, 678_901_000) }, func() (err error) {
			last, err = im.Run(im.t.Context(), statement, params, tell)
			return err
		})
	}
	if err != nil {
		return "error: " + MySQLError(err).Error()
	}
	_ = tell(last)
	return told.String()
}

func (im *importer) must(queries ...string) {
	for _, query := range queries {
		if told := im.ask(query, nil); strings.HasPrefix(told, "error") {
			im.t.Fatalf("%.200s: %s", query, told)
		}
	}
}

// root is the hash of all that is stored.
func (im *importer) root() (root chunk.Addr) {
	require.NoError(im.t, im.inTransaction(im.t.Context(), Statement{}, toPreview, func(ctx *sql.Context) error {
		head, err := im.tx.Resolve(ctx, im.locate("db"))
		require.NoError(im.t, err)
		root = head.Commit.Root
		return nil
	}))
	return root
}

// columnKinds has a type, and then values that suit it.
var columnKinds = [][]string{
	{"INT", "0", "7", "-3", "007", "2147483647", "1.5", "'12'", "'2.5'", "TRUE", "-0"},
	{"TINYINT", "127", "-128", "FALSE", "1e1"},
	{"SMALLINT UNSIGNED", "65535", "0", "-0"},
	{"MEDIUMINT", "8388607", "-5"},
	{"BIGINT", "-9223372036854775808", "9223372036854775807", "0x41"},
	{"BIGINT UNSIGNED", "18446744073709551615", "5"},
	{"DOUBLE", "0.1", "-52.520008", "1e300", "-1.5E-3", "9007199254740993", "'3.25'",
		"0.30000000000000004441", "0.0"},
	{"FLOAT", "0.1", "-2.5", "16777217"},
	{"DECIMAL(8,2)", "1.005", "-3.1", "4", "3e2", "'7.5'", "-0.0"},
	{"VARCHAR(8)", "'a'", "'it''s'", `'a\nb\\'`, `'\_\%\q'`, `'\''`, `"q""'"`, "'ééééééé'", "''", "'b '", "012", "1.50"},
	{"VARCHAR(8) COLLATE utf8mb4_general_ci", "'a'", "'A'", "'a '", "'-- //'", "'?;'"},
	{"VARCHAR(4) CHARACTER SET latin1", "'éééé'", "'x'"},
	{"CHAR(4)", "'a  '", "'abcd  '", "'b'", "1"},
	{"TEXT", "'" + strings.Repeat("long ", 900) + "'", "'t'", "x'41'", "_binary'b'"},
	{"VARBINARY(8)", "'\xff\x01'", "x'00ff'", "0xABCD", `_binary '\0\xfe'`, "''", "X''", "UNHEX('4142')"},
	{"BINARY(3)", "'a'", "x'01'"},
	{"BLOB", "'b'", "_binary'\xc3'"},
	{"JSON", `'{"b": 1.50, "a": [1, "é"]}'`, `'"\\n"'`, "'1e2'", "'null'", "'18446744073709551615'"},
	{"DATE", "'2024-02-29'", "20240301", "'2024-03-01 23:59:59.9'"},
	{"DATETIME", "'2024-02-29 10:00:00'", "'2024-1-1T1:2:3.6'"},
	{"TIMESTAMP(3)", "'2024-10-27 02:30:00.1239'", "'2001-01-01'"},
	{"TIME", "'10:11:12.5'", "101112"},
	{"YEAR", "2024", "'24'", "0"},
	{"BIT(4)", "5", "0x03", "TRUE"},
	{"ENUM('a','b','2')", "'a'", "2", "'2'"},
	{"SET('a','b')", "'b,a'", "''", "1"},
	{"GEOMETRY", "ST_GeomFromText('LINESTRING(0 0,1 1)')", "POINT(1.5, -2)", "st_srid(point(1,2), 4326)"},
	{"POINT SRID 4326", "ST_PointFromText('POINT(52 13)', 4326)",
		"x'E6100000010100000000000000000000400000000000000040'"},
	{"INT DEFAULT 4", "1"},
	{"CHAR(3) DEFAULT 'd'", "'e'"},
	{"DATETIME DEFAULT CURRENT_TIMESTAMP", "'2020-01-01'"},
	{"TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6)", "'2020-01-01'"},
	{"DATE DEFAULT '2020-02-02'", "'2020-01-01'"},
	{"DOUBLE DEFAULT (id * 2)", "1"},
	{"DOUBLE DEFAULT (RAND(7))", "1"},
	{"DATETIME DEFAULT (NOW() + INTERVAL 1 DAY)", "'2020-01-01'"},
	{"DATETIME(3) DEFAULT NOW(3) ON UPDATE NOW(3)", "'2020-01-01'"},
	{"FLOAT(5,2)", "1.005", "-2.5", "3e1", "'7.126'"},
	{"JSON", "'{}'", `'{"b": "<x>", "aa": [true, null, -0, 1.0], "a": 7}'`, "5", "200", "TRUE", "1.50", "-2.50"},
	{"POINT", "POINT(1, 2)", "POINT('1.5', 2e0)", "ST_GeomFromWKB(x'010100000000000000000000400000000000000040')",
		`ST_GeomFromGeoJSON('{"type": "Point", "coordinates": [1, 2]}')`, "POINT(TRUE, -0.0)",
		"ST_GeomFromText('POINT(1 2)', 4326, 'axis-order=long-lat')"},
}

var oddValues = []string{
	"NULL", "'too long for most'", "99999999999999999999999", "-1", "1e999", "'€'", "'\xff'", "'{'", "-0e0", "'-0'",
	"'2024-03-31 02:30:00'", "'0000-00-00'", "DEFAULT", "1+1", "'a' 'b'", "POINT('x', 1)", "ST_GeomFromText('POINT(')",
	"x'00000000010100000000000000000000400000000000000040'", "0xABC", ".5", "UNHEX('zz')",
	"1.0000000000000000000000001", "POINT(0x31, 2)", "POINT(NOW(), 1)", "POINT(NULL, 1)", "POINT(1)", "ST_SRID(1, 2)",
	"ST_GeomFromText(1.5)", "ST_GeomFromText(_binary'POINT(1 2)', '4326')", "ST_GeomFromGeoJSON(x'31')", "''",
	"POINT(POINT(1, 2), 3)", "ST_GeomFromWKB(POINT(1, 2))", "ST_GeomFromGeoJSON(1e20)", "ST_GeomFromGeoJSON(TRUE)",
	"ST_GeomFromGeoJSON(1)", "ST_GeomFromText('POINT(1 2)', 0x10E6)", "0.00000000000000000000000000000000012",
}

func oneOf[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// randomTable returns the definition of t, and the kinds of its columns c0, c1 and so on.
func randomTable(random *rand.Rand) (definition string, kinds [][]string) {
	parts := []string{
		oneOf(random, "id INT PRIMARY KEY", "id INT PRIMARY KEY", "id INT AUTO_INCREMENT PRIMARY KEY", "id INT",
			"id BIGINT UNSIGNED PRIMARY KEY", "id VARCHAR(6) PRIMARY KEY", "id INT, PRIMARY KEY (version, id)",
			"id "+oneOf(random, "CHAR(6)", "VARBINARY(6)", "BINARY(4)", "VARCHAR(6) COLLATE utf8mb4_bin")+" PRIMARY KEY"),
		"parent INT", "version INT NOT NULL DEFAULT 1",
	}
	for i := range 1 + random.IntN(4) {
		kinds = append(kinds, oneOf(random, columnKinds...))
		parts = append(parts, fmt.Sprintf("c%d %s%s", i, kinds[i][0], oneOf(random, "", "", "", " NOT NULL")))
	}
	for _, extra := range []string{
		"KEY (parent)", "UNIQUE (c0)", "CHECK (id <> 7)", "CHECK (c0 <> 2)",
		oneOf(random, "FOREIGN KEY (parent) REFERENCES parents (id)", "FOREIGN KEY (parent) REFERENCES t (id)",
			"FOREIGN KEY (parent) REFERENCES t (id) ON DELETE CASCADE"),
		"g DOUBLE AS (id + 0.5) " + oneOf(random, "STORED", "VIRTUAL"),
	} {
		if random.IntN(7) == 0 {
			parts = append(parts, extra)
		}
	}
	return "CREATE TABLE t (" + strings.Join(parts, ", ") + ")", kinds
}

// writeMaker makes statements for one table. Those with the same shapes dice have the same shape.
type writeMaker struct {
	shapes, values *rand.Rand
	kinds          [][]string
	// params is nil unless the statement is prepared.
	params Params
}

func (m *writeMaker) bound(literal string) string {
	if value, isPlain := boundValue(literal); m.params != nil && isPlain {
		m.params[fmt.Sprint("v", len(m.params)+1)] = sqltypes.ValueBindVariable(value)
		return "?"
	}
	return literal
}

// value is an odd one about once in so many times.
func (m *writeMaker) value(choices []string, odds int) string {
	switch m.values.IntN(3 * odds) {
	case 0:
		choices = []string{"DEFAULT", "default", "NOW()", "current_timestamp"}
	case 1:
		choices = oddValues
	case 2:
		choices = oneOf(m.values, columnKinds...)[1:]
	}
	return m.bound(oneOf(m.values, choices...))
}

func (m *writeMaker) id(usual, odds int) string {
	if m.values.IntN(odds) == 0 {
		return m.bound(oneOf(m.values, "NULL", "0", "'0'", "-4", "7", "2.5", "1", "'1 '", "'+2'", "'03'", "'x'", "'é'",
			"99999999999", "x'31'", "0x32000000", "'too long a key'"))
	}
	return m.bound(fmt.Sprintf(oneOf(m.shapes, "%d", "%d", "%d", "'%d'"), usual))
}

func (m *writeMaker) column() (name string, choices []string) {
	i := m.shapes.IntN(len(m.kinds))
	return fmt.Sprint("c", i), m.kinds[i][1:]
}

var (
	parentValues = []string{"1", "2", "2", "NULL"}
	computed     = []string{
		"version = version + 1", "version = version + 1", "t.version = IF(c0 IS NULL, 2, -version)", "c0 = c0",
		"c0 = DEFAULT", "c0 = NOW(6)", "c0 = NOW() + INTERVAL 1 DAY", "c0 = CURRENT_DATE", "c0 = CONCAT(id, 'a,\\_')",
		"id = id + 1", "c0 = COALESCE(c0, '1')", "version = RAND(3) * 100", "c0 = JSON_SET(c0, '$.a', version)",
		"version = c0 < CURRENT_TIMESTAMP", "version = LAST_INSERT_ID(version + 1)", "version = 1 / 0",
		"version = 1 + 'x'", "version = (SELECT MAX(id) FROM parents)", "nothing = 1",
	}
)

func (m *writeMaker) insert() string {
	names, choices := []string{"parent"}, [][]string{parentValues}
	for _, i := range m.shapes.Perm(len(m.kinds))[:max(1, len(m.kinds)-m.shapes.IntN(2))] {
		names, choices = append(names, fmt.Sprint("c", i)), append(choices, m.kinds[i][1:])
	}
	if m.shapes.IntN(8) > 0 {
		names = append(names, "id")
	}
	verb := oneOf(m.shapes, "INSERT INTO", "insert", "INSERT IGNORE INTO", "REPLACE INTO", " /* a */ INSERT")
	tail := oneOf(m.shapes, "", ";", " ON DUPLICATE KEY UPDATE c0 = VALUES(c0)",
		" AS new ON DUPLICATE KEY UPDATE parent = new.parent /*b*/",
		" ON DUPLICATE KEY UPDATE parent = 1, "+oneOf(m.shapes, computed...))
	rows, first := make([]string, oneOf(m.values, 1, 1, 2, 3, 8, 8, 8, 300)), 1+m.values.IntN(20)
	odds := len(rows) * oneOf(m.values, 2, 8, 1000)
	for i := range rows {
		var values []string
		for _, choice := range choices {
			values = append(values, m.value(choice, odds))
		}
		if len(values) < len(names) {
			values = append(values, m.id(first+i, odds))
		}
		rows[i] = "(" + strings.Join(values, oneOf(m.values, ",", " ,\n")) + ")"
	}
	return verb + " `t` (" + strings.Join(names, ",") + ") VALUES " + strings.Join(rows, ",") + tail
}

func (m *writeMaker) update() string {
	assignments := make([]string, 1+m.shapes.IntN(3))
	for i := range assignments {
		switch name, choices := m.column(); m.shapes.IntN(6) {
		case 0, 1:
			assignments[i] = oneOf(m.shapes, computed...)
		case 2:
			assignments[i] = "parent=" + m.value(parentValues, 6)
		default:
			assignments[i] = name + " = " + m.value(choices, 3)
		}
	}
	return "UPDATE " + oneOf(m.shapes, "t", "db.t", "`db/main`.`T`") + " SET " + strings.Join(assignments, ", ") + m.where()
}

func (m *writeMaker) where() string {
	clause := " WHERE " + oneOf(m.shapes, "", "", "version = 1 AND ", "parent = 2 AND ")
	end := oneOf(m.shapes, "", "", "", "", "", ";", " AND version IN (2, 1)", " AND id = 3", " OR id = 2", " LIMIT 1")
	if m.shapes.IntN(2) == 0 {
		return clause + "id = " + m.id(1+m.values.IntN(20), 6) + end
	}
	ids := make([]string, oneOf(m.values, 1, 2, 5, 5, 250))
	for i := range ids {
		ids[i] = m.id(1+m.values.IntN(20+len(ids)), 6*len(ids))
	}
	return clause + "t.id IN (" + strings.Join(ids, ", ") + ")" + end
}

func (m *writeMaker) write() string {
	return oneOf(m.shapes, m.insert, m.insert, m.insert, m.update, m.update, m.update,
		func() string { return "DELETE FROM t" + m.where() })()
}

// interludes are what may change between two statements of one shape.
var interludes = []string{
	"BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "START TRANSACTION READ ONLY", "SET autocommit = 0", "SET autocommit = 1",
	"SET time_zone = 'Asia/Tokyo'", "SET sql_mode = ''", "SET sql_mode = DEFAULT", "SET sql_mode = 'TRADITIONAL'",
	"SET NAMES latin1", "SET NAMES binary", "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", "SET sql_safe_updates = 1",
	"SET foreign_key_checks = 0", "ALTER TABLE t ADD extra INT DEFAULT 5 FIRST", "ALTER TABLE t ADD KEY (version)",
	"ALTER TABLE t ADD CHECK (version < 3)", "ALTER TABLE t ADD FOREIGN KEY (version) REFERENCES parents (id)",
	"LOCK TABLES t READ", "LOCK TABLES parents WRITE", "UNLOCK TABLES", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
	"USE information_schema", "USE db",
}

func boundValue(literal string) (_ sqltypes.Value, isPlain bool) {
	if text, isText := strings.CutPrefix(literal, "'"); isText {
		return sqltypes.NewVarChar(strings.TrimSuffix(text, "'")), true
	}
	for _, typ := range []sqltypes.Value{sqltypes.NewInt64(0), sqltypes.NewFloat64(0)} {
		if value, err := sqltypes.NewValue(typ.Type(), []byte(literal)); err == nil {
			return value, true
		}
	}
	return sqltypes.NULL, literal == "NULL"
}

func TestRecipesWriteAsPlansDo(t *testing.T) {
	var statements, succeeded, repeated int
	for seed := range uint64(*recipeSeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		ours, planned := newImporter(t), newImporter(t)
		planned.plansEveryWrite = true
		definition, kinds := randomTable(random)
		history, agree := definition, true
		both := func(query string, params Params) (succeeded bool) {
			want := planned.ask(query, params)
			agree = agree && assert.Equal(t, want, ours.ask(query, params), "seed %d: %s\n%.600s", seed, history, query)
			return !strings.HasPrefix(want, "error")
		}
		for _, query := range []string{
			"CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2)",
			"SET time_zone = " + oneOf(random, "'+00:00'", "'Europe/Berlin'"),
			"SET sql_mode = " + oneOf(random, "DEFAULT", "DEFAULT", "DEFAULT", "''",
				"'ANSI_QUOTES,NO_BACKSLASH_ESCAPES'", "'NO_AUTO_VALUE_ON_ZERO,STRICT_ALL_TABLES'"),
		} {
			require.True(t, both(query, nil), query)
		}
		for round := 0; round < 24 && agree && (round > 0 || both(definition, nil)); round++ {
			if random.IntN(10) == 0 {
				interlude := oneOf(random, interludes...)
				definition += "; " + interlude
				both(interlude, nil)
			}
			maker := writeMaker{rand.New(rand.NewPCG(seed, random.Uint64N(6))), random, kinds, nil}
			if random.IntN(4) == 0 {
				maker.params = Params{}
			}
			query := maker.write()
			history = fmt.Sprintf("%s\n%.600s %.300s", definition, query, fmt.Sprint(maker.params))
			if ours.hasRecipe(query, maker.params) {
				repeated++
			}
			if statements++; both(query, maker.params) {
				succeeded++
				both("SHOW WARNINGS", nil)
			}
			both("SELECT LAST_INSERT_ID(), FOUND_ROWS()", nil)
			both("SELECT * FROM db.t", nil)
			agree = agree && assert.Equal(t, planned.root(), ours.root(), "seed %d: %s", seed, history)
		}
	}
	t.Log(statements, "statements;", succeeded, "succeeded;", repeated, "had a recipe already")
	require.Greater(t, repeated, statements/5)
}

// A long one used to replace some rows and update others.
func TestAReplaceCannotAlsoBeAnUpsert(t *testing.T) {
	im := newImporter(t)
	im.must("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)")
	before := im.root()
	long := "VALUES (1, 2)" + strings.Repeat(", (2, 2)", 4*literals.PartSize)
	for _, rows := range []string{"VALUES (1, 2)", long, long + " AS new", "SET id = 1, v = 2", "SELECT 1, 2"} {
		assert.Contains(t, im.ask("REPLACE INTO t "+rows+" ON DUPLICATE KEY UPDATE v = 3", nil), "errno 1064", rows)
	}
	require.Equal(t, before, im.root())
}

func (im *importer) hasRecipe(query string, params Params) bool {
	bindings, _ := bind(params)
	write := literals.Scan(query, im.settings.mode.parser.AnsiQuotes, bindings)
	return write != nil && im.writeShapes.known[write.Shape].recipe != nil
}

func TestOrdinaryEditsGetRecipes(t *testing.T) {
	im := newImporter(t)
	im.must(nodesTable)
	for _, edit := range edits {
		query := edit.statement([]int{1, 2, 3}[:min(edit.rows, 3)], 1)
		im.must(query)
		require.True(t, im.hasRecipe(query, nil), edit.name)
	}
}
