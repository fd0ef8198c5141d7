package compat_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var recordPairs = flag.Bool("record-pairs", false, "write how MySQL orders each pair of operands to "+pairOrders)

// pairOrders has a line for each pair of operands. For each two rows it has <, = or >, as MySQL 9.6 compares them.
const pairOrders = "testdata/pairs.txt"

type comparedColumn struct {
	name, typ string
	values    [3]string
}

var comparedColumns = []comparedColumn{
	{"i", "INT", [3]string{"-1", "20200102", "12"}},
	{"b", "BIGINT", [3]string{"-1", "1152921504606846977", "9223372036854775000"}},
	{"u", "BIGINT UNSIGNED", [3]string{"18446744073709000000", "1152921504606846978", "2"}},
	{"de", "DECIMAL(30,10)", [3]string{"0.1", "12", "2.0000000001"}},
	{"d2", "DECIMAL(4,1)", [3]string{"0.1", "12.0", "1.5"}},
	{"db", "DOUBLE", [3]string{"0.1", "1152921504606846976", "12"}},
	{"fl", "FLOAT", [3]string{"0.1", "2", "1.5"}},
	{"bi", "BIT(8)", [3]string{"1", "12", "255"}},
	{"bw", "BIT(64)", [3]string{"1152921504606846977", "18446744073709551615", "2"}},
	{"s", "VARCHAR(30)", [3]string{"'3er'", "'2'", "'12E'"}},
	{"sn", "VARCHAR(30)", [3]string{"'NaN'", "'0x1F'", "'1_000'"}},
	{"vb", "VARBINARY(9)", [3]string{"'a'", "'2'", "'12e'"}},
	{"e", "ENUM('b','a','2')", [3]string{"'a'", "'b'", "'2'"}},
	{"da", "DATE", [3]string{"'2020-01-02'", "'2020-01-03'", "'1999-12-31'"}},
}

var comparedConstants = []string{
	"2", "12", "-1", "0.1", "0.1e0", "11.5", "20200102", "1152921504606846977", "1152921504606846976e0", "9223372036854775808e0",
	"-9223372036854775808e0", "18446744073709551616e0", "-1e300", "18446744073709551615", "99999999999999999999999", "'12e'", "'1e19'",
}

// A comparisonForm holds for the orders that it lists. X and Y are the operands, and Z is Y within a subquery.
type comparisonForm struct{ text, holdsFor string }

var comparisonForms = []comparisonForm{
	{"X = Y", "="}, {"X <> Y", "<>"}, {"X < Y", "<"}, {"X <= Y", "<="}, {"X > Y", ">"}, {"X >= Y", ">="}, {"X <=> Y", "="},
	{"X BETWEEN Y AND Y", "="}, {"X IN (Y, Y)", "="}, {"X NOT IN (Y, Y)", "<>"}, {"Y IN (X, X)", "="},
	{"CASE X WHEN Y THEN 1 ELSE 0 END", "="}, {"NULLIF(X, Y) IS NULL", "="},
	{"(X, l.one) = (Y, 1)", "="}, {"(X, l.one) <=> (Y, 1)", "="}, {"(l.one, X) > (1, Y)", ">"}, {"(X, l.one) IN ((Y, 1), (Y, 7))", "="},
}

// MySQL does not fit a constant to its column in these, so they are for pairs of columns.
var subqueryForms = []comparisonForm{
	{"(X, l.one) = (SELECT Y, r.one)", "="}, {"(X, l.one) > (SELECT Y, r.one)", ">"},
	{"X = (SELECT Z FROM plain z WHERE z.id = r.id)", "="}, {"X IN (SELECT Z FROM plain z WHERE z.id = r.id)", "="},
	{"X > ANY (SELECT Z FROM plain z WHERE z.id = r.id)", ">"},
}

func (f comparisonForm) of(x, y string) string {
	return strings.NewReplacer("X", x, " ANY", " ANY", "Y", y, "Z", strings.Replace(y, "r.", "z.", 1)).Replace(f.text)
}

// comparedPairs has a number on at least one side. A text that is no date is refused beside one.
func comparedPairs() (pairs [][2]string) {
	isNumber := func(operand string) bool {
		return !slices.Contains([]string{"s", "sn", "vb", "e", "da"}, strings.TrimPrefix(strings.TrimPrefix(operand, "l."), "r.")) &&
			operand[0] != '\''
	}
	others := slices.Clone(comparedConstants)
	for _, column := range comparedColumns {
		others = append(others, "r."+column.name)
	}
	for _, column := range comparedColumns {
		for _, other := range others {
			if isNumber(column.name) || isNumber(other) {
				pairs = append(pairs, [2]string{"l." + column.name, other})
			}
		}
	}
	return pairs
}

func withComparedTables(t *testing.T, server *compattest.Server) compattest.Conn {
	conn := server.Fresh(t)
	var columns, keys string
	rows := []string{"(0, 1", "(1, 1", "(2, 1"}
	for _, column := range comparedColumns {
		columns, keys = columns+", "+column.name+" "+column.typ, keys+", KEY ("+column.name+")"
		for i := range rows {
			rows[i] += ", " + column.values[i]
		}
	}
	conn.Must(t, "CREATE TABLE plain (id INT PRIMARY KEY, one INT"+columns+")",
		"CREATE TABLE indexed (id INT PRIMARY KEY, one INT"+columns+keys+")",
		"INSERT INTO plain VALUES "+strings.Join(rows, "), ")+")", "INSERT INTO indexed SELECT * FROM plain")
	return conn
}

