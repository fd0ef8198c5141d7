package sim

import (
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func (w *world) buildTopology() {
	random := w.randomPlacements()
	for _, placement := range slices.Concat(w.Nodes, random) {
		w.network.regions[placement.Name] = placement.Region
	}
	for _, placement := range w.Nodes {
		w.addNode(placement).start()
	}
	for _, placement := range random {
		// Some start late, into a cluster that has already pruned.
		latest := maxLatency
		if w.plan.chance(0.2) {
			latest = w.Duration
		}
		w.after(w.plan.upTo(latest), w.addNode(placement).start)
	}
}

// randomPlacements gives every node a way to the primary, and then adds links at random: diamonds, cycles and
// self-loops.
func (w *world) randomPlacements() (placements []Placement) {
	var relays []string
	for i := range w.Relays + w.Replicas {
		p := Placement{Role: status.Replica, Upstreams: w.voterAddresses(), Keeps: w.randomKeeps()}
		if len(relays) > 0 && (i >= w.Relays || w.plan.chance(0.7)) {
			p.Upstreams = []string{pick(w.plan, relays)}
		}
		if i < w.Relays {
			p.Role = status.Relay
		}
		p.Name = fmt.Sprint(p.Role, i)
		if p.Role == status.Relay {
			p.Region, relays = i, append(relays, p.Name)
		} else {
			p.Region = max(0, slices.Index(relays, p.Upstreams[0]))
		}
		placements = append(placements, p)
	}
	for i := range placements {
		for p := &placements[i]; len(relays) > 0 && w.plan.chance(0.4); {
			if extra := pick(w.plan, relays); !slices.Contains(p.Upstreams, extra) {
				p.Upstreams = slices.Insert(p.Upstreams, w.plan.IntN(len(p.Upstreams)+1), extra)
			}
		}
	}
	return placements
}

func (w *world) randomKeeps() reflog.Selection {
	return pick(w.plan, []reflog.Selection{{}, {}, {}, {}, only(), only("b0", "b1", "b2"), only("b2", "b3")})
}

// only selects some branches.
func only(names ...string) reflog.Selection {
	keeps := reflog.Selection{Partial: true}
	for _, name := range names {
		keeps.Patterns = append(keeps.Patterns, reflog.Pattern{Database: database, Name: name})
	}
	return keeps
}
