package faults

import (
	"database/sql"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// A voter runs a write before it has heard that its view is the latest. Here it never is.
func TestAWriteOnALaggingVoterSeesWhatWasConfirmedBeforeIt(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	r.writeBehind(leader, others)
}

// Between distant voters such a write is even proposed before that.
func TestAWriteOnADistantVoterSeesWhatWasConfirmedBeforeIt(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	r.writeBehind(r.moveVotersApart())
}

// moveVotersApart returns once the voters have been far from each other for a whole term, and have noticed.
func (r *rig) moveVotersApart() (leader *localcluster.Node, others []*localcluster.Node) {
	for _, from := range threeVoters {
		for _, to := range threeVoters {
			if from != to {
				r.link(from, to).SetNormal(faultnet.Up, faultnet.Conditions{Delay: 10 * time.Millisecond})
			}
		}
	}
	leader, others = r.roles()
	output, err := r.relaychain("voter", "lead", others[0].Name, "--node", leader.HTTP)
	require.NoError(r.t, err, output)
	for _, name := range slices.Repeat(threeVoters, 5) {
		require.NoError(r.t, r.sql(r.Node(name), "").QueryRowContext(r.ctx, "SELECT relaychain_position()").Scan(new(uint64)))
	}
	return r.roles()
}

// A leader that was paused still takes itself for one, and runs writes on what it has.
func TestADeposedLeaderOfDistantVotersCommitsAndShowsNothingOfItsOldState(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.moveVotersApart()
	a := r.atlas(others[0])
	a.exec("CALL dolt_branch('source')")
	a.exec("INSERT INTO `atlas/source`.places VALUES (0, 'old')")
	noteHead := func(id int) string {
		return fmt.Sprintf("INSERT INTO places VALUES (%d, HASHOF('source'))", id)
	}
	const look = "SELECT name FROM `atlas/source`.places"
	sessions := [][]string{
		{noteHead(1)}, {"BEGIN", noteHead(2), noteHead(3), "COMMIT"}, {"BEGIN", noteHead(4), "CALL dolt_commit('-m', 'named')"},
		{"BEGIN", noteHead(5), look}, {"BEGIN", noteHead(6), "BEGIN"}, {"CALL dolt_branch('copy', 'source')"},
	}
	conns := make([]*sql.Conn, len(sessions))
	for i := range conns {
		var err error
		conns[i], err = r.sql(leader, "atlas").Conn(r.ctx)
		require.NoError(t, err)
		defer conns[i].Close()
		require.NoError(t, conns[i].QueryRowContext(r.ctx, look).Scan(new(string)))
	}

	require.NoError(t, leader.Pause())
	heal := r.spoil(leader.Name, []string{others[0].Name, others[1].Name}, silence)
	a.exec("UPDATE `atlas/source`.places SET name = 'new'")
	var clients sync.WaitGroup
	for i, statements := range sessions {
		clients.Go(func() {
			var err error
			shown := "new"
			for _, statement := range statements {
				if err == nil && statement == look {
					err = conns[i].QueryRowContext(r.ctx, statement).Scan(&shown)
				} else if err == nil {
					_, err = conns[i].ExecContext(r.ctx, statement)
				}
			}
			t.Log(statements, err)
			assert.Equal(t, "new", shown)
			if err != nil {
				assert.EqualValues(t, 1297, errorCode(err), "%s: %v", statements, err)
			}
		})
	}
	require.NoError(t, leader.Resume())
	time.Sleep(300 * time.Millisecond)
	heal()
	clients.Wait()
	var stale int
	require.NoError(t, a.primary.QueryRowContext(r.ctx, "SELECT (SELECT COUNT(*) FROM places WHERE name <> HASHOF('source')) + "+
		"(SELECT COUNT(*) FROM dolt_branches WHERE name = 'copy' AND hash <> HASHOF('source'))").Scan(&stale))
	require.Zero(t, stale)
}

func (r *rig) writeBehind(leader *localcluster.Node, others []*localcluster.Node) {
	t := r.t
	a, late := r.atlas(leader), r.sql(others[0], "atlas")
	a.exec("CALL dolt_branch('source')")
	r.link(leader.Name, others[0].Name).SetOneWay(faultnet.Up, faultnet.Conditions{Delay: 150 * time.Millisecond})
	const duplicate = 1062
	for _, c := range []struct {
		before, then string
		affected     int64
		code         uint16
	}{
		{"INSERT INTO places VALUES (1, 'a')", "UPDATE places SET name = CONCAT(name, 'b') WHERE id = 1", 1, 0},
		{"INSERT INTO places VALUES (2, 'a')", "INSERT INTO places VALUES (2, 'b')", 0, duplicate},
		{"DELETE FROM places WHERE id = 2", "INSERT INTO places VALUES (2, 'c')", 1, 0},
		{"INSERT INTO places VALUES (3, 'a')", "DELETE FROM places WHERE id > 1", 2, 0},
		{
			"INSERT INTO `atlas/source`.places VALUES (4, 'd')",
			"INSERT INTO places SELECT * FROM `atlas/source`.places", 1, 0,
		},
		{"CALL dolt_branch('new')", "CALL dolt_branch('-D', 'new')", 0, 0},
		{"INSERT INTO places VALUES (5, 'e')", "CALL dolt_branch('copy', 'main')", 0, 0},
	} {
		require.NoError(t, late.QueryRowContext(r.ctx, "SELECT COUNT(*) FROM places").Scan(new(int))) // it catches up
		a.exec(c.before)
		result, err := late.ExecContext(r.ctx, c.then)
		if c.code != 0 {
			require.Equal(t, c.code, errorCode(err), c.then)
			continue
		}
		require.NoError(t, err, c.then)
		affected, _ := result.RowsAffected()
		require.Equal(t, c.affected, affected, c.then)
	}
	var names string
	require.NoError(t, a.primary.QueryRowContext(r.ctx, "SELECT GROUP_CONCAT(name ORDER BY id) FROM "+
		"`atlas/copy`.places").Scan(&names))
	require.Equal(t, "ab,d,e", names)
}
