package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// addField is what Django runs for AddField(default=5).
var addField = steps(alter("ADD w INT NOT NULL DEFAULT 5"), alter("ALTER w DROP DEFAULT"))

const newRoad = "INSERT INTO t (id, v) VALUES (3, 3)"

func TestANewRowGetsTheDefaultWithWhichARequiredColumnWasAdded(t *testing.T) {
	const refused, merged = "non-nullable", "1,1000,road,5; 2,NULL,path,5; 3,3,NULL,5"
	squashed := slices.Concat(steps("CALL dolt_checkout('-b', 'work')"), addField)
	checkForks(t, twoRoads, map[string]forked{
		"plainly":        {one: addField, other: steps(newRoad), rows: merged},
		"beside a key":   {one: addField, other: steps(newRoad, alter("ADD KEY (v)")), rows: merged},
		"beside a drop":  {one: addField, other: steps(newRoad, alter("DROP kind")), rows: "1,1000,5; 2,NULL,5; 3,3,5"},
		"half run":       {one: addField, other: steps(addField[0], newRoad), rows: merged},
		"edited since":   {one: append(addField[:2:2], "UPDATE t SET w = 6 WHERE id = 1"), other: steps(newRoad), clash: refused},
		"some filled":    {one: steps(addField[0], "UPDATE t SET w = 9 WHERE kind IS NULL OR kind = 'road'", addField[1]), other: steps(newRoad), clash: refused},
		"its own filled": {one: steps("INSERT INTO t (id, v) VALUES (4, 3)", addField[0], "UPDATE t SET w = 9 WHERE v = 3", addField[1]), other: steps(newRoad), clash: refused},
		"run on both":    {one: append(addField[:2:2], "UPDATE t SET w = 6 WHERE id = 1"), other: steps(newRoad, addField[0], addField[1]), rows: "1,1000,road,6" + merged[13:]},
		"only an edit":   {one: append(addField[:2:2], "UPDATE t SET w = id"), other: steps("UPDATE t SET v = 7"), rows: "1,7,road,1; 2,7,path,2"},
		"a placeholder":  {one: steps(addField[0], "UPDATE t SET w = id", addField[1]), other: steps(newRoad), clash: refused},
		"filled later":   {one: append(addField[:2:2], "UPDATE t SET w = id"), other: steps(newRoad, alter("ADD KEY (v)")), clash: refused},
		"never had one":  {one: steps(alter("ADD w INT NOT NULL")), other: steps(newRoad), clash: refused},
		"one that moves": {one: steps(alter("ADD w INT NOT NULL DEFAULT (FLOOR(RAND()))"), addField[1]), other: steps(newRoad), clash: refused},
	})
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(twoRoads, steps("CALL dolt_branch('edit')"), squashed, steps("CALL dolt_checkout('main')",
		"CALL dolt_merge('work', '--squash')", "USE `db/edit`", newRoad, "CALL dolt_merge('main')"))...)
	assert.Equal(t, merged, conn.Ask("SELECT * FROM t"))
}

func TestANewRowGetsNoMemberOfAnEnumThatTheMigrationDidNotGive(t *testing.T) {
	const members, refused, merged = "w ENUM('it''s', 'open')", "non-nullable", "1,1000,road,open; 2,NULL,path,open; 3,3,NULL,open"
	chosen := steps(alter("ADD "+members+" NOT NULL DEFAULT 'open'"), addField[1])
	filled := steps(alter("ADD "+members), "UPDATE t SET w = 'open'", alter("MODIFY "+members+" NOT NULL"))
	checkForks(t, twoRoads, map[string]forked{
		"a dropped default": {one: chosen, other: steps(newRoad), rows: merged},
		"beside a key":      {one: chosen, other: steps(newRoad, alter("ADD KEY (v)")), rows: merged},
		"filled":            {one: filled, other: steps(newRoad), clash: refused},
		"filled, and a key": {one: filled, other: steps(newRoad, alter("ADD KEY (v)")), clash: refused},
		"only an edit":      {one: filled, other: steps("UPDATE t SET v = 7"), rows: "1,7,road,open; 2,7,path,open"},
		"no default": {
			one: steps(alter("ADD " + members + " NOT NULL")), other: steps(newRoad), rows: "1,1000,road,it's; 2,NULL,path,it's; 3,3,NULL,it's",
		},
		"another comes first": {
			one:   steps(alter("ADD w ENUM('open') NOT NULL"), alter("MODIFY "+members+" NOT NULL")),
			other: steps(newRoad), rows: merged,
		},
	})
}

