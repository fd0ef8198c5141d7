package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	dropB        = "ALTER TABLE t DROP b"
	newRowOfB    = "INSERT INTO t (id, a, b) VALUES (3, 50, 60)"
	flagFromBToC = "'--column=t.b=c'"
)

var (
	bCopiedThereAndBack = slices.Concat(bMovedToC, steps("ALTER TABLE t ADD b INT", "UPDATE t SET b = c", "ALTER TABLE t DROP c"))
	pairingKeys         = []string{"PRIMARY KEY", "NOT NULL UNIQUE"}
)

func pairsWith(key string) []string {
	return steps("CREATE TABLE t (id INT "+key+", a INT, b INT)", pairs[1])
}

func TestANewRowKeepsAValueThatWasCopiedIntoAnOlderColumn(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range pairingKeys {
		for _, declaration := range []string{"INT", "BIGINT NOT NULL DEFAULT 7"} {
			for _, value := range []string{"b", "b * 100"} {
				batches := steps("UPDATE t SET c = "+value+" WHERE id = 1", "UPDATE t SET c = "+value+" WHERE id = 2")
				for before := range len(batches) + 1 {
					base := slices.Concat(pairsWith(key), steps("ALTER TABLE t ADD c "+declaration), batches[:before])
					work := slices.Concat(batches[before:], steps(dropB))
					for _, write := range []string{newRowOfB, "UPDATE t SET b = NULL WHERE id = 2"} {
						forked{one: work, other: steps(write), clash: flagFromBToC}.check(t, server, base...)
					}
					conn := migratedAndEdited(t, server, base, work, newRowOfB)
					assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--ours')"), flagFromBToC)
					flags := flagFromBToC
					if declaration != "INT" {
						assert.Contains(t, conn.Ask("CALL dolt_merge('edit', "+flags+")"), "'--column=t.c='")
						flags += ", '--column=t.c='"
					}
					conn.Must(t, "CALL dolt_merge('edit', "+flags+")")
					assert.Equal(t, "3,50,60", conn.Ask("SELECT * FROM t WHERE id = 3"), base)
				}
			}
		}
	}
}

func TestNoValueIsLostToABackfillOfAnOlderColumnInAnyHistory(t *testing.T) {
	server, staged := compattest.Ours(t), slices.Concat(pairs, bMovedToC[:1])
	refused := forked{one: bMovedToC[1:], other: steps(newRowOfB), clash: flagFromBToC}
	refused.checkByEachRoute(t, server, staged...)
	refused.check(t, server, append(slices.Clone(staged), "UPDATE t SET c = 1")...)
	refused.check(t, server, pairs[0], pairs[1], "ALTER TABLE t ADD c INT DEFAULT (RAND() * 9)")
	refused.check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b TEXT, c LONGTEXT)", "INSERT INTO t VALUES (1, 1, REPEAT('x', 9000), 'old')")
	for _, work := range [][]string{
		slices.Concat(bMovedToC[1:], steps("ALTER TABLE t MODIFY id BIGINT")),
		slices.Concat(bMovedToC[1:], steps("ALTER TABLE t ADD more INT")),
	} {
		forked{one: work, other: steps(newRowOfB), clash: flagFromBToC}.check(t, server, staged...)
	}
	forked{one: slices.Concat(steps("INSERT INTO t (id, b) VALUES (1, 2)"), bMovedToC[1:]), other: steps(newRowOfB), clash: flagFromBToC}.
		check(t, server, pairs[0], bMovedToC[0])
	// A copy of only NULLs makes no commit.
	refused.check(t, server, pairs[0], "INSERT INTO t (id) VALUES (1)", bMovedToC[0])
	// A revert goes backwards: it moves b back into c, and drops b.
	conn := server.Fresh(t)
	conn.Must(t, slices.Concat(steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, c INT)", pairs[1], "ALTER TABLE t ADD b INT",
		"UPDATE t SET b = c, c = NULL", newRowOfB))...)
	assert.Contains(t, conn.Ask("CALL dolt_revert('HEAD~3..HEAD~')"), flagFromBToC)
}

