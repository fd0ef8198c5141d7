package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var dumpEscapes = strings.NewReplacer(`\`, `\\`, `'`, `\'`, `"`, `\"`, "\x00", `\0`, "\n", `\n`, "\r", `\r`, "\x1a", `\Z`)

// asLoaded is what the mysql client sends of a statement in a file.
func asLoaded(statement string) string {
	statement, _, _ = strings.Cut(strings.ReplaceAll(statement, "\r\n", "\n"), "\x00")
	return statement
}

// dumpedRow spells the columns id and v of the only row of the table d as mysqldump does.
func (c testClient) dumpedRow(typ string) string {
	value := c.ask("SELECT v FROM d")
	switch name, _, _ := strings.Cut(strings.ReplaceAll(typ, "(", " "), " "); name {
	case "FLOAT", "DOUBLE", "DECIMAL", "BIGINT", "YEAR":
	case "BIT", "BINARY", "BLOB", "VECTOR", "GEOMETRY":
		value = "_binary '" + dumpEscapes.Replace(value) + "'"
	default:
		value = "'" + dumpEscapes.Replace(value) + "'"
	}
	return "(1," + value + ")"
}

func withLoader(t *testing.T) (source, loader testClient) {
	server := serve(t, Options{Node: newNode(t)})
	source = server.withTable()
	source.must("CREATE DATABASE copy")
	loader = server.connect("copy")
	loader.must("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'")
	return source, loader
}

func TestEveryKindOfValueOutlastsItsDump(t *testing.T) {
	source, loader := withLoader(t)
	random := rand.New(rand.NewPCG(1, 2))
	anyBytes := func() string { return fmt.Sprintf("x'%016x'", random.Uint64()&0x3f5c5f273f5c5f27) }
	edges := []string{"0", "1e308", "-1e308", "5e-324", "''", "'no value'", `'\r\n\0\\_\\%'`, "18446744073709551615"}
	for _, column := range [][]string{
		{"FLOAT"}, {"FLOAT UNSIGNED"}, {"FLOAT(10,2)"}, {"DOUBLE"}, {"DOUBLE(8,2)"}, {"DECIMAL(65,30)"}, {"BIGINT"},
		{"BIGINT UNSIGNED"}, {"BIT(64)"}, {"BIT(9)"}, {"YEAR"}, {"DATE"}, {"DATETIME(6)"}, {"TIMESTAMP"}, {"TIME(6)"},
		{"ENUM('a','b')"}, {"SET('a','b')"}, {"BINARY(3)"}, {"BLOB"}, {"CHAR(9)"}, {"TEXT"},
		{"VARCHAR(9) CHARACTER SET latin1", "x'81e980'", anyBytes()}, {"VARCHAR(9) CHARACTER SET utf16", "'é😀'"},
		{"JSON", "'null'", "'1e300'", `'"\\u0000\\r\\n"'`}, {"GEOMETRY", "POINT(0, 0)", "POINT(0.1, -1e300)"},
		{"VECTOR(2)", "STRING_TO_VECTOR('[0, 0]')", anyBytes(), anyBytes()},
	} {
		typ, values := column[0], column[1:]
		if len(values) == 0 {
			values = append(edges, anyBytes(), fmt.Sprint(random.NormFloat64()*1e6)) //nolint:gocritic // edges is full
		}
		source.must("DROP TABLE IF EXISTS d", "CREATE TABLE d (id INT PRIMARY KEY, v "+typ+" NOT NULL)")
		loader.must("DROP TABLE IF EXISTS d", strings.TrimPrefix(source.ask("SHOW CREATE TABLE d"), "d,"))
		for _, value := range values {
			source.must("DELETE FROM d", "INSERT IGNORE INTO d VALUES (1, "+value+")")
			loader.must("DELETE FROM d")
			failure := loader.ask("INSERT INTO d VALUES " + source.dumpedRow(typ))
			assert.Equal(t, source.ask("SELECT * FROM d"), failure+loader.ask("SELECT * FROM d"), "%s in %s", value, typ)
		}
	}
}

func TestGeneratedDefinitionsOutlastTheirDump(t *testing.T) {
	source, loader := withLoader(t)
	definitions := []string{
		"TABLE d (id INT, v VARCHAR(9) DEFAULT $text)", "TABLE d (id INT, v VARBINARY(9) DEFAULT $text)",
		"TABLE d (id INT, v TEXT DEFAULT ($text))", "TABLE d (id INT, v TEXT AS (CONCAT(id, $text)) STORED)",
		"TABLE d (id INT, $name TEXT, CONSTRAINT $name CHECK ($name <> $text))",
		"TABLE d (id INT, $name VARCHAR(9), KEY $name ((CONCAT($name, $text))))",
		"TABLE d (id INT COMMENT $text, KEY (id) COMMENT $text) COMMENT $text",
		"TABLE d (id INT, v ENUM('x', $member) DEFAULT $member, w SET($member) DEFAULT $member)",
		`TABLE d (id INT, v JSON DEFAULT '["\\r", 1.0]', w FLOAT DEFAULT -3.4028234663852886e38)`,
		"VIEW d AS SELECT $text AS $name", `VIEW d AS SELECT $text AS v, 'a' LIKE 'a\_'`,
	}
	for seed := range uint64(6 * len(definitions)) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func(pieces ...string) (text string) {
			for range 3 {
				text += pieces[random.IntN(len(pieces))]
			}
			return "a" + text + "z"
		}
		create := "CREATE " + strings.NewReplacer(
			"$text", "'"+some(`\r\n`, "\r\n", "\\\r\n", `\0`, "\x00", `\\`, "''", `"`, "`", "#")+"'",
			"$member", "'"+some(`\r\n`, `\0`, "''", `"`)+"'",
			"$name", "`"+some("``", "'", `"`, `\_`, " ", "#")+"`",
		).Replace(definitions[seed%uint64(len(definitions))])
		source.must(create)
		shown := source.ask("SHOW CREATE TABLE d")
		dumped, _, isView := strings.Cut(strings.TrimPrefix(shown, "d,"), ",utf8mb4")
		require.Empty(t, loader.ask(asLoaded(dumped)), "%q", dumped)
		assert.Equal(t, shown, loader.ask("SHOW CREATE TABLE d"))
		var rows []string
		for _, c := range []testClient{source, loader} {
			if !isView {
				c.must("INSERT INTO d (id) VALUES (1)")
			}
			rows = append(rows, c.ask("SELECT * FROM d"))
			c.must("DROP " + strings.Fields(create)[1] + " d")
		}
		assert.Equal(t, rows[0], rows[1], "%q", create)
	}
}
