package primary

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheBrakeOfAnyVoterEngagesForARelayThatCannotKeepUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		relay, err := leader.join("relay", 1, "")
		require.NoError(t, err)
		relay.Status.Role = status.Relay
		writer, writes := others[0], 0
		// The relay reports after each write. Four braked ones take so long that it would count as silent, which lets the brake go.
		r.await("the brake has engaged", func() bool {
			writer.create(fmt.Sprint("b", writes), chunktest.Shape{Depth: 1, Fanout: 4, LeafSize: 32 << 10})
			if writes++; writes%4 == 0 { // of which the relay takes one
				relay.Stored++
			}
			relay.tell(leader)
			return writer.writer.brake.Pause(time.Now(), 0, 1, writer.routing.taken()) > 0
		})
	})
}
