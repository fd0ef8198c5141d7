package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProtectedReadsOfRefsAndHistoryAreChecked(t *testing.T) {
	const onMain, onSide = "UPDATE t SET v = 0 WHERE id = 2", "UPDATE `db%/side`.t SET v = 0"
	server := serve(t, Options{Node: newNode(t)})
	reader, other, count := server.connect(""), server.connect(""), 0
	for read, change := range map[string]string{
		"SELECT COUNT(*) FROM dolt_diff('v1', 'main', 't')":                       onMain,
		"SELECT COUNT(*) FROM dolt_diff_stat('v1', 'side')":                       onSide,
		"SELECT COUNT(*) FROM dolt_schema_diff('v1', 'side')":                     onSide,
		"SELECT COUNT(*) FROM dolt_log('side')":                                   onSide,
		"SELECT COUNT(*) FROM dolt_log('--all')":                                  "CALL dolt_branch('new')",
		"SELECT COUNT(*) FROM dolt_log":                                           onMain,
		"SELECT COUNT(*) FROM dolt_diff":                                          onMain,
		"SELECT COUNT(*) FROM dolt_diff_t":                                        onMain,
		"SELECT COUNT(*) FROM dolt_history_t AS OF 'side'":                        onSide,
		"SELECT COUNT(*) FROM dolt_blame_t":                                       onMain,
		"SELECT COUNT(*) FROM t AS OF 'side~1'":                                   onSide,
		"SELECT COUNT(*) FROM `db%/side~1`.t":                                     onSide,
		"SELECT COUNT(*) FROM t AS OF 'v1'":                                       "CALL dolt_tag('-d', 'v1')",
		"SELECT v FROM `db%/v1`.t WHERE id = 1":                                   "CALL dolt_tag('-d', 'v1')",
		"SELECT hashof('side')":                                                   onSide,
		"SELECT dolt_merge_base('v1', 'side')":                                    "CALL dolt_branch('-D', 'side')",
		"SELECT hash FROM dolt_branches WHERE name = 'main'":                      onMain,
		"SELECT hash FROM dolt_branches WHERE name = 'new'":                       "CALL dolt_branch('new')",
		"SELECT COUNT(*) FROM dolt_branches":                                      "CALL dolt_branch('new')",
		"SELECT COUNT(*) FROM dolt_tags":                                          "CALL dolt_tag('v2')",
		"SELECT COUNT(*) FROM relaychain_log":                                     onSide,
		"SELECT COUNT(*) FROM dolt_preview_merge_conflicts_summary('v1', 'side')": onSide,
	} {
		readsAll := strings.HasSuffix(read, "dolt_branches") || strings.HasSuffix(read, "relaychain_log") ||
			strings.Contains(read, "--all")
		for _, race := range []struct {
			level, clause, change string
			clashes               bool
		}{
			{"SERIALIZABLE", "", change, true},
			{"READ COMMITTED", " FOR UPDATE", change, true},
			{"REPEATABLE READ", "", change, false},
			{"SERIALIZABLE", "", "CALL dolt_branch('mainly')", readsAll},
			{"SERIALIZABLE", "", "CREATE DATABASE other%", false},
		} {
			count++
			in := func(c testClient, statements ...string) {
				for _, statement := range statements {
					c.must(strings.ReplaceAll(statement, "%", fmt.Sprint(count)))
				}
			}
			in(other, "CREATE DATABASE db%", "USE db%", "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, v INT)",
				"INSERT INTO t VALUES (1, 10), (2, 20)", "CALL dolt_tag('v1')", "CALL dolt_branch('side')")
			in(reader, "USE db%", "SET TRANSACTION ISOLATION LEVEL "+race.level, "BEGIN", read+race.clause)
			in(other, race.change)
			in(reader, "INSERT INTO t (v) VALUES (0)")
			answer := reader.ask("COMMIT")
			assert.Regexp(t, map[bool]string{true: "^error 1213", false: "^$"}[race.clashes], answer, "%s: %v", read, race)
		}
	}
}

func TestAStatementWhoseProtectedBranchHasMovedRunsAgain(t *testing.T) {
	_, client, overtake := overtaken(t, Options{})
	client.must("CALL dolt_branch('side')", "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE")
	overtake("UPDATE `db/side`.t SET v = 0")
	client.must("INSERT INTO t SELECT 3, COUNT(*) FROM dolt_diff('main', 'side', 't')")
	client.expect("SELECT v FROM t WHERE id = 3", "2")
}
