package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const farewellPoll = 2 * time.Millisecond

// SayFarewell leaves with another voter what lets this one restart while the third is down. Call it just before Run is
// ended, while the peer server still runs. The voter may take no part afterwards.
func (g *Group) SayFarewell() {
	ctx, cancel := context.WithTimeout(g.life, linkPatience)
	defer cancel()
	var witnesses []string
	g.tell(func() { witnesses = g.core.Leave() })
	mayReply := func(name string) bool { return !g.links.isDown(name) }
	for left := false; !left && slices.ContainsFunc(witnesses, mayReply) && parallel.Sleep(ctx, farewellPoll); {
		g.tell(func() { left = g.core.HasLeft() })
	}
}
