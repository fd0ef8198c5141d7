package compat_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestANameThatANewColumnHadForAWhileIsKnownByEachRoute(t *testing.T) {
	const add, copied, drop = "ALTER TABLE t ADD first INT DEFAULT 1", "UPDATE t SET second = first", "ALTER TABLE t DROP first"
	const addSecond = "ALTER TABLE t ADD second INT"
	// Each has what main does itself, and then the migration.
	migrations := map[string][2][]string{
		"copied":                   {nil, steps(add, addSecond, copied, drop)},
		"copied into an older one": {steps(addSecond), steps(add, copied, drop)},
		"renamed":                  {nil, steps(add, "ALTER TABLE t RENAME COLUMN first TO second")},
	}
	routes := [][]string{
		steps("CALL dolt_reset('--hard', 'work')"),
		steps("CALL dolt_merge('work')"),
		steps("CALL dolt_merge('--squash', 'work')"),
		steps("CALL dolt_merge('--squash', 'work')", "CALL dolt_commit('--amend', '-m', 'other words')"),
		steps("CALL dolt_cherry_pick('start..work')"),
		steps("CALL dolt_checkout('-b', 'between')", "CALL dolt_merge('--squash', 'work')", "CALL dolt_checkout('main')",
			"CALL dolt_merge('--squash', 'between')"),
	}
	server := compattest.Ours(t)
	for name, migration := range migrations {
		for _, route := range routes {
			story := slices.Concat(
				steps("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CALL dolt_checkout('-b', 'unrelated')",
					"ALTER TABLE t ADD third INT", "CALL dolt_checkout('-b', 'edit', 'main')", "CREATE TABLE own (id INT)", add,
					"CALL dolt_checkout('main')"),
				migration[0], steps("CALL dolt_branch('start')", "CALL dolt_checkout('-b', 'work')"), migration[1],
				steps("CALL dolt_checkout('main')", "CREATE TABLE apart (id INT)"), route, steps("INSERT INTO t (id) VALUES (2)"))
			conn, told := server.Fresh(t), fmt.Sprint(name, route)
			conn.Must(t, story...)
			assert.Regexp(t, "merge refused.*first", conn.Ask("CALL dolt_merge('edit')"), told)
			conn.Must(t, "CALL dolt_checkout('edit')")
			assert.Regexp(t, "merge refused.*first", conn.Ask("CALL dolt_merge('main')"), told)
			conn.Must(t, "CALL dolt_checkout('main')", "CALL dolt_merge('unrelated')")
			conn.Close()
		}
	}
}

func TestAPublicationTellsNoNameThatItsBranchNeverShowed(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	defer conn.Close()
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", "CALL relaychain_publish('main', 'partner', '--tables=t')",
		"ALTER TABLE t ADD secret1 INT", "ALTER TABLE t DROP secret1", "ALTER TABLE t ADD secret2 INT",
		"ALTER TABLE t RENAME COLUMN secret2 TO shown", "CALL relaychain_publish('main', 'partner', '--tables=t')")
	messages := conn.Ask("SELECT message FROM dolt_log('partner')")
	assert.Contains(t, messages, "Publication")
	assert.NotContains(t, messages, "secret")
}
