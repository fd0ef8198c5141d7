package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// crossed gives each team a branch. In each round all edit two rows of their own, and merge what the others had after
// the first. So no commit has the tables of the next round's joined base.
func crossed(t *testing.T, options Options, teams, rounds int) testClient {
	c := serve(t, options).withTable()
	c.must("DELETE FROM t")
	for team := range teams {
		c.must(fmt.Sprintf("CALL dolt_branch('team%d')", team))
	}
	for round := range rounds {
		var heads []string
		for team := range teams {
			c.must(fmt.Sprintf("REPLACE INTO `db/team%d`.t VALUES (%[1]d, %d)", team, round))
			heads = append(heads, c.ask(fmt.Sprintf("SELECT hashof('team%d')", team)))
			c.must(fmt.Sprintf("REPLACE INTO `db/team%d`.t VALUES (%d, %d)", team, teams+team, round))
		}
		for team := range teams {
			for _, head := range heads {
				c.must(fmt.Sprintf("CALL `db/team%d`.dolt_merge('%s')", team, head))
			}
		}
	}
	return c
}

func TestAMergeOfSeveralBasesNeedsNoCache(t *testing.T) {
	crossed(t, Options{Node: newNode(t), CacheBytes: 1}, 2, 4).expect("SELECT * FROM `db/team0`.t", "0,3; 1,3; 2,3; 3,2")
}

func TestBranchesMergeEachOtherCrosswiseForManyRounds(t *testing.T) {
	node := newNode(t)
	c := crossed(t, Options{Node: node}, 3, 40)
	c.expect("SELECT * FROM `db/team0`.t", "0,39; 1,39; 2,39; 3,39; 4,38; 5,38")
	afresh := serve(t, Options{Node: node}).connect("db") // which remembers no join
	afresh.must("UPDATE `db/team1`.t SET v = 40 WHERE id = 2")
	require.Empty(t, afresh.ask("SELECT * FROM dolt_preview_merge_conflicts_summary('team0', 'team1')"))
	afresh.must("CALL `db/team0`.dolt_merge('team1')")
	afresh.expect("SELECT * FROM `db/team0`.t", "0,39; 1,39; 2,40; 3,39; 4,39; 5,38")
}
