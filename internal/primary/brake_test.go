package primary

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheBrakeOfAnyVoterEngagesForARelayThatCannotKeepUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	relay, err := leader.join("relay", 1, "")
	require.NoError(t, err)
	relay.Status.Role = status.Relay
	writer := others[0]
	r.await("the brake has engaged", func() bool {
		for i := range 4 { // of which the relay takes one
			writer.create(fmt.Sprint("b", relay.Counter, "-", i), chunktest.Shape{Depth: 1, Fanout: 4, LeafSize: 32 << 10})
		}
		relay.Stored++
		relay.tell(leader)
		return writer.writer.brake.Pause(time.Now(), 0, 1, writer.routing.taken()) > 0
	})
}
