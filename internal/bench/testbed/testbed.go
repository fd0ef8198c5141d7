// Package testbed provides the clusters that a benchmark runs on: one of local processes, one that runs already, and Dolt's.
package testbed

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/bench/drive"
	"github.com/relaychain/relaychain/internal/config"
	"github.com/relaychain/relaychain/internal/status"
)

// Bed is a cluster whose primaries are running.
type Bed interface {
	// Target says where the nodes are now.
	Target(ctx context.Context) (drive.Target, error)
	// Populate starts the other nodes, with the data that the primaries have.
	Populate(ctx context.Context) error
	// Processes lists the nodes that run on this machine.
	Processes() []Process
	// Received counts the bytes that have crossed the last hop to the last replica.
	Received(ctx context.Context) (int64, error)
	Close()
}

// Process is a running node.
type Process struct {
	Role status.Role
	PID  int
}

// Layout is the shape of a cluster to start.
type Layout struct {
	Primaries, Relays, Replicas int
	// TwoUpstreams is the share of the replicas that list a second relay.
	TwoUpstreams float64
	// RoundTrip separates the regions. The primaries are in one, and each relay, with its replicas, in another.
	RoundTrip time.Duration
	// ReaderCPUs, unless 0, limits the cores of each node that answers queries.
	ReaderCPUs int
	Settings   config.Overrides
}
