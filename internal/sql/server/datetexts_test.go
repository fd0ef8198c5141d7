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

func TestADateOrTimeParameterIsSpeltWithoutAFractionAndNotCutToFitASubquery(t *testing.T) {
	const date, time = "\x0a\x00\x04\xe8\x07\x01\x02", "\x0b\x00\x08\x00\x00\x00\x00\x00\x01\x02\x03" // 2024-01-02 and 01:02:03
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE days (s TEXT)", "INSERT INTO days VALUES ('2024-01-02 10:00:00')", "CREATE TABLE result (s TEXT)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	update := func(expression, parameter string) string {
		judge.must("DELETE FROM result", "INSERT INTO result VALUES ('unchanged')")
		return c.ask(mysql.ComStmtExecute, c.prepare("UPDATE result SET s = "+expression)+"\x00"+number(1)+"\x00\x01"+parameter)
	}
	for _, tc := range []struct{ expression, parameter, want string }{
		{"CONCAT(TIMESTAMP(?))", date, "2024-01-02 00:00:00"}, // MySQL adds .000000 to these two
		{"LENGTH(?)", time, "8"},
		{"? IN (SELECT LEFT(s, 10) FROM days)", date, "1"},
	} {
		update(tc.expression, tc.parameter)
		assert.Equal(t, tc.want, judge.ask("SELECT s FROM result"), tc.expression)
	}
	assert.Regexp(t, "^error 1235", update("? IN (SELECT s FROM days)", date))
	judge.expect("SELECT s FROM result", "unchanged")
}
