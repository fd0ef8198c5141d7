package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAWipedVoterOnALinkSlowerThanTheWritesHoldsNoneUpAndCatchesUpOnAFasterOne(t *testing.T) {
	// Its links carry the data that it lacks within some seconds, and only a part of what is written meanwhile.
	const bytesPerSecond, writeInterval = 50 << 10, 250 * time.Millisecond
	const fasterThanTheWrites = 2 << 20 // which need 0.8 MiB a second
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	a, wiped := r.atlas(leader), others[0]
	a.exec("CALL dolt_branch('busy')")
	require.NoError(t, wiped.Wipe())
	heal := r.spoil(wiped.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: bytesPerSecond}))
	_, err := a.addRows("busy", 0)
	require.NoError(t, err)
	require.NoError(t, wiped.Start())
	rounds := 1
	write := func() checker.Position {
		at, err := a.addRows("busy", rounds)
		require.NoError(t, err)
		rounds++
		time.Sleep(writeInterval)
		return at
	}
	for began := time.Now(); time.Since(began) < 15*time.Second; {
		write()
	}
	require.NotEqual(t, status.Ready, r.status(wiped).State, "its link cannot have carried the writes")

	heal()
	r.spoil(wiped.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: fasterThanTheWrites}))
	r.await("it to catch up while the writes go on", func(context.Context) error {
		at := write()
		s := r.status(wiped)
		return unless(s.State == status.Ready && checker.Position(s.Whole) >= at, "it is %s, and whole at %d of %d", s.State, s.Whole, at)
	})
	r.awaitRecovered(write(), wiped)
}

// blobs commits batches that are just too large for their entries.
type blobs struct {
	*atlas
	rows int
}

func (b *blobs) commit() checker.Position {
	values := make([]string, 400)
	for i := range values {
		data := make([]byte, 1000)
		_, _ = rand.Read(data) // it never fails
		values[i] = fmt.Sprintf("(%d, x'%x')", b.rows+i, data)
	}
	b.rows += len(values)
	return b.exec("INSERT INTO blobs VALUES " + strings.Join(values, ","))
}

func openWithDistantVoter(t *testing.T) (r *rig, far *localcluster.Node, b *blobs) {
	r = open(t, shape(config.Overrides{"min_history": "1h"}, voters(threeVoters...)))
	leader, others := r.roles()
	far, b = others[0], &blobs{atlas: r.atlas(leader)}
	r.spoil(far.Name, nil, bothWays(faultnet.Conditions{Delay: 100 * time.Millisecond}))
	b.exec("CREATE TABLE blobs (id INT PRIMARY KEY, v VARBINARY(1000))")
	return r, far, b
}

func TestADistantVoterKeepsUpWithCommitsThatAreShipped(t *testing.T) {
	r, far, b := openWithDistantVoter(t)
	for range 40 {
		b.commit()
		time.Sleep(200 * time.Millisecond)
	}
	var count int
	require.NoError(t, r.sql(far, "atlas").QueryRowContext(r.ctx, "SELECT COUNT(*) FROM blobs").Scan(&count))
	require.Equal(t, b.rows, count)
	require.NotContains(t, far.LogTail(200), "copied the state of another voter", "it fell behind, and skipped ahead")
}

func TestADistantVoterThatMissedManyShipmentsTakesThemAsOneCopy(t *testing.T) {
	r, far, b := openWithDistantVoter(t)
	require.NoError(t, far.Stop())
	var last checker.Position
	for range 80 {
		last = b.commit()
	}
	require.NoError(t, far.Start())
	r.awaitRecovered(last, far)
	require.Contains(t, far.LogTail(200), "copied the state of another voter")
	require.Zero(t, r.status(far).Oldest, "it has the log too")
}