// A merge takes rows through the steps of the schema only, so it does not run the UPDATE that filled c.
func TestARowWithNoWrittenValueInADroppedColumnMergesAsItWasWritten(t *testing.T) {
	server := compattest.Ours(t)
	forked{one: bMovedToC[1:], other: steps("INSERT INTO t (id) VALUES (3)"), rows: "1,10,20; 2,30,40; 3,NULL,5"}.
		check(t, server, pairs[0], pairs[1], "ALTER TABLE t ADD c INT DEFAULT 5")
	for write, rows := range map[string]string{"INSERT INTO t (id, a) VALUES (2, 20)": "1,10,11; 2,20,NULL", "UPDATE t SET a = 20": "1,20,11"} {
		forked{one: bMovedToC[1:], other: steps(write), rows: rows}.
			check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT AS (a + 1) VIRTUAL, c INT)", "INSERT INTO t (id, a) VALUES (1, 10)")
	}
}

func TestNewRowsMergeWithoutAColumnThatIsStatedToBeGone(t *testing.T) {
	server := compattest.Ours(t)
	base := slices.Concat(pairs, steps(bMovedToC[0], "INSERT INTO t VALUES (4, 4, 5, 6)"))
	forked{
		one:   steps("UPDATE t SET a = a + 1", "UPDATE t SET c = 9 WHERE id = 1", dropB),
		other: steps(newRowOfB, "INSERT INTO t (id, b) VALUES (5, 5)"),
		flag:  bIsGone, rows: "1,11,9; 2,31,NULL; 3,50,NULL; 4,5,6; 5,NULL,NULL",
	}.checkByEachRoute(t, server, slices.Concat(base, steps("UPDATE t SET b = 0 WHERE id = 4"))...)
	forked{
		one:   bMovedToC[1:],
		other: steps("INSERT INTO t VALUES (3, 50, 60, 60), (5, 5, NULL, 7), (6, 6, NULL, NULL)", "UPDATE t SET a = 11 WHERE id = 1"),
		flag:  bIsGone, rows: "1,11,20; 2,30,40; 3,50,60; 4,4,5; 5,5,7; 6,6,NULL",
	}.check(t, server, base...)
}

func TestADroppedFormulaStopsNoMerge(t *testing.T) {
	for _, kind := range []string{"STORED", "VIRTUAL"} {
		forked{one: steps(dropB), other: steps("INSERT INTO t (id, a) VALUES (3, 3)", "UPDATE t SET a = 5 WHERE id = 1", "DELETE FROM t WHERE id = 2"),
			rows: "1,5; 3,3"}.check(t, compattest.Ours(t),
			"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT AS (a + 1) "+kind+")", "INSERT INTO t (id, a) VALUES (1, 1), (2, 2)")
	}
}

func TestADropMergesThoughNoRowCouldHaveAllTheDefaults(t *testing.T) {
	server := compattest.Ours(t)
	for _, c := range []struct{ declarations, rows string }{
		{"a INT, c INT AS (a + 1) STORED NOT NULL", "1,10,11; 3,50,51"},
		{"a INT, c INT NOT NULL DEFAULT (a + 1)", "1,10,11; 3,50,51"},
	} {
		base := steps("CREATE TABLE t (id INT PRIMARY KEY, b INT, "+c.declarations+")", "INSERT INTO t (id, a, b) VALUES (1, 10, 20)")
		forked{one: steps(dropB), other: steps(newRowOfB), flag: bIsGone, rows: c.rows}.check(t, server, base...)
		forked{one: steps(dropB), other: steps(newRowOfB, dropB), rows: c.rows}.check(t, server, base...)
		forked{one: steps("UPDATE t SET a = b", dropB), other: steps(newRowOfB), clash: "'--column=t.b=a'"}.check(t, server, base...)
	}
	forked{one: steps(dropB), other: steps("INSERT INTO t VALUES (3, NULL, 60, 4)"), flag: bIsGone, rows: "3,NULL,4"}.
		check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT NOT NULL DEFAULT (a + 1))")
}

