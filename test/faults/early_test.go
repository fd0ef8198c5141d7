package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// A voter runs a write before it has heard that its view is the latest. Here it never is.
func TestAWriteOnALaggingVoterSeesWhatWasConfirmedBeforeIt(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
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
