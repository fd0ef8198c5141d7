package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSchemaDiffGivesBothDefinitionsOfEachTableThatHasAnother(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, opens TIME, v VARCHAR(9) DEFAULT 'a\nb', g INT AS (LENGTH(v)), CHECK (v <> ''))",
		"CREATE TABLE child (a INT, KEY (a))", "CREATE TABLE gone (a INT)", "CREATE TABLE old (a INT PRIMARY KEY)",
		"CREATE TABLE filled (a INT PRIMARY KEY AUTO_INCREMENT)", "CALL dolt_tag('v1')", "CALL dolt_branch('side')",
		"ALTER TABLE t ADD w DATETIME, ADD KEY (v)", "ALTER TABLE child ADD FOREIGN KEY (a) REFERENCES t (id)", "DROP TABLE gone",
		"RENAME TABLE old TO `a.``b`", "CREATE TABLE begun (b TEXT)", "INSERT INTO filled VALUES (5)", "CREATE TABLE `db/side`.own (a INT)")
	shown := func(name string) string {
		return strings.TrimPrefix(conn.Ask("SHOW CREATE TABLE "+name+".t"), "t,") + ";"
	}
	want := "t,t," + shown("`db/v1`") + "," + shown("db")
	conn.Must(t, "INSERT INTO t (id) VALUES (7)")

	const names = "SELECT from_table_name, to_table_name, from_create_statement = '', to_create_statement = '' FROM dolt_schema_diff"
	for arguments, want := range map[string]string{
		"'v1', 'main'":           ",begun,1,0; child,child,0,0; gone,,0,1; old,a.`b,0,0; t,t,0,0",
		"'main...side'":          ",own,1,0",
		"'v1..main', 'old'":      "old,a.`b,0,0",
		"'main', 'v1', 'OLD'":    "a.`b,old,0,0",
		"'v1', 'main', 'filled'": "",
		"'main', 'main'":         "",
	} {
		assert.Equal(t, want, conn.Ask(names+"("+arguments+") ORDER BY 1"), arguments)
	}
	assert.Equal(t, want, conn.Ask("SELECT * FROM dolt_schema_diff('v1', 'main', 't')"))
	assert.Contains(t, conn.Ask("SELECT to_create_statement FROM dolt_schema_diff('v1', 'main', 'child')"), "REFERENCES `t` (`id`)")
	for arguments, want := range map[string]string{
		"'v1'": "wrong number of arguments", "'v1', 'nowhere'": "nowhere", "'v1', 'main', 'none'": "table not found", "'v1', NULL": "NULL",
	} {
		assert.Regexp(t, "^error.*"+want, conn.Ask(names+"("+arguments+")"))
	}

	conn.Must(t, "CREATE VIEW v AS SELECT 1", "BEGIN", "INSERT INTO filled VALUES (6)")
	assert.Equal(t, ",dolt_schemas,1,0", conn.Ask(names+"('main~', 'main')"))
}
