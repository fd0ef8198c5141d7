package testbed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// Local is a cluster of processes on this machine. Its directory keeps only the primaries from one run to the next.
type Local struct {
	Existing
	Cluster *localcluster.Cluster

	layout Layout
}

// OpenLocal starts the primaries in dir, which it creates if need be. An empty binary means this process's own.
func OpenLocal(
	ctx context.Context, dir, binary string, layout Layout, network *Network, logger *slog.Logger,
) (_ *Local, err error) {
	l := &Local{layout: layout}
	l.clients, l.login.Dial = map[string]*httpapi.Client{}, network.dialer()
	options := localcluster.Options{
		Dir: dir, Binary: binary, Topology: config.Standard(layout.Primaries, 0, 0),
		OnExit: func(n *localcluster.Node, err error) {
			logger.Error("a node died", "node", n.Name, "error", err, "log", n.LogTail(20))
		},
	}
	if network != nil {
		options.Host = network.place
	}
	if l.Cluster, err = localcluster.Open(ctx, options); err != nil {
		return nil, err
	}
	l.manifest = l.Cluster.Manifest
	if err := l.startPrimaries(ctx); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// startPrimaries also undoes what earlier runs left: their settings, their followers, and holds on the log.
func (l *Local) startPrimaries(ctx context.Context) error {
	primaries := l.Cluster.Nodes(status.Primary)
	if len(primaries) != l.layout.Primaries {
		return fmt.Errorf("%s was prepared with %d primaries, not %d",
			l.Cluster.Dir(), len(primaries), l.layout.Primaries)
	}
	err := l.removeFollowers()
	for _, n := range primaries {
		err = errors.Join(err, n.Edit(func(cfg *config.Node) error {
			cfg.Settings = config.DefaultSettings()
			return cfg.Apply(l.layout.Settings)
		}))
	}
	if err != nil {
		return err
	}
	if err := l.Cluster.StartAlone(ctx); err != nil {
		return err
	}
	cluster, err := leadersView(ctx, primaries[0].Client)
	if err != nil {
		return err
	}
	former := slices.DeleteFunc(cluster.Nodes, func(m status.Member) bool { return l.Cluster.Node(m.Name) != nil })
	return Each(ctx, former, func(ctx context.Context, m status.Member) error {
		if _, err := primaries[0].Client.Forget(ctx, httpapi.ForgetRequest{Name: m.Name}); err != nil {
			return err
		}
		_, err := primaries[0].Client.Forget(ctx, httpapi.ForgetRequest{Name: m.Name, Undo: true})
		return err
	})
}

func (l *Local) removeFollowers() error {
	return l.Cluster.Remove(l.Cluster.Nodes(status.Relay, status.Replica)...)
}

// Populate implements Bed. It seeds each follower by hard links.
func (l *Local) Populate(ctx context.Context) error {
	followers, err := l.Cluster.Add(l.layout.followers()...)
	if err != nil {
		return err
	}
	source := l.Cluster.Nodes(status.Primary)[0]
	seed := func(ctx context.Context, n *localcluster.Node) error { return n.SeedFrom(ctx, source) }
	if err := Each(ctx, followers, seed); err != nil {
		return err
	}
	// Replicas that started before their relays would settle on whichever came up first.
	for _, relay := range l.Cluster.Nodes(status.Relay) {
		if err := l.Cluster.Start(ctx, relay); err != nil {
			return err
		}
	}
	if err := l.Cluster.Start(ctx); err != nil {
		return err
	}
	return l.Cluster.WriteManifest()
}

// Close implements Bed.
func (l *Local) Close() {
	_ = l.removeFollowers() // the next run tries again
	l.Cluster.Close()
	l.Existing.Close()
}

// Each calls do for all items, as many at once as there are cores, and stops at the first error.
func Each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}
