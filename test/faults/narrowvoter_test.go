package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAWipedVoterCatchesUpOverALinkThatTheWritesFill(t *testing.T) {
	// Its links carry the data that it lacks within some seconds, and only a part of what is written meanwhile.
	const bytesPerSecond, writeInterval = 50 << 10, 250 * time.Millisecond
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	a, wiped := r.atlas(leader), others[0]
	a.exec("CALL dolt_branch('busy')")
	require.NoError(t, wiped.Wipe())
	heal := r.spoil(wiped.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: bytesPerSecond}))
	_, err := a.addRows("busy", 0)
	require.NoError(t, err)
	stop := r.meanwhile(func(ctx context.Context) {
		for round := 1; parallel.Sleep(ctx, writeInterval); round++ {
			_, _ = a.addRows("busy", round)
		}
	})
	require.NoError(t, wiped.Start())
	time.Sleep(15 * time.Second)
	state := r.status(wiped).State
	stop()
	knownbug.Open(t, "q28-voter-never-catches-up", func(t require.TestingT) { require.Equal(t, status.Ready, state) })

	heal()
	r.awaitRecovered(a.exec("CALL dolt_branch('eased')"), wiped)
}