func TestOnlyARowThatHasKeptAFirstDefaultShowsThatItIsNoPlaceholder(t *testing.T) {
	filled := steps(addField[0], "UPDATE t SET w = v", addField[1])
	checkForks(t, twoRoads[:1], map[string]forked{
		"no row":       {one: filled, other: steps(newRoad), clash: "non-nullable"},
		"beside a key": {one: filled, other: steps(newRoad, alter("ADD KEY (v)")), clash: "non-nullable"},
		"a later row":  {one: append(filled[:3:3], "INSERT INTO t (id, w) VALUES (1, 5)"), other: steps(newRoad), clash: "non-nullable"},
		"its row has gone": {
			one:   slices.Concat(twoRoads[1:], steps(addField[0], "DELETE FROM t", addField[1], "INSERT INTO t (id, w) VALUES (9, 5)")),
			other: steps(newRoad), clash: "non-nullable",
		},
		"rows since the base": {
			one: slices.Concat(twoRoads[1:], addField), other: steps(newRoad), rows: "1,1000,road,5; 2,NULL,path,5; 3,3,NULL,5",
		},
	})
}

func TestARowThatOnlyGotAPlaceholderMayBeDeletedByTheOtherSide(t *testing.T) {
	filled := append(addField[:2:2], "UPDATE t SET w = 6 WHERE id = 1")
	narrowed, second := alter("MODIFY v SMALLINT"), steps(alter("ADD x INT NOT NULL DEFAULT 7"), alter("ALTER x DROP DEFAULT"))
	checkForks(t, append(twoRoads[:2:2], newRoad), map[string]forked{
		"untouched": {one: filled, other: steps(narrowed, "DELETE FROM t WHERE id > 1"), rows: "1,1000,road,6"},
		"filled":    {one: filled, other: steps(narrowed, "DELETE FROM t WHERE id = 1"), clash: "one side deleted it"},
		"edited":    {one: append(filled[:3:3], "UPDATE t SET v = 4"), other: steps(narrowed, "DELETE FROM t WHERE id = 2"), clash: "one side deleted it"},
		"on both sides": {
			one:   append(filled[:3:3], "DELETE FROM t WHERE id = 2"),
			other: append(second, "UPDATE t SET x = 8 WHERE id = 1", "DELETE FROM t WHERE id = 3", alter("MODIFY x INT NOT NULL FIRST")),
			rows:  "8,1,1000,road,6",
		},
	})
}

func TestABranchThatRanOnlyTheFirstOfTwoMigrationsMerges(t *testing.T) {
	added, own := alter("ADD w INT"), "INSERT INTO t (id, w) VALUES (3, 9)"
	checkForks(t, twoRoads, map[string]forked{
		"another column": {
			one: steps(added, alter("ADD x INT DEFAULT 4")), other: steps(added, own), rows: "1,1000,road,NULL,4; 2,NULL,path,NULL,4; 3,NULL,NULL,9,4",
		},
		"required later": {
			one:   steps(added, "UPDATE t SET w = id", alter("MODIFY w BIGINT NOT NULL")),
			other: steps(added, own), rows: "1,1000,road,1; 2,NULL,path,2; 3,NULL,NULL,9",
		},
		"a drop, and a key": {
			one: steps(alter("DROP kind"), alter("ADD UNIQUE (v)")), other: steps(alter("DROP kind"), newRoad), rows: "1,1000; 2,NULL; 3,3",
		},
		"a drop, and a column": {
			one: steps(alter("DROP kind"), added), other: steps(alter("DROP kind"), newRoad),
			flag: "'--column=t.kind='", rows: "1,1000,NULL; 2,NULL,NULL; 3,3,NULL",
		},
		"a copy, and a drop": {
			one: steps(added, "UPDATE t SET w = v", alter("DROP v")), other: steps(added, "UPDATE t SET w = v", own),
			flag: "'--column=t.v='", rows: "1,road,1000; 2,path,NULL; 3,NULL,9",
		},
		"renamed later": {one: steps(added, alter("RENAME COLUMN w TO x")), other: steps(added, own), clash: "may be one, or two"},
		"dropped later": {one: steps(added, alter("DROP w"), alter("ADD KEY (v)")), other: steps(added, own), clash: "each added a column w"},
	})
}

