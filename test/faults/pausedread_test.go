package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReadThatWaitsAtAVoterOutlastsAPauseOfThatVoter(t *testing.T) {
	const moment, longerThanAReadWaits = 300 * time.Millisecond, 5500 * time.Millisecond
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	r.atlas(leader).exec("CALL dolt_branch('kept')")
	conn, err := r.sql(leader, "atlas").Conn(r.ctx)
	require.NoError(t, err)
	defer conn.Close()
	for _, n := range others {
		require.NoError(t, n.Pause())
	}
	var branches int
	answered := make(chan error, 1)
	go func() {
		answered <- conn.QueryRowContext(r.ctx, "SELECT COUNT(*) FROM dolt_branches WHERE name = 'kept'").Scan(&branches)
	}()
	time.Sleep(moment)
	require.NoError(t, leader.Pause())
	time.Sleep(longerThanAReadWaits)
	require.NoError(t, leader.Resume())
	time.Sleep(moment)
	for _, n := range others {
		require.NoError(t, n.Resume())
	}
	require.NoError(t, <-answered)
	require.Equal(t, 1, branches)
}
