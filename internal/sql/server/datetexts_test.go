package server

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func TestADatetimeParameterThatIsReadAsATextHasSixDigits(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE days (s TEXT)", "INSERT INTO days VALUES ('2024-01-02 00:00:00'), ('2024-01-02 00:00:00.000000')")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	withMidnight := func(statement string) string {
		c.ask(mysql.ComStmtExecute, c.prepare(statement)+"\x00"+number(1)+"\x00\x01\x0c\x00\x04\xe8\x07\x01\x02")
		return judge.ask("SELECT s FROM days")
	}
	assert.Equal(t, "2024-01-02 00:00:00", withMidnight("DELETE FROM days WHERE s LIKE ?"))
	assert.Equal(t, "2024-01-02 00:00:00.000000", withMidnight("UPDATE days SET s = CONCAT(?)"))
	assert.Equal(t, "26", withMidnight("UPDATE days SET s = LENGTH(?)"))
	assert.Equal(t, "03 00:00:00.000000", withMidnight("UPDATE days SET s = SUBSTRING(? + INTERVAL 1 DAY, 9)"))
	assert.Equal(t, "2024-01-02 00:00:00", withMidnight("UPDATE days SET s = CAST(? AS CHAR)"))
	assert.Equal(t, "equal", withMidnight("UPDATE days SET s = IF(s = ?, 'equal', 'other')"))
}
