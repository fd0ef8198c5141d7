package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// parameter is a value of the binary protocol, and the literal that means the same.
type parameter struct{ code, encoded, literal string }

func counted(code, content, literal string) parameter {
	return parameter{code, string([]byte{byte(len(content))}) + content, literal}
}

func asText(text string) parameter    { return counted("\xfd", text, "'"+text+"'") }
func asDecimal(text string) parameter { return counted("\xf6", text, text) }
func asBlob(data string) parameter    { return counted("\xfc", data, fmt.Sprintf("UNHEX('%x')", data)) }

var (
	noValue = parameter{"\x06", "", "NULL"}
	aDate   = counted("\x0a", "\xe8\x07\x01\x1f", "DATE '2024-01-31'")
	aMoment = counted("\x0c", "\xe8\x07\x01\x1f\x0a\x0b\x0c", "TIMESTAMP '2024-01-31 10:11:12'")
	aTime   = counted("\x0b", "\x00"+number(0)+"\x0a\x0b\x0c", "TIME '10:11:12'")
)

// execute gives "" for a write, and for a query the only column, a short text, of its rows.
func (c rawClient) execute(id string, parameters ...parameter) string {
	var codes, values strings.Builder
	for _, p := range parameters {
		codes.WriteString(p.code + "\x00")
		values.WriteString(p.encoded)
	}
	nulls := string(make([]byte, (len(parameters)+7)/8))
	first := c.ask(mysql.ComStmtExecute, id+"\x00"+number(1)+nulls+"\x01"+codes.String()+values.String())
	return c.texts(first, len("\x00\x00"))
}

func (c rawClient) texts(first string, header int) string {
	if first[0] == mysql.OKPacket {
		return ""
	} else if len(first) > 1 {
		return first
	}
	c.readToEnd()
	rows, _ := c.readToEnd()
	for i, row := range rows {
		if rows[i] = "NULL"; len(row) > header && row != "\xfb" {
			rows[i] = row[header+1:]
		}
	}
	return strings.Join(rows, " ")
}

func (c rawClient) with(statement string, parameters ...parameter) string {
	return c.execute(c.prepare(statement), parameters...)
}

func (c rawClient) text(statement string) string { return c.texts(c.ask(mysql.ComQuery, statement), 0) }

const largeID = "1234567890123456789"

func withTypedRow(t *testing.T) rawClient {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must(`CREATE TABLE r (id INT PRIMARY KEY, n INT, big BIGINT, d DECIMAL(36,18), c DECIMAL(10,2),
		f DOUBLE, s VARCHAR(40) COLLATE utf8mb4_0900_ai_ci, l VARCHAR(40) CHARACTER SET latin1, b VARBINARY(40), day DATE,
		at DATETIME, clock TIME, days BIGINT, doc JSON, v VECTOR(2), KEY (days))`,
		`INSERT INTO r (id, n, big, d, c, f, s, day, at, days, doc) VALUES (1, 4, `+largeID+`, 1000.123456789012345678, 4,
		4.5, 'Mill', '2024-01-31', '2024-01-31 10:11:12', 20240131, '"2024-06-01"')`)
	c, _ := server.dialRaw(t, utf8mb4Collation)
	return c
}

