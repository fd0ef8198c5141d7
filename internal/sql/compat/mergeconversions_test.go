package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestNoMergeGuessesTheZoneOfAMigration(t *testing.T) {
	// In winter, London passes for UTC.
	base := steps("SET time_zone = 'Europe/London'", "CREATE TABLE t (id INT PRIMARY KEY, seen DATETIME)",
		"INSERT INTO t VALUES (1, '2020-01-01 12:00')")
	assertResultRefused(t, base, alter("MODIFY seen TIMESTAMP"), "in a time zone that is not known",
		"INSERT INTO t VALUES (2, '2020-07-01 12:00')")
}

// assertResultRefused is for what a preview does not show.
func assertResultRefused(t *testing.T, base []string, migration, want string, edits ...string) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(base, steps("CALL dolt_branch('edit')", migration, "USE `db/edit`"), edits)...)
	assert.Contains(t, conn.Ask("CALL dolt_merge('main')"), want)
	assert.Contains(t, conn.Ask("CALL `db/main`.dolt_merge('edit')"), want)
}

func TestAnotherCharacterSetMergesWithOtherChangesOfItsColumns(t *testing.T) {
	convert := steps(alter("CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci"))
	const found = "DELETE FROM t WHERE name = 'ÄB'" // only in the new collation
	base := steps("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(5), kind ENUM('road', 'path'), note TEXT) COLLATE latin1_bin",
		"INSERT INTO t VALUES (1, 'äb', 'path', 'é')")
	assertResultRefused(t, base, convert[0], "duplicate unique key",
		alter("ADD UNIQUE (name(1))"), "INSERT INTO t (id, name) VALUES (2, 'xa'), (3, 'Xb')")
	checkForks(t, base, map[string]forked{
		"a member": {
			one: convert, other: steps(alter("MODIFY kind ENUM('allée', 'road', 'path')"), "INSERT INTO t VALUES (2, 'ö', 'allée', '')"),
			rows: "1,äb,path,é; 2,ö,allée,",
		},
		"members of both": {
			one:   append(convert, alter("MODIFY kind ENUM('road', 'path', '道')"), "UPDATE t SET kind = '道'"),
			other: steps(alter("MODIFY kind ENUM('road', 'path', 'rail')"), "INSERT INTO t VALUES (2, '', 'rail', '')"),
			rows:  "1,äb,道,é; 2,,rail,",
		},
		"a longer text": {
			one:   append(convert, "UPDATE t SET name = '東京'"),
			other: steps(alter("MODIFY name VARCHAR(9)"), "INSERT INTO t VALUES (2, 'Österreic', NULL, '')"), rows: "1,東京,path,é; 2,Österreic,NULL,",
		},
		"a new column": {
			one: convert, other: steps(alter("ADD tag VARCHAR(5)"), "UPDATE t SET tag = 'Öl'", "INSERT INTO t (id, tag) VALUES (2, 'ß')"),
			rows: "1,äb,path,é,Öl; 2,NULL,NULL,NULL,ß",
		},
		"prefixes":                  {one: convert, other: steps(alter("ADD KEY (name(2)), ADD UNIQUE (note(3))")), rows: "1,äb,path,é"},
		"a prefix beside a delete":  {one: append(convert, found), other: steps(alter("ADD UNIQUE (name(1))")), rows: ""},
		"members that become equal": {one: convert, other: steps(alter("MODIFY kind ENUM('road', 'path', 'ROAD')")), clash: "the type of column kind"},
		"two character sets":        {one: convert, other: steps(alter("MODIFY name VARCHAR(5) CHARACTER SET utf8mb3")), clash: "the type of column name"},
	})
}

func TestNewRowsMergeOnceTheirBranchHasARequiredColumnToo(t *testing.T) {
	const insert, own = "INSERT INTO t VALUES (3, 3, NULL)", "UPDATE t SET w = 9 WHERE id = 3"
	atOnce, inSteps := alter("ADD w INT NOT NULL"), steps(alter("ADD w INT"), "UPDATE t SET w = id", alter("MODIFY w INT NOT NULL"))
	const merged = "1,1,NULL,1; 2,1,NULL,2; 3,3,NULL,9"
	checkForks(t, notes, map[string]forked{
		"at once":  {one: steps(atOnce, inSteps[1]), other: steps(insert, atOnce, own), rows: merged},
		"in steps": {one: inSteps, other: slices.Concat(steps(insert), inSteps, steps(own)), rows: merged},
	})
}

func TestANewColumnFollowsTheOtherSidesConversion(t *testing.T) {
	server := compattest.Ours(t)
	base := steps("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(5)) COLLATE latin1_bin", "INSERT INTO t VALUES (1, 'a')")
	added := steps(alter("ADD tag VARCHAR(5), ADD code VARCHAR(5) COLLATE ascii_bin"), "UPDATE t SET tag = 'é', code = 'x'")
	for change, want := range map[string]string{
		"CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci": "é,utf8mb4_general_ci,ascii_bin",
		"COLLATE utf8mb4_general_ci":                                  "é,latin1_bin,ascii_bin",
	} {
		for _, sides := range [][2][]string{{steps(alter(change)), added}, {added, steps(alter(change))}} {
			conn := migratedAndEdited(t, server, base, sides[0], sides[1]...)
			conn.Must(t, "CALL dolt_merge('edit')")
			assert.Equal(t, want, conn.Ask("SELECT tag, COLLATION(tag), COLLATION(code) FROM t"))
		}
	}
}

func TestAPreviewShowsThatBothSidesChangedTheCollationOfTheDatabase(t *testing.T) {
	conn := migratedAndEdited(t, compattest.Ours(t), pairs, steps("ALTER DATABASE COLLATE latin1_bin"), "ALTER DATABASE COLLATE utf8mb4_general_ci")
	assert.Equal(t, "__DATABASE__,NULL,1", conn.Ask("SELECT * FROM dolt_preview_merge_conflicts_summary('main', 'edit')"))
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), "the database's collation")
}
