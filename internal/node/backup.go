package node

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/sql/server"
	"github.com/relaychain/relaychain/internal/store"
)

// ServeBackup answers SQL reads from the data directory dir until ctx ends. It has no replicator, so it calls nobody,
// and it writes nothing to dir.
//
// opts.Config may be empty. Otherwise that node's host, users, certificate and limits are used. A port of zero is the
// one of that node, or else the default.
func ServeBackup(ctx context.Context, opts Options, dir string, port int) error {
	n, err := openForBackup(opts)
	if err != nil {
		return err
	}
	st, err := openBackup(dir, n.logger)
	if err != nil {
		return err
	}
	return errors.Join(n.serveBackup(ctx, st, port), st.Close())
}

func openForBackup(opts Options) (_ *Node, err error) {
	if opts.Config != "" {
		return Open(opts)
	}
	n := &Node{opts: opts, logger: opts.Logger}
	n.config.Store(new(config.DefaultNode()))
	n.tune()
	n.users, err = access.Open("", false)
	return n, err
}

func openBackup(dir string, logger *slog.Logger) (*store.Store, error) {
	st, err := openExisting(store.Options{Dir: dir, ReadOnly: true, Format: serial.Format{}, Logger: logger})
	if err != nil {
		return nil, err
	}
	if err = st.RequireAll(); err == nil && st.Head().Position == 0 {
		err = errors.New("it is at position 0, and so is empty or unfinished")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s is no backup: %w", dir, err), st.Close())
	}
	return st, nil
}

func (n *Node) serveBackup(ctx context.Context, st *store.Store, port int) error {
	cfg := n.Config()
	if port == 0 {
		port = cfg.SQLPort
	}
	listener, err := net.Listen("tcp", cfg.Local(port))
	if err != nil {
		return fmt.Errorf("%w; choose another with --sql-port", err)
	}
	defer func() { _ = listener.Close() }()
	n.users.Follow(st.Head, func() repo.View { return st.View() })
	sql, err := server.NewServer(n.sqlOptions(backup{st}, listener))
	if err != nil {
		return err
	}
	n.logger.Info("serving a backup", "position", st.Head().Position, "sql", listener.Addr().String())
	failed := make(chan error, 1)
	go func() { failed <- sql.Serve() }()
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	deadline, cancel := context.WithTimeout(context.WithoutCancel(ctx), cfg.DrainTimeout.Duration)
	defer cancel()
	_ = sql.Shutdown(deadline) // it can only have cut off reads
	return err
}

// backup is a repo.Node that stays at one position for ever.
type backup struct{ store *store.Store }

var errBackup = &repo.ReadOnlyError{Primary: "this is a backup, which has none"}

func (b backup) Read(_ context.Context, need repo.Need) (repo.View, error) {
	if at := b.store.Head().Position; need.Latest || need.MinPosition > at {
		return nil, fmt.Errorf("%w: it serves a backup, which ends at position %d", repo.ErrStale, at)
	}
	return need.Checked(backupView{b.store.View()}, nil)
}

func (b backup) Settle(_ context.Context, when time.Time) (repo.Settled, error) {
	head := b.store.Head()
	if when.UnixMicro() > head.Time {
		return repo.Settled{}, errors.New("this is a backup, whose last change is from before then")
	}
	return repo.Settled{Until: head.Time, Head: head.Mark}, nil
}

func (backup) Submit(context.Context, *reflog.Proposal, repo.Stage) (reflog.Position, error) {
	return 0, errBackup
}

func (backup) NewStage() (repo.Stage, error) { return nil, errBackup }
func (backup) Coordinates() (uint64, error)  { return 0, errors.New("a backup keeps no locks") }
func (backup) Caching() repo.Caching         { return nil }
func (backup) Counters() repo.Counters       { return nil }
func (backup) Sequencer() repo.Sequencer     { return nil }

// backupView does not list the mirrors that were stale. Nobody takes a backup for current, so those can be read too.
type backupView struct{ *store.View }

func (v backupView) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	if database == reflog.ClusterDatabase && prefix == decision.StalePrefix {
		return func(func(reflog.LiveRef, error) bool) {}
	}
	return v.View.Refs(database, prefix)
}
