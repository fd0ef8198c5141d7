package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Which rows are met first depends on their hashes, so many sets of days are tried.
func TestAnUpdateWithoutAKeyClashesWithADeleteOfOneOfItsRows(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	a.must("CREATE TABLE visits (day INT)")
	for day := range 12 {
		a.must("DELETE FROM visits", fmt.Sprintf("INSERT INTO visits VALUES (%d), (%[1]d), (%[1]d + 1)", day),
			"BEGIN", "UPDATE visits SET day = day + 1")
		b.must(fmt.Sprintf("DELETE FROM visits WHERE day = %d + 1", day))
		a.refused("COMMIT", 1213, "")
	}
}

func TestARenameOrADropSeesWhatLandedBeforeIt(t *testing.T) {
	for _, race := range []struct{ ours, theirs, answer, check, want string }{
		{"RENAME TABLE t TO a", "RENAME TABLE t TO b", "^error 1146", "SHOW TABLES", "b; old"},
		{"RENAME TABLE t TO a", "DROP TABLE t", "^error 1146", "SHOW TABLES", "old"},
		{"DROP TABLE t", "RENAME TABLE t TO b", "^error 1051", "SHOW TABLES", "b; old"},
		{"RENAME TABLE T TO a, old TO t", "INSERT INTO t VALUES (3, 30)", "^$", "SELECT id FROM a", "1; 2; 3"},
	} {
		node := newNode(t)
		ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		ours.must("RENAME TABLE t TO old", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t SELECT * FROM old",
			"DELETE FROM old")
		onSubmit(node, func() { assert.Empty(t, theirs.ask(race.theirs)) })
		assert.Regexp(t, race.answer, ours.ask(race.ours), race.ours)
		assert.Equal(t, race.want, ours.ask(race.check), race.ours)
	}
}
