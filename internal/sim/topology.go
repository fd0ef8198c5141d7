package sim

import (
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/status"
)

// buildTopology gives every node a way to the primary, and then adds links at random: diamonds, cycles and self-loops.
func (w *world) buildTopology() {
	var voters, relays []string
	for _, v := range w.primary.voters {
		voters = append(voters, v.name)
	}
	for i := range w.Relays + w.Replicas {
		role, upstreams := status.Replica, slices.Clone(voters)
		if len(relays) > 0 && (i >= w.Relays || w.chance(0.7)) {
			upstreams = []string{pick(w, relays)}
		}
		if i < w.Relays {
			role = status.Relay
		}
		n := newNode(w, fmt.Sprintf("%s%d", role, i), role, upstreams)
		if w.nodes = append(w.nodes, n); role == status.Relay {
			relays, w.feeders[n.name] = append(relays, n.name), n
		}
	}
	for _, n := range w.nodes {
		for len(relays) > 0 && w.chance(0.4) {
			if extra := pick(w, relays); !slices.Contains(n.upstreams, extra) {
				n.upstreams = slices.Insert(n.upstreams, w.random.IntN(len(n.upstreams)+1), extra)
			}
		}
		for _, address := range n.upstreams {
			n.wires = append(n.wires, &wire{w: w, follower: n, address: address, latency: w.upTo(maxLatency)})
		}
		// Some start late, into a cluster that has already pruned.
		if w.chance(0.8) {
			w.after(w.upTo(maxLatency), n.start)
		} else {
			w.after(w.upTo(w.Duration), n.start)
		}
	}
}