func TestAnEditToNullSurvivesABackfillOnBothSides(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range pairingKeys {
		base, edited := slices.Concat(pairsWith(key), bMovedToC[:1]), slices.Concat(steps("UPDATE t SET b = NULL WHERE id = 1"), bMovedToC[1:])
		forked{one: bMovedToC[1:], other: edited, clash: flagFromBToC}.check(t, server, base...)
		forked{one: bMovedToC[1:], other: append(bMovedToC[1:3:3], "UPDATE t SET c = NULL WHERE id = 1"), clash: flagFromBToC}.check(t, server, base...)
		forked{one: steps(dropB), other: steps("UPDATE t SET c = b WHERE id = 1", dropB), rows: "1,10,20; 2,30,NULL"}.check(t, server, base...)
		conn := migratedAndEdited(t, server, base, bMovedToC[1:], edited...)
		conn.Must(t, "CALL dolt_merge('edit', "+flagFromBToC+")")
		assert.Equal(t, "1,10,NULL; 2,30,40", conn.Ask("SELECT * FROM t ORDER BY id"))
	}
}

func TestAnEditToNullSurvivesACopyThereAndBackOnBothSides(t *testing.T) {
	server, edited := compattest.Ours(t), slices.Concat(steps("UPDATE t SET b = NULL WHERE id = 1"), bCopiedThereAndBack)
	for _, key := range pairingKeys {
		for _, more := range [][]string{nil, steps("CREATE INDEX k ON t (a)")} {
			work := slices.Concat(bCopiedThereAndBack, more)
			forked{one: work, other: edited, clash: "'--column=t.b=b'"}.check(t, server, pairsWith(key)...)
			conn := migratedAndEdited(t, server, pairsWith(key), work, edited...)
			conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=b')")
			assert.Equal(t, "1,10,NULL; 2,30,40", conn.Ask("SELECT * FROM t ORDER BY id"))
		}
		forked{one: bCopiedThereAndBack, other: append(slices.Clone(bCopiedThereAndBack), newPair), rows: "1,10,20; 2,30,40; 3,50,60"}.
			check(t, server, pairsWith(key)...)
	}
}

func TestAnEditToNullClashesWithADeleteAcrossAMove(t *testing.T) {
	server := compattest.Ours(t)
	const cleared, deleted = "UPDATE t SET b = NULL WHERE id = 1", "DELETE FROM t WHERE id = 1"
	for _, key := range pairingKeys {
		for _, c := range []struct {
			before, move []string
			flag         string
		}{
			{nil, bMovedToC, flagFromBToC},
			{bMovedToC[:1], bMovedToC[1:], flagFromBToC},
			{nil, bCopiedThereAndBack, "'--column=t.b=b'"},
		} {
			base, edited := slices.Concat(pairsWith(key), c.before), slices.Concat(steps(cleared), c.move)
			for _, other := range [][]string{steps(deleted), slices.Concat(steps(deleted), c.move)} {
				forked{one: edited, other: other, clash: c.flag}.check(t, server, base...)
				conn := migratedAndEdited(t, server, base, edited, other...)
				assert.Contains(t, conn.Ask("CALL dolt_merge('edit', "+c.flag+")"), "one side deleted it and the other changed it")
				conn = migratedAndEdited(t, server, base, c.move, other...)
				conn.Must(t, "CALL dolt_merge('edit', "+c.flag+")")
				assert.Equal(t, "2,30,40", conn.Ask("SELECT * FROM t"))
			}
		}
	}
}

func TestADeleteAcrossAnUnrelatedColumnMergesOnceThatIsStated(t *testing.T) {
	for _, added := range []string{"c", "b"} {
		forked{
			one: steps(dropB, "ALTER TABLE t ADD "+added+" INT"), other: steps("DELETE FROM t WHERE id = 1"),
			flag: "'--column=t.b='", rows: "2,30,NULL",
		}.check(t, compattest.Ours(t), pairs...)
	}
}