// The answers are those of MySQL 9.6, except for the refusals.
func TestAParameterHasTheTypeOfItsPlace(t *testing.T) {
	c, nearID := withTypedRow(t), asText("1234567890123456790")
	stores := func(want, column, value string, parameters ...parameter) {
		t.Helper()
		c.text("BEGIN")
		got := c.with("UPDATE r SET "+column+" = "+value, parameters...)
		if got == "" {
			got = c.text("SELECT " + column + " FROM r")
		}
		assert.Equal(t, want, got, "%s = %s with %q", column, value, parameters)
		c.text("ROLLBACK")
	}
	stores("9", "n", "LEAST(n + ?, ?)", asText("5"), asText("100"))
	stores("10.00", "c", "GREATEST(c * 2, ?)", asText("10.00"))
	stores("100", "f", "GREATEST(f + 0, ?)", asText("100"))
	stores("0.44", "c", "? * ?", asText("0.145"), asText("3"))
	stores("2.13", "s", "ROUND(?, 2)", asText("2.125"))
	stores("1234567890123456788", "big", "big - ABS(?)", asText("1"))
	stores("1000.133456789012345678", "d", "d + CASE id WHEN 1 THEN ? ELSE ? END", asText("0.01"), asText("0.02"))
	stores("error 1292 22007", "n", "COALESCE(?, n)", asText(""))
	stores("007", "s", "COALESCE(?, s)", asText("007"))
	stores("2024-02-01 00:00:00", "s", "GREATEST(at, ?)", asText("2024-2-1"))
	for _, condition := range []string{
		"COALESCE(big, n) = ?", "? = ABS(big)", "(SELECT MAX(k) FROM (SELECT big + 0 AS k FROM r) AS o) = ?",
		"big + 0 IN (1, ?)", "big + 0 BETWEEN ? AND 9223372036854775807", "(big + 0, n) = (?, 4)", "FIELD(?, big)",
		"CASE big + 0 WHEN ? THEN 1 ELSE 0 END", "NULLIF(big + 0, ?) IS NULL",
	} {
		stores("0", "n", condition, nearID)
		stores("1", "n", condition, asText(largeID))
	}

	stores("1000.123456789012345678", "d", "d + ?", asDecimal("0E-18"))
	stores("1000.123456799012345678", "d", "d + ?", asDecimal("1E-8"))
	stores("1000.123456799012345678", "d", "d + ?", asText("1e-8"))
	stores("1e-40", "f", "?", asDecimal("1E-40"))
	stores("1e70", "f", "?", asDecimal("1E+70"))

	stores("10:11:12", "clock", "CAST(? AS DATETIME)", aTime)
	stores("2024-01-31 09:00:00", "s", "ADDTIME(?, '9:00')", aDate)
	stores("error 1235 42000", "n", "doc > ?", aDate)
	assert.Equal(t, "Mill", c.with("SELECT s FROM r WHERE days = ?", aDate))
	assert.Empty(t, c.with("SELECT s FROM r WHERE s >= ?", aDate), "a text that is no date comes before all dates")

	stores("é", "b", "LEFT(?, 2)", asBlob("ééé"))
	stores("Ã©", "l", "?", asBlob("é"))
	stores("error 1366 HY000", "n", "?", asBlob("\xff"))
	stores("error 1366 HY000", "n", "?", asText("\xff"))
	stores(string(make([]byte, 8)), "v", "?", asBlob(string(make([]byte, 8))))
	stores("2", "n", "(s = ?) + (s LIKE CONCAT(?, '%'))", asBlob("MILL"), asBlob("mi"))
}

func TestAParameterFollowsAChangeOfItsColumn(t *testing.T) {
	c := withTypedRow(t)
	greatest := c.prepare("SELECT CONCAT(GREATEST(COALESCE(n), ?)) FROM r")
	assert.Equal(t, "100", c.execute(greatest, asText("100")))
	require.Empty(t, c.text("ALTER TABLE r MODIFY n VARCHAR(9)"))
	assert.Equal(t, "4", c.execute(greatest, asText("100")))
}

func TestAParameterThatCountsRowsIsCheckedFirst(t *testing.T) {
	c := withTypedRow(t)
	c.text("BEGIN")
	c.text("UPDATE r SET s = 'Quay'")
	assert.Empty(t, c.with("SELECT s FROM r LIMIT ?", noValue))
	assert.Equal(t, "Quay", c.with("SELECT s FROM r LIMIT 5 OFFSET ?", noValue))
	assert.Empty(t, c.with("DELETE FROM r LIMIT ?", noValue))
	assert.Equal(t, "error 1210 HY000", c.with("SELECT s FROM r UNION SELECT '' LIMIT ?", asText("-1")))
	assert.Equal(t, "error 1210 HY000", c.with("SELECT NTILE(?) OVER () FROM r", noValue))
	assert.Empty(t, c.text("COMMIT"))
	assert.Equal(t, "Quay", c.text("SELECT s FROM r"))
}

// The first two writes follow recipes, and the third is planned.
func TestAParameterIsStoredAsItsLiteralIs(t *testing.T) {
	c := withTypedRow(t)
	for _, p := range []parameter{
		aDate, aMoment, aTime, asBlob("é"), asBlob("\xff"), asBlob("12345678"), asDecimal("-0.145"), asText("7"), noValue,
	} {
		for _, column := range strings.Fields("n big d f s l b day at clock v") {
			shown := column
			if p == aTime && (column == "day" || column == "at") { // whose date is today's
				shown = "TIME(" + column + ")"
			}
			outcome := func(write func() string) string {
				c.text("BEGIN")
				defer c.text("ROLLBACK")
				return write() + c.text("SELECT "+shown+" FROM r")
			}
			for _, form := range []string{
				"INSERT INTO r (id, %s) VALUES (2, %s)", "UPDATE r SET %s = %s WHERE id = 1", "UPDATE r SET %s = %s",
			} {
				assert.Equal(t, outcome(func() string { return c.text(fmt.Sprintf(form, column, p.literal)) }),
					outcome(func() string { return c.with(fmt.Sprintf(form, column, "?"), p) }), form, column, p.literal)
			}
		}
	}
}

