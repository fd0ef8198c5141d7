package faultnet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// Only lower bounds are asserted, since a busy machine may make anything later.
func TestASmallMessageWaitsBehindBulkThatSharesACap(t *testing.T) {
	const rate, bulkSize = 50_000, 30_000
	for name, second := range map[string]func(*testing.T, link, faultnet.Conditions) link{
		"on one link": func(_ *testing.T, first link, _ faultnet.Conditions) link { return first },
		"on two links of one machine": func(t *testing.T, first link, c faultnet.Conditions) link {
			c.BytesPerSecond, c.Shared[0] = 0, faultnet.NewBottleneck(rate)
			other := newLink(t)
			first.SetOneWay(faultnet.Up, c)
			other.SetOneWay(faultnet.Up, c)
			return other
		},
	} {
		t.Run(name, func(t *testing.T) {
			conditions := faultnet.Conditions{BytesPerSecond: rate, Queue: time.Second, Delay: 50 * time.Millisecond}
			first := newLink(t)
			first.SetOneWay(faultnet.Up, conditions)
			small, smallEnd := second(t, first, conditions).connect(t)
			bulk, _ := first.connect(t)

			start := time.Now()
			send(t, bulk, string(make([]byte, bulkSize)))
			time.Sleep(200 * time.Millisecond) // by now the proxy has read the bulk
			send(t, small, "entry")
			receive(t, smallEnd, 5)
			require.Greater(t, time.Since(start), bulkSize*time.Second/rate+conditions.Delay)
		})
	}
}
