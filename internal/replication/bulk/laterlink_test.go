package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestTheCreditGrowsAgainAfterAProxiedLinkHasBecomeLater(t *testing.T) {
	c, now := credit{size: leastCredit}, time.Unix(1e9, 0)
	send := func(took time.Duration) {
		c.spend(now, min(c.left(), 1<<20))
		now = now.Add(took)
		c.acknowledge(now, c.sent, time.Millisecond, time.Millisecond)
	}
	send(time.Millisecond)
	for range 200 {
		send(300 * time.Millisecond)
	}
	knownbug.Open(t, "later-link-crawls", func(t require.TestingT) { require.Greater(t, c.size, leastCredit) })
}
