package transfer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestASessionIsStillWatchedAfterAFrameAtTheMomentOfACheck(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		source := x.session("source", urgentService)
		_, _, leave := source.begin(0)
		defer leave()
		// This is what the watchdog finds if it fires just as a frame has come.
		source.watchdog.Stop()
		source.checkSilence()
		time.Sleep(sessionPatience + time.Second)
		require.ErrorIs(t, context.Cause(source.life), errSilent)
	})
}

func TestARelayDoesNotRefuseAShipmentThatItPassesOn(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		require.NoError(t, x.store.Keep(t.Context(), reflog.Selection{Partial: true}))
		notice := bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}}
		x.depot.mu.Lock()
		defer x.fetchShipment(notice, "").Release()
		x.depot.mu.Unlock()
		source := x.session("other", bulkService)
		require.NoError(t, source.takeNotice(t.Context(), encoded(t, notice)))
		require.Empty(t, source.outbox)
	})
}

func TestADownloadEndsOnlyTheDetourOfTheSourceThatItLeaves(t *testing.T) {
	for referrer, goesOn := range map[string]bool{"source": false, "next": true} {
		onARelay(t, func(t *testing.T, x *Exchange) {
			shipment := x.Receive(bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}}, "")
			defer shipment.Release()
			synctest.Wait()
			to := encoded(t, referral{Sources: []string{"sibling"}, Patience: time.Second})
			body := append(appendNumbers(nil, fuzzedShipment), to...)
			require.NoError(t, x.session(referrer, bulkService).takeReferral(t.Context(), body))

			x.SetSources([]string{"next"})
			synctest.Wait()
			require.Equal(t, goesOn, !parallel.IsClosed(shipment.detour.done), referrer)
		})
	}
}

func TestASessionThatHasEndedGivesNoEndOfAnAnswerWithoutItsChunks(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		source := x.session("other", bulkService)
		ended, end := context.WithCancel(t.Context())
		end()
		for range 200 { // a select chooses at random between the caller and the end
			id, c, leave := source.begin(0)
			conn := channelCarrier{in: make(chan frame, 2)}
			conn.in <- frame{kindChunks, appendNumbers(nil, id)}
			conn.in <- frame{kindDone, appendNumbers(nil, id)}
			close(conn.in)
			require.Error(t, source.read(ended, conn))
			if len(c.frames) > 0 {
				require.Equal(t, kindChunks, (<-c.frames).kind)
			}
			leave()
		}
	})
}