// amountAmongColumns is an expression in which each parameter has a number beside it, however far out.
func amountAmongColumns(random *rand.Rand, depth int, needsColumn bool) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if depth == 0 {
		if needsColumn {
			return pick("n", "big", "d", "c", "(SELECT MAX(big) FROM r)", "(SELECT SUM(c * ?) FROM r)", "LENGTH(s)")
		}
		return "?"
	}
	a, b := amountAmongColumns(random, depth-1, needsColumn), amountAmongColumns(random, random.IntN(depth), false)
	if random.IntN(4) == 0 {
		return fmt.Sprintf(pick("ABS(%s)", "-(%s)", "ROUND(%s, 2)", "FLOOR(%s)"), a)
	}
	forms := []string{
		"(%s + %s)", "(%s - %s)", "LEAST(%s, %s)", "GREATEST(%s, %s)", "COALESCE(%s, %s)", "IF(id = 1, %s, %s)",
		"CASE id WHEN 2 THEN %s ELSE %s END",
	}
	if needsColumn {
		forms = append(forms, "(%s < %s)", "(%s IN (%s, 3))")
	}
	if random.IntN(2) == 0 {
		a, b = b, a
	}
	return fmt.Sprintf(pick(forms...), a, b)
}

func TestGeneratedAmountsMeanWhatTheirLiteralsDo(t *testing.T) {
	c := withTypedRow(t)
	spellings := [][2]string{
		{"5", "5"}, {"100", "100"}, {"-30", "-30"}, {"2.125", "2.125"}, {"0.00000001", "1E-8"},
		{"1234567890123456790", "1234567890123456790"},
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		query := "SELECT CONCAT(CAST(" + amountAmongColumns(random, 3, true) + " AS DECIMAL(60, 20))) FROM r"
		spelt, using := query, []string{}
		var texts, decimals []parameter
		for i := range strings.Count(query, "?") {
			amount := spellings[random.IntN(len(spellings))]
			spelt = strings.Replace(spelt, "?", amount[0], 1)
			texts, decimals = append(texts, asText(amount[1])), append(decimals, asDecimal(amount[1]))
			using = append(using, fmt.Sprint("@v", i))
			c.text(fmt.Sprintf("SET @v%d = '%s'", i, amount[1]))
		}
		if len(using) == 0 {
			continue
		}
		want := c.text(spelt)
		require.NotContains(t, want, "error", spelt)
		assert.Equal(t, want, c.with(query, texts...), "as texts: %s", spelt)
		assert.Equal(t, want, c.with(query, decimals...), "as decimals: %s", spelt)
		c.text("PREPARE amounts FROM '" + query + "'")
		assert.Equal(t, want, c.text("EXECUTE amounts USING "+strings.Join(using, ", ")), "as variables: %s", spelt)
	}
}

func TestAPreparedStatementKeepsTheCollationOfItsLiterals(t *testing.T) {
	c := withTypedRow(t)
	const matches, write = "IF(id, 'Open', '') = 'open'", "UPDATE r SET n = IF(id, 'Open', '') = 'open' WHERE id = "
	c.text("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
	query, update := c.prepare("SELECT s FROM r WHERE id = ? AND "+matches), c.prepare(write+"?")
	c.text(`PREPARE named FROM "SELECT CONCAT(` + matches + `, @@collation_connection) FROM r"`)
	c.text("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
	assert.Equal(t, "Mill", c.execute(query, asText("1")))
	assert.Equal(t, "1utf8mb4_bin", c.text("EXECUTE named"))
	for range 2 { // so that each would meet the other's recipe
		assert.Equal(t, "0", c.text(write+"1")+c.text("SELECT n FROM r"))
		assert.Equal(t, "1", c.execute(update, parameter{"\x01", "\x01", "1"})+c.text("SELECT n FROM r"))
	}
}

func TestDigitsThatAreSentAsBytesAreTheNumberThatTheySpell(t *testing.T) {
	c := withTypedRow(t)
	c.text("CREATE TABLE places (id INT PRIMARY KEY, at POINT)")
	assert.Empty(t, c.with("INSERT INTO places VALUES (1, POINT(?, ?))", asBlob("10"), asBlob("20")))
	assert.Equal(t, "POINT(10 20)", c.text("SELECT ST_AsText(at) FROM places"))
	assert.Equal(t, "POINT(1.5 2)", c.with("SELECT ST_AsText(POINT(?, 2))", asBlob("1.5")))
	assert.Equal(t, "49.50.51.52", c.with("SELECT INET6_NTOA(?)", asBlob("1234")))
	assert.Empty(t, c.with("SET time_zone = ?", asBlob("+01:00")))
}

func TestADateParameterYieldsToATimeOrATextBesideIt(t *testing.T) {
	c := withTypedRow(t)
	c.text("UPDATE r SET clock = '10:11:12'")
	for condition, p := range map[string]parameter{
		"TIME(at) = ?": aMoment, "clock = COALESCE(?, clock)": aMoment, "NULLIF(?, '') IS NOT NULL": aTime,
		"(s, id) NOT IN ((?, 1))": aDate,
	} {
		assert.Equal(t, "Mill", c.with("SELECT s FROM r WHERE "+condition, p), condition)
	}
	c.with("CALL dolt_tag(?)", aDate)
	assert.Equal(t, "2024-01-31", c.text("SELECT tag_name FROM dolt_tags"))
}
