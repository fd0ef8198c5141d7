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
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

var literalSeeds = flags.Int("literal-seeds", 120, "how many tables the two ways of INSERT are compared on")

// importer is a session on an engine of its own.
type importer struct {
	*Session
	t testing.TB
	// file is what LOAD DATA reads.
	file string
	// plansAll makes every row pass the parser and the planner.
	plansAll bool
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
	if err == nil && im.plansAll {
		statement, err = im.unabridged(statement)
	}
	var told strings.Builder
	tell := func(result *sqltypes.Result) error {
		fmt.Fprintln(&told, result.RowsAffected, result.InsertID, result.Info, result.Rows)
		return nil
	}
	var last *sqltypes.Result
	if err == nil {
		err = sql.RunWithNowFunc(func() time.Time { return time.Unix(1_700_000_000, 678_901_000) }, func() (err error) {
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
	require.NoError(im.t, im.inTransaction(im.t.Context(), Statement{}, func(ctx *sql.Context) error {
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
}

var oddValues = []string{
	"NULL", "'too long for most'", "99999999999999999999999", "-1", "1e999", "'€'", "'\xff'", "'{'", "-0e0", "'-0'",
	"'2024-03-31 02:30:00'", "'0000-00-00'", "DEFAULT", "1+1", "'a' 'b'", "POINT('x', 1)", "ST_GeomFromText('POINT(')",
	"x'00000000010100000000000000000000400000000000000040'", "0xABC", ".5", "UNHEX('zz')",
	"1.0000000000000000000000001",
}

func oneOf[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// randomTable returns the definition of t, and the kinds of its columns c0, c1 and so on.
func randomTable(random *rand.Rand) (definition string, kinds [][]string) {
	parts := []string{
		oneOf(random, "id INT PRIMARY KEY", "id INT PRIMARY KEY", "id INT AUTO_INCREMENT PRIMARY KEY", "id INT"),
		"parent INT",
	}
	for i := range 1 + random.IntN(4) {
		kinds = append(kinds, oneOf(random, columnKinds...))
		parts = append(parts, fmt.Sprintf("c%d %s%s", i, kinds[i][0], oneOf(random, "", "", "", " NOT NULL")))
	}
	for _, extra := range []string{
		"KEY (parent)", "UNIQUE (c0)", "CHECK (id <> 7)", "CHECK (c0 <> 2)",
		oneOf(random, "FOREIGN KEY (parent) REFERENCES parents (id)", "FOREIGN KEY (parent) REFERENCES t (id)"),
		"g DOUBLE AS (id + 0.5) " + oneOf(random, "STORED", "VIRTUAL"),
	} {
		if random.IntN(7) == 0 {
			parts = append(parts, extra)
		}
	}
	return "CREATE TABLE t (" + strings.Join(parts, ", ") + ")", kinds
}

func randomInsert(random *rand.Rand, kinds [][]string, firstID int) (string, Params) {
	names, choices := []string{"parent"}, [][]string{{"1", "2", "2", "NULL"}}
	for _, i := range random.Perm(len(kinds))[:max(1, len(kinds)-random.IntN(2))] {
		names, choices = append(names, fmt.Sprint("c", i)), append(choices, kinds[i][1:])
	}
	if random.IntN(6) > 0 {
		names, choices = append(names, "id"), append(choices, nil)
	}
	rows, params := make([]string, oneOf(random, 2, 3, 8, 8, 8, 400)), Params{}
	oddity, binds := oneOf(random, 0, 0, 0.5, 2)/float64(len(rows)*len(names)), random.IntN(5) == 0
	for i := range rows {
		values := make([]string, len(names))
		for j, choice := range choices {
			switch {
			case choice == nil && random.Float64() < 2*oddity:
				values[j] = oneOf(random, "NULL", "DEFAULT", "0", "'0'", "-4", "7", "2.5", fmt.Sprint(firstID), "1")
			case choice == nil:
				values[j] = fmt.Sprint(firstID + i)
			case j > 0 && random.IntN(4*len(rows)) == 0:
				values[j] = oneOf(random, "DEFAULT", "default", "NOW()", "current_timestamp")
			case random.Float64() < oddity:
				values[j] = oneOf(random, oneOf(random, oddValues...), oneOf(random, oneOf(random, columnKinds...)[1:]...))
			default:
				values[j] = oneOf(random, choice...)
			}
			if value, isPlain := boundValue(values[j]); binds && isPlain {
				params[fmt.Sprint("v", len(params)+1)], values[j] = sqltypes.ValueBindVariable(value), "?"
			}
		}
		rows[i] = "(" + strings.Join(values, oneOf(random, ",", " ,\n")) + ")"
	}
	verb := oneOf(random, "INSERT INTO", "insert", "INSERT INTO", "INSERT IGNORE INTO", "REPLACE INTO",
		" /* a */ INSERT")
	tail := oneOf(random, "", "", "", ";", " ON DUPLICATE KEY UPDATE c0 = VALUES(c0)",
		" AS new ON DUPLICATE KEY UPDATE parent = 1")
	head := verb + " `t` (" + strings.Join(names, ",") + ") VALUES "
	return head + strings.Join(rows, ",") + tail, params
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

func TestLiteralRowsGoInAsPlannedOnesDo(t *testing.T) {
	var statements, succeeded, quick int
	for seed := range uint64(*literalSeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		ours, planned := newImporter(t), newImporter(t)
		planned.plansAll = true
		definition, kinds := randomTable(random)
		both := func(query string, params Params) (succeeded bool) {
			want := planned.ask(query, params)
			require.Equal(t, want, ours.ask(query, params), "seed %d: %s\n%.2000s", seed, definition, query)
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
		if !both(definition, nil) {
			continue
		}
		for round := range 6 {
			query, params := randomInsert(random, kinds, 1+round*oneOf(random, 400, 400, 3))
			if statements++; both(query, params) {
				succeeded++
			}
			if ours.current.encodedAhead > 0 {
				quick++
			}
			for _, check := range []string{"SHOW WARNINGS", "SELECT LAST_INSERT_ID()", "SELECT * FROM t"} {
				require.Equal(t, planned.ask(check, nil), ours.ask(check, nil), "seed %d: %s\n%.2000s\n%s",
					seed, definition, query, check)
			}
			require.Equal(t, planned.root(), ours.root(), "seed %d: %s\n%.2000s", seed, definition, query)
		}
	}
	t.Log(statements, "statements;", succeeded, "succeeded;", quick, "had rows encoded ahead")
	require.Greater(t, quick, statements/10)
}

const ordinaryTable = `CREATE TABLE roads (
	id BIGINT AUTO_INCREMENT PRIMARY KEY, region INT NOT NULL, name VARCHAR(80) NOT NULL, country CHAR(2), note TEXT,
	tags JSON, shape LINESTRING SRID 4326, length DOUBLE, toll DECIMAL(6,2), surveyed DATETIME,
	created TIMESTAMP DEFAULT CURRENT_TIMESTAMP, state VARCHAR(8) DEFAULT 'open',
	KEY (name), FOREIGN KEY (region) REFERENCES regions (id))`

// ordinaryImports gives two statements that add the same rows to ordinaryTable, and the file of the second.
func ordinaryImports(rows int) (insert, load, file string) {
	const columns = "id, region, name, country, note, tags, %s, length, toll, surveyed"
	values, lines := make([]string, rows), make([]string, rows)
	for i := range rows {
		fields := []any{
			i + 1, 1 + i%2, fmt.Sprint("Straße ", i*7919%rows), "DE", "a note",
			fmt.Sprintf(`{"lanes": %d, "lit": true}`, i),
			fmt.Sprintf("LINESTRING(52.5 13.4,52.%d 13.5)", i), 0.5 + float64(i), "1.50", "2026-01-02 03:04:05",
		}
		values[i] = fmt.Sprintf("(%d,%d,'%s','%s','%s','%s',ST_GeomFromText('%s',4326),%f,%s,'%s')", fields...)
		lines[i] = fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s\t%f\t%s\t%s\n", fields...)
	}
	return "INSERT INTO roads (" + fmt.Sprintf(columns, "shape") + ") VALUES " + strings.Join(values, ","),
		"LOAD DATA LOCAL INFILE 'roads' INTO TABLE roads (" + fmt.Sprintf(columns, "@shape") +
			") SET shape = ST_GeomFromText(@shape, 4326)",
		strings.Join(lines, "")
}

func withOrdinaryTable(t testing.TB) *importer {
	im := newImporter(t)
	im.must("CREATE TABLE regions (id INT PRIMARY KEY)",
		"INSERT INTO regions VALUES (1), (2)", ordinaryTable)
	return im
}

func TestAnOrdinaryTableTakesTheQuickestWay(t *testing.T) {
	const rows = 2500
	insert, load, file := ordinaryImports(rows)
	planned := withOrdinaryTable(t)
	planned.plansAll = true
	planned.must(insert)
	for _, statement := range []string{insert, load} {
		im := withOrdinaryTable(t)
		im.file = file
		im.must(statement)
		require.EqualValues(t, rows-1, im.current.encodedAhead, "all but the first row of %.20s", statement)
		require.Equal(t, planned.root(), im.root())
		if statement == load {
			require.Contains(t, im.ask("SELECT @shape", nil), "52.2499 13.5")
		}
	}
}

// BenchmarkImport measures the SQL layers alone, up to the commit's chunks.
func BenchmarkImport(b *testing.B) {
	for _, rows := range []int{1, 2, 10, 100, 1600, 10_000, 100_000} {
		for _, way := range []string{"literal", "planned"} {
			b.Run(fmt.Sprintf("bytes/%s/%d", way, rows), func(b *testing.B) {
				benchmarkBytes(b, rows, way == "planned")
			})
		}
	}
	insert, load, file := ordinaryImports(50_000)
	for _, way := range []string{"literal", "planned", "load"} {
		b.Run("ordinary/"+way, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				im := withOrdinaryTable(b)
				im.file, im.plansAll = file, way == "planned"
				b.StartTimer()
				im.must(map[bool]string{false: insert, true: load}[way == "load"])
			}
		})
	}
}

func randomShapes(first, rows int) string {
	values, shape := make([]string, rows), make([]byte, 250)
	for i := range values {
		for j := range shape {
			shape[j] = byte(']' + rand.IntN(256-']'))
		}
		values[i] = fmt.Sprintf("(%d, '%s')", first+i, shape)
	}
	return "INSERT INTO shapes VALUES " + strings.Join(values, ",")
}

func benchmarkBytes(b *testing.B, rows int, plansAll bool) {
	im := newImporter(b)
	im.must("CREATE TABLE shapes (id BIGINT PRIMARY KEY, shape VARBINARY(500))")
	for first := 0; b.Loop(); first += rows {
		b.StopTimer()
		query := randomShapes(first, rows)
		b.StartTimer()
		statement, _, err := im.Parse(query, false)
		if plansAll {
			statement, _, err = im.parseWhole(query, false, im.settings.mode)
		}
		require.NoError(b, err)
		_, err = im.Run(b.Context(), statement, nil, nil)
		require.NoError(b, err)
	}
}

func TestIgnoreCutsAnyValueForAColumnOfBytes(t *testing.T) {
	im := newImporter(t)
	im.must("CREATE TABLE t (b VARBINARY(2))", "INSERT IGNORE INTO t VALUES (12345), (x'616263'), ('xyz')")
	require.Contains(t, im.ask("SELECT GROUP_CONCAT(b ORDER BY b) FROM t", nil), "12,ab,xy")
}

func BenchmarkChecksumOfARange(b *testing.B) {
	for _, rows := range []int{10, 1600} {
		im := newImporter(b)
		im.must("CREATE TABLE shapes (id BIGINT PRIMARY KEY, shape VARBINARY(500))", randomShapes(0, 20_000))
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			for b.Loop() {
				im.must(fmt.Sprint("SELECT COALESCE(SUM(CRC32(shape)), 0) FROM shapes WHERE id BETWEEN 5001 AND ",
					5000+rows))
			}
		})
	}
}

func TestNowHasNoFractionInAText(t *testing.T) {
	im := newImporter(t)
	im.must("CREATE TABLE t (v VARCHAR(30))", "SET time_zone = '+00:00'", "INSERT INTO t VALUES (NOW())")
	require.Contains(t, im.ask("SELECT v FROM t", nil), `"2023-11-14 22:13:20"`)
}
