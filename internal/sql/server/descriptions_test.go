package server

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	driver "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAColumnIsDescribedWithItsRealTable(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE draft (id INT PRIMARY KEY, paved BOOLEAN)",
		"INSERT INTO draft VALUES (1, TRUE)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	// A description has the table's name in the query, its real name, the column's two names, and soon its length.
	for query, want := range map[string]string{
		"SELECT id FROM draft":                                  "\x05draft\x05draft\x02id",
		"SELECT id FROM draft t":                                "\x01t\x05draft\x02id",
		"SELECT id FROM draft t WHERE id = 1":                   "\x01t\x05draft\x02id",
		"SELECT t.id FROM t o JOIN draft t USING (id)":          "\x01t\x05draft\x02id",
		"SELECT id FROM (SELECT * FROM draft) t":                "\x01t\x00\x02id",
		"WITH t AS (SELECT * FROM draft) SELECT id FROM t":      "\x01t\x00\x02id",
		"SELECT id FROM t UNION ALL SELECT id FROM draft":       "\x00\x02id\x02id",
		"SELECT paved FROM draft WHERE id = 1 AND paved = TRUE": "\x05paved\x0c\x3f\x00\x01\x00\x00\x00",
	} {
		require.Equal(t, "\x01", c.ask(mysql.ComQuery, query), query)
		descriptions, _ := c.readToEnd()
		c.readToEnd()
		assert.Contains(t, descriptions[0], want, query)
	}
}

func TestAFloatIsSpeltAsInMySQL(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE n (id INT PRIMARY KEY, x DOUBLE)",
		"INSERT INTO n VALUES (1, 1234567), (2, 1e300), (3, -1.2345678901234567e-300), (4, 0.00001)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	assert.Equal(t, "\x071234567|\x051e300|\x18-1.2345678901234568e-300|\x070.00001", c.query("SELECT x FROM n"))
	assert.Equal(t, "\x071234567", c.query("SELECT x FROM n WHERE id = 1"))
}

func TestAViewIsCreatedInAScript(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	c, err := server.dial(func(c *driver.Config) { c.DBName, c.MultiStatements = "db", true })
	require.NoError(t, err)
	c.expect("CREATE VIEW w AS SELECT v FROM t WHERE id = 1; UPDATE t SET v = 11; SELECT v FROM w", "11")
}

// JDBC gives true for any value but 0 in a TINYINT of length 1.
func TestANumberBesideABooleanIsNotDescribedAsOne(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE o (id INT PRIMARY KEY, paid BOOLEAN, small TINYINT)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	const comQuery = 3
	isBoolean := func(query string) bool {
		require.Equal(t, "\x01", c.ask(comQuery, query), query)
		definitions, _ := c.readToEnd()
		c.readToEnd()
		const lengthFromEnd, tiny = 10, "\x01"
		return strings.HasPrefix(definitions[0][len(definitions[0])-lengthFromEnd:], number(1)+tiny)
	}
	assert.True(t, isBoolean("SELECT paid FROM (SELECT * FROM o) AS d"))
	for _, query := range []string{
		"SELECT COALESCE(paid, -1) FROM o", "SELECT IFNULL(paid, small) FROM o", "SELECT IF(id, id > 1, 2) FROM o",
		"SELECT CASE WHEN id THEN paid ELSE 2 END FROM o", "SELECT GREATEST(paid, 2) FROM o",
		"SELECT LAG(paid, 1, 7) OVER () FROM o", "SELECT paid FROM o UNION SELECT 7",
	} {
		assert.False(t, isBoolean(query), query)
		assert.False(t, isBoolean("SELECT * FROM ("+query+") AS d"), query)
	}
}
