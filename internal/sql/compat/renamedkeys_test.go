package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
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
		assert.Equal(t, "1; 2; 3; 4; 5", conn.Ask("SELECT id FROM t ORDER BY id"), inserts)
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
	conn := server.Fresh(t)
	conn.Must(t, renamedOnMain...)
	other := server.Connect(t)
	conn.Must(t, "BEGIN", intoNewName)
	other.Must(t, intoOldName)
	conn.Must(t, "COMMIT")
	shared := conn.Ask("SELECT id FROM aside JOIN `db/edit`.t USING (id)")
	knownbug.Open(t, "renamed-table-repeats-keys", func(t require.TestingT) { require.Equal(t, "1", shared) })
}
