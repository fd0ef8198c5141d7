package server

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func TestRecodingChangesNoLiteralThatGoesByItsBytes(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE words (s VARCHAR(9), b VARBINARY(9))")
	c, _ := server.dialRaw(t, latin1Collation)
	statements := []string{
		"CREATE TABLE a (b VARBINARY(9) DEFAULT '\xe9')", "ALTER TABLE words ADD c BLOB DEFAULT ('\xe9')",
		"ALTER TABLE words ALTER b SET DEFAULT '\xe9'", "CREATE TABLE b AS SELECT HEX('\xe9') h",
		"CREATE TABLE c (s VARCHAR(9) DEFAULT (_utf8mb4'é'))", "CREATE TABLE d AS SELECT CAST('\xe9' AS BINARY) h",
	}
	for _, literal := range []string{"_latin1'\xe9'", "_utf8mb4'é'", "_UTF8 /* */ \"é\"", "N'é'", "n'a' 'é'", "/*!40101 _utf8mb4'é' */"} {
		statements = append(statements, "INSERT INTO words (s) VALUES ("+literal+")")
	}
	for _, statement := range statements {
		assert.Equal(t, "error 1235 42000", c.query(statement), "%q", statement)
	}
	assert.NotContains(t, c.query("CREATE TABLE kept (s CHAR(9) DEFAULT '\xe9', u CHAR(9))"), "error")
	assert.NotContains(t, c.query("CREATE TABLE noted (b BINARY(1) DEFAULT 'a' COMMENT '\xe9')"), "error")
	assert.NotContains(t, c.query("ALTER TABLE kept ALTER s SET DEFAULT '\xfc'"), "error")
	assert.NotContains(t, c.query("INSERT INTO kept (u) VALUES (CONCAT(_utf8mb4'a', N'b', '\xe9'))"), "error")
	judge.expect("SELECT * FROM kept", "ü,abé")
}

func TestALatin1ClientWritesTextsBesideBinaryColumns(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE words (id BINARY(1) PRIMARY KEY, s VARCHAR(9), b BLOB)")
	c, _ := server.dialRaw(t, latin1Collation)
	execute := func(statement string) {
		c.ask(mysql.ComStmtExecute, c.prepare(statement)+"\x00"+number(1)+"\x00\x01\xfd\x00\x01\xfc")
	}
	c.query("INSERT INTO words VALUES (X'01', '\xe9', NULL), (X'02', '\xe8', s)")
	execute("INSERT INTO words VALUES (X'03', ?, X'FF')")
	c.query("UPDATE words SET s = '\xe0' WHERE id = X'01' AND s IN ('\xe9', 'e')")

	execute("INSERT INTO words VALUES (X'04', 'a', ?)")
	for _, statement := range []string{
		"INSERT INTO words VALUES (X'05', '\xe9', '\xe9')", "UPDATE words SET s = HEX('\xe9')", "DELETE FROM words WHERE b <> '\xe9'",
		"INSERT INTO words SELECT X'06', x, x FROM (SELECT '\xe9' AS x) d",
	} {
		assert.Equal(t, "error 1235 42000", c.query(statement), statement)
	}
	judge.expect("SELECT s, HEX(b) FROM words ORDER BY id", "à,NULL; è,C3A8; ü,FF")
}

func TestALatin1TextIsRefusedAmongBytesAndAsABinaryMember(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE words (s VARCHAR(9), b VARBINARY(9), e ENUM('é', 'x') CHARACTER SET binary)",
		"INSERT INTO words VALUES ('é', 'b', 'x')")
	c, _ := server.dialRaw(t, latin1Collation)
	for _, statement := range []string{
		"UPDATE words SET s = 'hit' WHERE s IN ('\xe9', b)", "UPDATE words SET e = '\xe9'", "INSERT INTO words (e) VALUES ('\xe9')",
		"CREATE TABLE members (e ENUM('\xe9') CHARACTER SET binary)",
	} {
		assert.Equal(t, "error 1235 42000", c.query(statement), statement)
	}
	judge.expect("SELECT s, e FROM words", "é,x")
}
