package node

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// cacheName is the disk cache's place in the data directory.
const cacheName = "cache"

// replicator is what a primary.Group and a follower.Follower have in common.
type replicator interface {
	repo.Node
	follower.Source
	Run(ctx context.Context) error
	Status() status.Node
	// ProvenWithin reports whether the node was provably current within bound.
	ProvenWithin(bound time.Duration) bool
}

func (i *instance) assembleReplicator(ctx context.Context, cfg config.Node, listeners listeners) error {
	i.useDatagrams(listeners.datagrams, cfg)
	self := status.Self{
		Name: cfg.Name, Role: cfg.Role, Version: i.opts.Version, Peer: cfg.Peer(), SQL: cfg.SQL(), HTTP: cfg.HTTP(),
	}
	dir := filepath.Join(cfg.Data, cacheName)
	if cfg.Role != status.Primary {
		i.cache = diskcache.New(dir, cfg.DiskCache.Bytes)
	} else if err := os.RemoveAll(dir); err != nil {
		i.logger.Warn("cannot remove the cache that this node had as a follower", "error", err)
	}
	var siblingAddress string
	if cfg.Role == status.Replica && listeners.peer != nil {
		siblingAddress = cfg.Peer()
	}
	exchange := transfer.New(transfer.Options{
		Credentials: i.credentials, Store: i.store, Format: serial.Format{}, Cache: i.cache,
		SiblingAddress: siblingAddress,
	})
	i.exchange.Store(exchange)
	i.closers = append(i.closers, func() error {
		i.exchange.Store(nil)
		i.voter.Store(nil)
		exchange.Close()
		i.cache.Close()
		return nil
	})
	var err error
	if cfg.Role == status.Primary {
		err = i.assembleVoter(ctx, cfg, self, exchange)
	} else {
		err = i.assembleFollower(cfg, self, exchange)
	}
	if err != nil {
		return err
	}
	if cfg.Role == status.Replica {
		follower.Share(i.peers, exchange, i.replicator)
	} else {
		follower.Serve(i.peers, i.store, exchange, i.replicator)
	}
	return nil
}

func (i *instance) assembleVoter(ctx context.Context, cfg config.Node, self status.Self, exchange *transfer.Exchange) error {
	milestone, err := i.milestonePlaces().choose(checkReplaceable)
	if err != nil {
		return err
	}
	volatile.Sweep(volatile.Dir)
	milestones := i.milestones(milestone)
	i.closers = append(i.closers, func() error {
		milestones.Memory.Close()
		milestones.Note.Close()
		return nil
	})
	i.group, err = primary.Open(ctx, primary.Options{
		Settings: voterSettings(cfg), Self: self, Credentials: i.credentials, Store: i.store, Exchange: exchange,
		Format: serial.Format{}, Dir: cfg.Data, Logger: i.logger, Describe: i.describe, Filler: filler,
		DefaultRetention: new(retentionOf(config.DefaultSettings().Live)), Milestones: milestones,
	}, i.peers)
	i.replicator = i.group
	i.voter.Store(i.group)
	i.reconfigure = func(cfg config.Node) error {
		i.group.Reconfigure(voterSettings(cfg))
		return nil
	}
	return err
}

func (i *instance) assembleFollower(
	cfg config.Node, self status.Self, exchange *transfer.Exchange,
) error {
	place, err := follower.PlaceOf(cfg.Data)
	if err != nil {
		return err
	}
	var fallbacks []protocol.Distributor
	for name, address := range cfg.Fallbacks {
		fallbacks = append(fallbacks, protocol.Distributor{Name: name, Address: address, Role: status.Primary})
	}
	follower := follower.NewFollower(follower.Options{
		Settings: followerSettings(cfg, false), Self: self, Credentials: i.credentials, Store: i.store, Exchange: exchange,
		Cache: i.cache, Format: serial.Format{}, Place: place, DirBirth: disk.Birth(cfg.Data), Fallbacks: fallbacks,
		Dir: cfg.Data, DamagedDir: filepath.Join(cfg.Data, keptName), Logger: i.logger, Describe: i.describe,
	})
	i.replicator = follower
	keeper := newKeeper(follower.Keep, func(err error) {
		i.misread.Store(&status.Problem{Kind: BadConfig, Detail: cfg.Name + " has not taken up keep: " + err.Error()})
	})
	var decisions decision.Records
	i.waiver = waiver{
		name: cfg.Name, cluster: follower.Cluster, asked: make(chan struct{}, 1),
		isGranted: func() bool {
			view := i.store.View()
			defer view.Release()
			decided, err := decisions.At(view)
			return err == nil && decided.Waives(cfg.Name, follower.Status().Start)
		},
		apply: func(heeded bool) {
			settings := followerSettings(i.Config(), heeded)
			settings.MaxStaleness = i.leeway.bound(settings.MaxStaleness)
			follower.Reconfigure(settings)
		},
	}
	isJoined := status.Transient(cfg.Name)
	if isJoined {
		i.tasks = append(i.tasks, func(ctx context.Context) { i.leeway.run(ctx, &i.waiver) })
	}
	beganEmpty := i.store.Head().Position == 0
	i.tasks = append(i.tasks, keeper.run, i.waiver.run,
		func(ctx context.Context) { markUpgraded(ctx, i.store, beganEmpty, follower) })
	i.reconfigure = func(cfg config.Node) error {
		if isJoined {
			i.leeway.want(stalenessLimit(&cfg.Live))
		}
		i.waiver.want(wantsWaiver(&cfg)) // which passes all settings on
		i.cache.SetLimit(cfg.DiskCache.Bytes)
		keeps, err := refname.Select(cfg.Keep)
		if err != nil {
			return err
		}
		return keeper.want(keeps)
	}
	return i.reconfigure(cfg)
}

func voterSettings(cfg config.Node) primary.Settings {
	return primary.Settings{
		Peers: votersOf(cfg), Writers: cfg.Name + " at " + cfg.SQL(),
		Hold: cfg.Hold.Duration, MinHistory: cfg.MinHistory.Duration, MaxLogBytes: cfg.MaxLogBytes.Bytes,
		TrustDisks: cfg.TrustDisks, MemoryBytes: cfg.MemoryBytes(),
	}
}

func retentionOf(live config.Live) decision.Retention {
	return decision.Retention{
		Hold: live.Hold.Duration, MinHistory: live.MinHistory.Duration, MaxLogBytes: live.MaxLogBytes.Bytes,
	}
}

func votersOf(cfg config.Node) (voters []primary.Voter) {
	for _, name := range slices.Sorted(maps.Keys(cfg.Voters)) {
		voters = append(voters, primary.Voter{Name: name, Address: cfg.Voters[name]})
	}
	return voters
}

func followerSettings(cfg config.Node, serveUnproven bool) follower.Settings {
	return follower.Settings{
		Upstreams: cfg.Upstreams, Discover: cfg.Discover, Feeds: cfg.Feeds,
		MaxStaleness: cfg.MaxStaleness.Duration, ServeUnproven: serveUnproven,
	}
}
