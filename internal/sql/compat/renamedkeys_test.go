package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var renamedOnMain = steps("CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO t () VALUES ()",
	"CALL dolt_branch('edit')", "RENAME TABLE t TO aside")

const intoNewName, intoOldName = "INSERT INTO aside () VALUES ()", "INSERT INTO `db/edit`.t () VALUES ()"

func TestATableWithTwoNamesGeneratesNoKeyTwice(t *testing.T) {
	server := compattest.Ours(t)
	for _, inserts := range [][]string{
		{intoNewName, intoOldName, intoNewName, intoOldName},
		{intoOldName, intoOldName, intoNewName, intoNewName},
		{intoOldName, "ALTER TABLE aside RENAME COLUMN id TO n", intoNewName, intoOldName, "ALTER TABLE aside RENAME COLUMN n TO id", intoNewName},
	} {
		conn := server.Fresh(t)
		conn.Must(t, renamedOnMain...)
		conn.Must(t, inserts...)
		conn.Must(t, "RENAME TABLE aside TO t", "CALL dolt_merge('edit')")
		assert.Equal(t, "5", conn.Ask("SELECT COUNT(*) FROM t"), inserts)
	}
}

func TestATableThatTakesAFormerNameHasItsOwnKeys(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO t VALUES (50)", "RENAME TABLE t TO aside",
		"CALL dolt_branch('edit')", "CREATE TABLE `db/edit`.other (id INT PRIMARY KEY AUTO_INCREMENT)",
		"INSERT INTO `db/edit`.other VALUES (90)",
		"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO t () VALUES ()", intoNewName)
	assert.Equal(t, "1; 51", conn.Ask("SELECT id FROM t UNION ALL SELECT MAX(id) FROM aside"))
}

func TestOverlappingInsertsUnderTwoNamesGenerateNoKeyTwice(t *testing.T) {
	server := compattest.Ours(t)
	const again = "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)"
	many := slices.Repeat(steps("INSERT INTO t () VALUES ()"), 20) // which leaves the node a range to draw from
	for _, history := range [][]string{
		renamedOnMain,
		slices.Concat(renamedOnMain[:2], many, renamedOnMain[2:]),
		slices.Concat(renamedOnMain, steps(again, "INSERT INTO t () VALUES ()")),
		slices.Concat(renamedOnMain[:2], steps("CREATE TABLE aside (n INT PRIMARY KEY AUTO_INCREMENT)", renamedOnMain[2],
			"RENAME TABLE t TO x, aside TO t, x TO aside")),
		slices.Concat(renamedOnMain[:2], steps("CALL dolt_tag('before')", renamedOnMain[3]),
			slices.Repeat(steps(intoNewName), 20), steps("CALL dolt_branch('edit', 'before')")),
	} {
		for _, inserts := range [][2]string{{intoNewName, intoOldName}, {intoOldName, intoNewName}} {
			conn := server.Fresh(t)
			conn.Must(t, history...)
			other := server.Connect(t)
			other.Must(t, "USE db")
			for range 5 {
				conn.Must(t, "BEGIN", inserts[0], inserts[0])
				other.Must(t, inserts[1], inserts[1])
				conn.Must(t, "COMMIT")
			}
			assert.Equal(t, conn.Ask("SELECT COUNT(*) - 10 FROM `db/edit`.t"),
				conn.Ask("SELECT COUNT(*) FROM aside JOIN `db/edit`.t USING (id)"), history)
		}
	}
}

func TestTablesThatWereMadeUnderOneNameCountApart(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO t VALUES (5000)", "RENAME TABLE t TO roads",
		"CALL dolt_branch('edit')", "CREATE TABLE t (id TINYINT PRIMARY KEY AUTO_INCREMENT, name TEXT)", "RENAME TABLE t TO kinds",
		"INSERT INTO `db/edit`.roads () VALUES ()", "INSERT INTO kinds () VALUES ()", "INSERT INTO roads () VALUES ()",
		"INSERT INTO kinds () VALUES ()")
	assert.Equal(t, "1; 2", conn.Ask("SELECT id FROM kinds"))
}

func TestAFormerNameCountsFromOneOnceNoBranchHasIt(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(renamedOnMain, steps(intoNewName, "CALL dolt_branch('-D', 'edit')", renamedOnMain[0]),
		slices.Repeat(steps(intoNewName), 9), steps("INSERT INTO t () VALUES ()"))...)
	assert.Equal(t, "1", conn.Ask("SELECT id FROM t"))
}
