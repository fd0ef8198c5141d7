package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// sendToAll has an upstream divide its rate among replicas, and reports whether it formed a chain before they were
// done.
func sendToAll(replicas int, size, bytesPerSecond int64) bool {
	var c chain
	for range replicas {
		c.add(&sibling{}, headway{})
	}
	for now := time.Duration(0); c.update(now, extent{size: size, ended: true}) && !c.formed; {
		now += referInterval
		sent := min(size, int64(now.Seconds()*float64(bytesPerSecond))/int64(replicas))
		for _, m := range c.members {
			m.headway = headway{offset: sent, moved: sent, complete: sent == size}
		}
	}
	return c.formed
}

func TestAChainFormsOnlyWhereItPays(t *testing.T) {
	const megabit = 125_000
	assert.True(t, sendToAll(40, 1<<20, 100*megabit))
	assert.True(t, sendToAll(2, 100<<20, 1000*megabit))
	assert.True(t, sendToAll(40, 100<<20, 10_000*megabit))
	assert.False(t, sendToAll(40, 1<<20, 1000*megabit), "the hops would take longer")
	assert.False(t, sendToAll(4, 300<<20, 10_000*megabit), "the upstream outruns a chain")
	assert.False(t, sendToAll(1, 300<<20, 100*megabit))
}

func TestAnUpstreamStopsWatchingReplicasThatTakeNothing(t *testing.T) {
	assert.False(t, sendToAll(3, 1<<20, 0))
}
