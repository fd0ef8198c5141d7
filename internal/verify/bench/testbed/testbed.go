// Package testbed provides the clusters that a benchmark runs on: one of local processes, one that runs already, and
// other databases'.
package testbed

import (
	"context"
	"fmt"
	"math"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Bed is a cluster whose primaries are running.
type Bed interface {
	// Target says where the nodes are now.
	Target(ctx context.Context) (drive.Target, error)
	// Populate starts the other nodes, with the data that the primaries have.
	Populate(ctx context.Context) error
	// Processes lists the nodes that run on this machine.
	Processes() []Process
	// Traffic has the bytes that each node says it has received.
	Traffic(ctx context.Context) (Traffic, error)
	Close()
}

// Traffic has the bytes of each flow.
type Traffic map[Flow]int64

// Flow is one direction of a link. From is empty where only the receiver has counted.
type Flow struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Process is a running node.
type Process struct {
	Name string
	Role status.Role
	PID  int
}

// Layout is the shape of a cluster to start.
type Layout struct {
	Primaries, Relays, Replicas int
	// TwoUpstreams is the share of the replicas that list a second relay.
	TwoUpstreams float64
	// Cascade puts the relays in a row, and all replicas under the last.
	Cascade bool
	// Links separate the regions. The primaries are in one, and each relay, with its replicas, in another.
	// In a cascade, each replica has its own.
	Links
	// ReaderCPUs, unless 0, limits the cores of each node that answers queries.
	ReaderCPUs int
	Settings   config.Overrides
}

// followers lists the relays and then the replicas, each after its upstreams.
func (l Layout) followers() []config.Member {
	followers := config.Standard(l.Primaries, l.Relays, l.Replicas).Nodes[l.Primaries:]
	for i := range followers {
		m := &followers[i]
		m.Settings = l.Settings
		if above := min(i, l.Relays) - 1; l.Cascade && above >= 0 {
			m.Upstreams = []string{followers[above].Name}
		}
		if m.Role != status.Replica {
			continue
		}
		if l.ReaderCPUs > 0 {
			m.Settings = m.Settings.Over(config.Overrides{"cpus": config.Value(fmt.Sprint(l.ReaderCPUs))})
		}
		// Multiples of the golden ratio spread evenly over [0, 1), and in step with no relay.
		_, place := math.Modf(float64(i) * math.Phi)
		if l.Relays > 0 && place >= l.TwoUpstreams {
			m.Upstreams = m.Upstreams[:1]
		}
	}
	return followers
}

// Distance is the number of links between regions that the farthest replica is from the primaries.
func (l Layout) Distance() int {
	if l.Cascade {
		return l.Relays + 1
	}
	return min(l.Relays, 2)
}
