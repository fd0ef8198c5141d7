// Package node assembles one running node from its configuration.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// Options configure Open.
type Options struct {
	// Config is the path of the node's file.
	Config  string
	Version string
	Logger  *slog.Logger
	// DroppedLines, if set, counts the lines that Logger has lost.
	DroppedLines func() uint64
	// Tune, if set, is given the live settings at the start and after each change, for what is process-wide.
	Tune func(config.Live)
	// Reload makes the node read its files again. It also does so by itself when they change.
	Reload <-chan os.Signal
	// Hurry, once closed, makes a stop do without stop_notice.
	Hurry <-chan struct{}
}

// Node is a configuration and an identity. They outlast any one opening of the data directory, which is an instance.
type Node struct {
	opts        Options
	logger      *slog.Logger
	credentials *peer.Credentials
	users       *access.Users

	config atomic.Pointer[config.Node]
	// shown is the certificate that clients see, or nil if that is the node's own.
	shown atomic.Pointer[tls.Certificate]
	// misread says why a changed file was not taken up. It is nil if the node runs with what its files say.
	misread atomic.Pointer[status.Problem]
	// lastGroup is the size of the last instance's group, or nil if there was none.
	lastGroup atomic.Pointer[milestone.Size]
	// exchange is that of the running instance, or nil.
	exchange atomic.Pointer[transfer.Exchange]
	// voter is the running instance's group, or nil.
	voter atomic.Pointer[primary.Group]
	// read is the state of the files when they were last read. Only one goroutine at a time uses it.
	read fileStamps
	// usersMisread is what is wrong with that version of the users file.
	usersMisread error
}

// Open reads and checks all that the configuration names, but for the data directory.
func Open(opts Options) (*Node, error) {
	configStamp := fileStamp{}.next(opts.Config)
	cfg, err := config.Load(opts.Config)
	if err != nil {
		return nil, err
	}
	n := &Node{opts: opts, logger: opts.Logger.With("node", cfg.Name), read: fileStamps{}.next(configStamp, cfg)}
	n.config.Store(&cfg)
	if n.users, err = access.Open(cfg.Users, cfg.Exposed()); err != nil {
		return nil, fmt.Errorf("%s: users: %w", opts.Config, err)
	}
	if err := n.readCertificates(); err != nil {
		return nil, fmt.Errorf("%s: %w", opts.Config, err)
	}
	n.tune()
	return n, nil
}

// Config is the configuration that the node runs with.
func (n *Node) Config() config.Node { return *n.config.Load() }

// ClusterID is the one in the node's certificate.
func (n *Node) ClusterID() string { return n.credentials.Cluster }

func (n *Node) tune() {
	if n.opts.Tune != nil {
		n.opts.Tune(n.Config().Live)
	}
}

// recopyPauses keep a bad disk from keeping the upstreams busy.
var recopyPauses = backoff.Range{Shortest: 100 * time.Millisecond, Longest: time.Minute}

// Run serves until ctx ends, and then drains. A data directory that turns out damaged is copied afresh.
func (n *Node) Run(ctx context.Context) error {
	for pause, emptying := time.Duration(0), false; ; {
		err := n.runInstance(ctx)
		switch {
		case errors.Is(err, errReopen):
			err = nil
		case errors.Is(err, primary.ErrCramped):
			err, emptying = n.dropData(err), true
		case errors.Is(err, store.ErrCorrupt):
			err, emptying = n.setDataAside(err), true
			pause = recopyPauses.After(pause)
		case err == nil:
			return nil
		}
		// Emptying takes a little room before it frees any, and so does the start that finishes it.
		if emptying && errors.Is(err, syscall.ENOSPC) {
			n.logger.Error("waiting for room to copy the data afresh", "error", err)
			pause = max(pause, time.Second)
		} else if err != nil {
			return err
		}
		if !parallel.Sleep(ctx, pause) {
			return nil
		}
	}
}

// sourcesOf lists the peer addresses that the node can copy from.
func sourcesOf(cfg config.Node) []string {
	addresses := append([]string{}, cfg.Upstreams...)
	for _, voter := range votersOf(cfg) {
		if voter.Name != cfg.Name {
			addresses = append(addresses, voter.Address)
		}
	}
	return addresses
}

// storeOptions are those of the node's own data directory.
func (n *Node) storeOptions() store.Options {
	cfg := n.Config()
	return store.Options{
		Dir: cfg.Data, Cluster: n.credentials.Cluster, Format: serial.Format{}, Logger: n.logger,
		KeepHistory: cfg.Role != status.Replica, SyncInterval: cfg.SyncInterval.Duration, RecentBytes: cfg.RecentBytes(),
		Repair: n.fetchToRepair, Archives: func() bool { return !n.config.Load().History.IsOff() },
	}
}
