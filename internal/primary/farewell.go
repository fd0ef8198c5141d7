package primary

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// SayFarewell leaves with another voter what lets this one restart while the third is down. Call it just before Run is
// ended, while the peer server still runs. The voter may take no part afterwards.
func (g *Group) SayFarewell() {
	ctx, cancel := context.WithTimeout(g.life, linkPatience)
	defer cancel()
	var witnesses []string
	g.seat.tell(func(core *consensus.Core) { witnesses = core.Leave() })
	mayReply := func(name string) bool { return !g.links.isDown(name) }
	g.seat.until(ctx, func(standing) (left bool) {
		g.seat.tell(func(core *consensus.Core) { left = core.HasLeft() })
		return left || !slices.ContainsFunc(witnesses, mayReply)
	})
}