// Each form is asked as a result, as the condition of a scan, and as one that an index may serve.
func TestEveryFormComparesAsMySQLsPlainComparison(t *testing.T) {
	t.Parallel()
	recording, err := os.ReadFile(pairOrders)
	require.NoError(t, err)
	conn, lines := withComparedTables(t, compattest.Ours(t)), strings.Split(strings.TrimSpace(string(recording)), "\n")
	require.Len(t, lines, len(comparedPairs()))
	for i, line := range lines {
		fields := strings.Fields(line)
		x, y, orders, forms := fields[0], fields[1], fields[2], comparisonForms
		if strings.HasPrefix(y, "r.") {
			forms = slices.Concat(forms, subqueryForms)
		}
		ask := []func(string) string{conn.Ask, func(query string) string { return conn.AskPrepared(query) }}[i%2]
		for _, form := range forms {
			var want []string
			for pair, order := range orders {
				if strings.ContainsRune(form.holdsFor, order) {
					want = append(want, fmt.Sprint(pair))
				}
			}
			for _, query := range []string{
				"SELECT n FROM (SELECT l.id * 3 + r.id AS n, %s AS holds FROM plain l, plain r LIMIT 9) d WHERE holds ORDER BY 1",
				"SELECT l.id * 3 + r.id FROM plain l, plain r WHERE %s ORDER BY 1",
				"SELECT l.id * 3 + r.id FROM indexed l, indexed r WHERE %s ORDER BY 1",
			} {
				query = fmt.Sprintf(query, form.of(x, y))
				assert.Equal(t, strings.Join(want, "; "), ask(query), query)
			}
		}
	}
}

func TestThePairsAreRecordedAsMySQLComparesThem(t *testing.T) {
	judge := compattest.MySQL(t)
	if judge == nil {
		t.Skip("RELAYCHAIN_TEST_MYSQL is not set")
	}
	conn, recording := withComparedTables(t, judge), ""
	for _, pair := range comparedPairs() {
		orders := conn.Ask(fmt.Sprintf(
			"SELECT IF(%[1]s = %[2]s, '=', IF(%[1]s > %[2]s, '>', '<')) FROM plain l, plain r ORDER BY l.id, r.id", pair[0], pair[1]))
		recording += fmt.Sprintln(pair[0], pair[1], strings.ReplaceAll(orders, "; ", ""))
	}
	if *recordPairs {
		require.NoError(t, os.WriteFile(pairOrders, []byte(recording), 0o600))
	}
	recorded, err := os.ReadFile(pairOrders)
	require.NoError(t, err)
	assert.Equal(t, string(recorded), recording)
}

func TestWritesTellLongKeysApart(t *testing.T) {
	const a, b = "1790000000000000001", "1790000000000000002"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY, other BIGINT UNSIGNED, rights BIT(64), v INT)",
		"INSERT INTO t VALUES (" + a + ", 7, " + a + ", 0), (" + b + ", 7, " + b + ", 0)",
	},
		afterWrite("UPDATE t SET v = CASE id WHEN "+a+" THEN 10 WHEN "+b+" THEN 20 END", "SELECT v FROM t ORDER BY id", "10; 20"),
		afterWrite("DELETE FROM t WHERE "+a+" IN (id, other)", "SELECT id FROM t", b),
		afterWrite("DELETE FROM t WHERE rights = "+a, "SELECT id FROM t", b),
		afterWrite("ALTER TABLE t ADD g INT AS (CASE id WHEN "+a+" THEN 10 ELSE 20 END) STORED", "SELECT g FROM t ORDER BY id", "10; 20"),
		afterWrite("ALTER TABLE t ADD g INT AS (id IN ("+a+", other))", "SELECT g FROM t ORDER BY id", "1; 0"),
		afterWrite("CREATE TABLE k (id BIGINT UNSIGNED, CHECK (id <> "+a+" AND id NOT BETWEEN 1 AND "+a+"))", "INSERT INTO k VALUES ("+b+")", ""),
		asked("SELECT id FROM t WHERE rights | 1 = rights", a),
		compattest.Case{Query: "SELECT id FROM t WHERE (v, id) > (?, ?)", Args: []any{0, int64(1790000000000000001)}, Want: b},
		compattest.Case{Query: "SELECT COUNT(*) FROM t WHERE v BETWEEN 0 AND ?", Args: []any{float64(1 << 63)}, Want: "2"},
	)
}

func TestATextIsTrueIfItsNumberIsNotZero(t *testing.T) {
	var cases []compattest.Case
	for _, condition := range []string{
		"nr", "nr IS TRUE", "NOT (nr IS FALSE)", "nr AND id", "nr OR id = 0", "nr XOR id = 0", "IF(nr, 1, 0)", "CASE WHEN nr THEN 1 END",
		"id = 1 AND (id = 0 OR '12E')", "id = 1 OR NOT '12E'",
		"id = IF(x'01', 1, 0)", "id = (x'01' IS TRUE)", "id = (0x01 XOR 0)", "id = CASE WHEN 0x41 THEN 1 END", "id = (SELECT 1 FROM dual WHERE x'01')",
	} {
		cases = append(cases, compattest.Case{Query: "SELECT GROUP_CONCAT(id) FROM houses WHERE " + condition, Want: "1"})
	}
	compattest.Run(t, []string{
		"CREATE TABLE houses (id INT PRIMARY KEY, nr VARCHAR(9))", "INSERT INTO houses VALUES (1, '12E'), (2, '0E'), (3, 'NaN')",
	}, cases...)
}