func TestNoValueIsLostWhenBothSidesHaveChangedTheColumns(t *testing.T) {
	const added, renamed = "ALTER TABLE t ADD w INT", "ALTER TABLE t RENAME COLUMN v TO speed"
	moved := steps(alter("ADD x INT"), "UPDATE t SET x = v", alter("DROP v"))
	reset := slices.Concat(moved, steps("UPDATE t SET x = NULL", alter("ADD KEY (kind)")))
	checkForks(t, twoRoads, map[string]forked{
		"a move beside a key": {
			one: moved, other: steps(alter("ADD KEY (kind)"), newRoad), flag: "'--column=t.v=x'", rows: "1,road,1000; 2,path,NULL; 3,NULL,3",
		},
		"a move beside a column": {
			one: moved, other: steps(added+" FIRST", newRoad), flag: "'--column=t.v=x'", rows: "NULL,1,road,1000; NULL,2,path,NULL; NULL,3,NULL,3",
		},
		"added again, beside an equal rename": {
			one: steps(renamed, alter("DROP kind"), alter("ADD kind ENUM('road', 'path')")), other: steps(renamed, "INSERT INTO t VALUES (3, 3, 'road')"),
			flag: "'--column=t.kind='", rows: "1,1000,NULL; 2,NULL,NULL; 3,3,NULL",
		},
		"an edit to the default of a column that both moved": {one: moved, other: reset, clash: "both sides dropped v"},
		"two drops":    {one: steps(alter("DROP v")), other: steps(alter("DROP kind")), clash: "must first be dropped on both"},
		"added again":  {one: steps(alter("DROP v"), alter("ADD v INT")), other: steps(alter("ADD KEY (v)")), clash: "in the place of v"},
		"a late check": {one: steps(alter("ADD CHECK (v > 5)")), other: steps(alter("DROP kind"), newRoad), clash: "row [3]: Check constraint"},
		"a late key":   {one: steps(alter("ADD UNIQUE (v)")), other: steps(alter("DROP kind"), "UPDATE t SET v = 1"), clash: "duplicate unique key"},
		"two that vary": {
			one: steps(alter("ADD a DOUBLE DEFAULT (RAND())")), other: steps(alter("ADD b DOUBLE DEFAULT (RAND())")), clash: "must first be added on both",
		},
	})
}

func TestFlagsNameARenamedTableAsTheBranchDoes(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(twoRoads, steps("CALL dolt_branch('edit')", "RENAME TABLE t TO ways", "UPDATE ways SET v = 1",
		"UPDATE `db/edit`.t SET v = 2", "CALL dolt_branch('try')"))...)
	conn.Must(t, "USE `db/try`", "CALL dolt_merge('edit', '--ours', '--theirs=ways')")
	assert.Equal(t, "2; 2", conn.Ask("SELECT v FROM ways"))
	conn.Must(t, "USE `db/edit`")
	assert.Contains(t, conn.Ask("CALL dolt_merge('main', '--ours', '--theirs=ways')"), "error 1146")
	conn.Must(t, "CALL dolt_merge('main', '--ours', '--theirs=t')")
	assert.Equal(t, "ways", conn.Ask("SHOW TABLES"))
	assert.Equal(t, "1; 1", conn.Ask("SELECT v FROM ways"))
}

func TestALaterMergeKnowsWhatFollowedARename(t *testing.T) {
	server := compattest.Ours(t)
	for _, how := range []string{"--no-ff", "--squash"} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(twoRoads, steps("CALL dolt_branch('again')", "RENAME TABLE t TO ways", "CALL dolt_branch('edit')",
			"UPDATE `db/edit`.ways SET v = 5 WHERE id = 2", "ALTER TABLE `db/again`.t DROP v", "ALTER TABLE `db/again`.t ADD v INT",
			"CALL dolt_merge('again', '"+how+"')"))...)
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), "dropped that column and added one of the same name", how)
	}
}
