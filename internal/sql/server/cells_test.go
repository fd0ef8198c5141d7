package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// cellRow is a row of the table p: its unique code, low and high under a check, its parent in t, and the year of its update.
// The zero value is no row.
type cellRow [5]int

const yearCell = 4

// mergedByCell takes the base's version of a row, the winner's and the loser's.
func mergedByCell(base, winner, loser cellRow) cellRow {
	switch {
	case winner == base:
		return loser
	case base == cellRow{} || winner == cellRow{} || loser == cellRow{}:
		return winner
	}
	for i := range winner {
		if winner[i] == base[i] || i == yearCell && loser[i] > winner[i] {
			winner[i] = loser[i]
		}
	}
	return winner
}

// editCells makes what random edits the constraints allow, and returns the rows by their keys.
func (c testClient) editCells(random *rand.Rand, database string, edits int) (rows [5]cellRow, parents string) {
	for range edits {
		id, value, year := random.IntN(len(rows)), 1+random.IntN(6), 2021+random.IntN(4)
		column := []string{"code", "low", "high", "parent"}[random.IntN(4)]
		c.ask(strings.ReplaceAll([]string{
			fmt.Sprintf("DELETE FROM @p WHERE id = %d", id), fmt.Sprintf("DELETE FROM @t WHERE id = %d", value),
			fmt.Sprintf("INSERT INTO @p VALUES (%d, %d, 2, 5, 1, '%d-01-01')", id, value, year),
			fmt.Sprintf("UPDATE @p SET %s = %d, at = '%d-01-01' WHERE id = %d", column, value, year, id),
		}[min(random.IntN(14), 3)], "@", "`"+database+"`."))
	}
	for id := range rows {
		r := &rows[id]
		if row := c.ask(fmt.Sprintf("SELECT code, low, high, parent, YEAR(at) FROM `%s`.p WHERE id = %d", database, id)); row != "" {
			_, err := fmt.Sscanf(row, "%d,%d,%d,%d,%d", &r[0], &r[1], &r[2], &r[3], &r[4])
			require.NoError(c.t, err)
		}
	}
	return rows, c.ask("SELECT id FROM `" + database + "`.t")
}

func TestAMergeWithAWinnerGoesByCellAndThePreviewForeseesItsRefusal(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("INSERT INTO t VALUES (3, 0), (4, 0), (5, 0), (6, 0)",
		"CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE, low INT, high INT, parent INT, at DATETIME ON UPDATE CURRENT_TIMESTAMP, "+
			"CHECK (low <= high), FOREIGN KEY (parent) REFERENCES t (id))",
		"INSERT INTO p VALUES (0, 1, 2, 5, 1, '2020-01-01'), (1, 2, 2, 5, 1, '2020-01-01'), (2, 3, 1, 6, 2, '2020-01-01')")
	base, _ := c.editCells(nil, "db", 0)
	refusals := map[bool]int{}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		c.must("CALL dolt_branch('-f', 'x')", "CALL dolt_branch('-f', 'y')")
		ours, ourParents := c.editCells(random, "db/x", 12)
		theirs, theirParents := c.editCells(random, "db/y", 12)
		for flag, sides := range map[string][2][5]cellRow{"--ours": {ours, theirs}, "--theirs": {theirs, ours}} {
			var want [5]cellRow
			breaks, codes := false, map[int]bool{}
			for id := range want {
				if want[id] = mergedByCell(base[id], sides[0][id], sides[1][id]); want[id] != (cellRow{}) {
					r, parent := want[id], fmt.Sprint(want[id][3])
					breaks = breaks || codes[r[0]] || r[1] > r[2] || !strings.Contains(ourParents, parent) || !strings.Contains(theirParents, parent)
					codes[r[0]] = true
				}
			}
			refusals[breaks]++
			foreseen := false
			for _, table := range []string{"p", "t"} {
				count := c.ask("SELECT COUNT(*) FROM dolt_preview_merge_conflicts('x', 'y', '" + table + "') " +
					"WHERE violation NOT LIKE 'with --%' OR violation LIKE 'with " + flag + ":%'")
				require.NotContains(t, count, "error")
				foreseen = foreseen || count != "0"
			}
			require.Equal(t, breaks, foreseen, "seed %d, %s", seed, flag)

			c.must("CALL dolt_branch('-f', 'merged', 'x')")
			answer := c.ask("CALL `db/merged`.dolt_merge('y', '" + flag + "')")
			require.Equal(t, breaks, strings.Contains(answer, "merge refused"), "seed %d, %s: %s", seed, flag, answer)
			if got, _ := c.editCells(nil, "db/merged", 0); !breaks {
				require.Equal(t, want, got, "seed %d, %s", seed, flag)
			}
		}
	}
	require.Greater(t, min(refusals[true], refusals[false]), 20)
}

func TestAPreviewLeavesOutOfItsTrialsOnlyWhatCanBreakNothing(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Node: newNode(t)}).withTable()
	for definition, violations := range map[string]string{
		"":                          "0",
		", KEY (low)":               "0",
		", UNIQUE (low, high)":      "1",
		", CHECK (low <= high)":     "1",
		", sum INT AS (low + high)": "0",
		", FOREIGN KEY (parent) REFERENCES t (id)": "1",
	} {
		c.must("DROP TABLE IF EXISTS p", "CREATE TABLE p (id INT PRIMARY KEY, low INT, high INT, parent INT"+definition+")",
			"INSERT INTO p (id, low, high) VALUES (1, 1, 9), (2, 0, 0), (3, 1, 1)", "CALL dolt_branch('-f', 'x')", "CALL dolt_branch('-f', 'y')",
			"UPDATE `db/x`.p SET low = 6 WHERE id = 1", "UPDATE `db/y`.p SET high = 4, parent = 2 WHERE id = 1", "DELETE FROM `db/x`.t WHERE id = 2",
			"UPDATE `db/x`.p SET low = 7, high = 7 WHERE id = 2", "UPDATE `db/y`.p SET low = 7, high = 7 WHERE id = 3")
		const conflicts = "SELECT COUNT(violation) > 0 FROM dolt_preview_merge_conflicts('x', 'y', 'p')"
		require.Equal(t, violations, c.ask(conflicts), definition)
		require.Equal(t, violations == "1", strings.Contains(c.ask("CALL `db/x`.dolt_merge('y')"), "merge refused"), definition)
	}
}
