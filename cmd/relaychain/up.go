package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

type upCmd struct {
	Dir       string           `type:"local" required:"" placeholder:"DIR" help:"Where the cluster keeps its files."`
	Primaries uint             `default:"3" help:"Voters in the primary group."`
	Relays    uint             `default:"2" help:"Relays. Half of them feed from other relays."`
	Replicas  uint             `default:"4" help:"Read replicas."`
	Topology  string           `type:"local" placeholder:"FILE" help:"Take the nodes and links from a file instead."`
	Set       config.Overrides `placeholder:"KEY=VALUE" mapsep:"none" help:"A setting for every node. May be repeated."`
	output
}

func (*upCmd) Help() string {
	return `Each node is a process on loopback, where root needs no password. Once all are ready, DIR/cluster.json lists
them. A node that dies is not restarted, so you can try failures. Interrupt to stop the cluster, and run again on the
same directory to resume it.

Example:

  relaychain up --dir cluster --relays 6 --replicas 40 --set max_staleness=10s`
}

func (c *upCmd) topology() (t config.Topology, err error) {
	if max(c.Primaries, c.Relays, c.Replicas) > config.MaxNodes || c.Primaries == 0 {
		return t, fmt.Errorf("a cluster has at least one primary, and at most %d nodes", config.MaxNodes)
	}
	t = config.Standard(int(c.Primaries), int(c.Relays), int(c.Replicas))
	if c.Topology != "" {
		if t, err = config.ReadTopology(c.Topology); err != nil {
			return t, err
		}
	}
	if err := new(config.DefaultSettings()).Apply(c.Set); err != nil {
		return t, fmt.Errorf("--set %w", err)
	}
	if provision.Dir(c.Dir).Exists() {
		fmt.Fprintf(os.Stderr, "Resuming the cluster in %s, with the nodes that it has.\n", c.Dir)
		return config.Topology{Settings: c.Set}, nil
	}
	t.Settings = c.Set.Over(t.Settings)
	return t, nil
}

func (c *upCmd) Run(ctx context.Context) error {
	topology, err := c.topology()
	if err != nil {
		return err
	}
	began := time.Now()
	cluster, err := localcluster.Open(ctx, localcluster.Options{Dir: c.Dir, Topology: topology, OnExit: reportExit})
	if err != nil {
		return err
	}
	defer cluster.Close()

	bar := newBar(int64(len(cluster.Nodes())), "starting nodes")
	slow := time.AfterFunc(time.Minute, func() {
		fmt.Fprintf(os.Stderr,
			"\nSome nodes are not ready yet. To see why: relaychain status --node %s\n", cluster.Nodes()[0].HTTP)
	})
	var idle sync.Map
	err = cluster.StartWatched(ctx, func(n *localcluster.Node, shutOut bool) {
		if shutOut {
			idle.Store(n.Name, true)
			fmt.Fprintf(os.Stderr, "\n%s\n", whyShutOut(n))
		}
		_ = bar.Add(1)
	})
	slow.Stop()
	_ = bar.Finish()
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	cluster.Settle(ctx)
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	manifest := cluster.Manifest()
	serving := localcluster.Manifest{Nodes: slices.DeleteFunc(slices.Clone(manifest.Nodes), func(n localcluster.Listing) bool {
		_, isIdle := idle.Load(n.Name)
		return isIdle
	})}
	welcome := func(w io.Writer) { console.Welcome(w, serving, cluster.ManifestPath(), time.Since(began)) }
	if err := report(c.output, manifest, welcome); err != nil {
		return err
	}
	<-ctx.Done()
	return cluster.RemoveManifest()
}

func reportExit(n *localcluster.Node, err error) {
	fmt.Fprintf(os.Stderr, "%s has ended (%v). To start it again: %s\n",
		n.Name, cmp.Or(err, errors.New("cleanly")), console.Command(n.Command()))
}

func whyShutOut(n *localcluster.Node) string {
	switch {
	case n.Role != status.Primary:
		return fmt.Sprintf("%s was forgotten, and answers no reads until: relaychain forget --undo %[1]s", n.Name)
	case n.PID() == 0:
		return fmt.Sprintf("%s has data from before a promotion, and is not started until %s is moved aside", n.Name, n.Data)
	}
	return fmt.Sprintf("%s is no voter, and answers no reads until: relaychain voter add %[1]s %s", n.Name, n.Peer)
}
