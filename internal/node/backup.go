package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/sql/server"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Backup says what ServeBackup serves, and where.
type Backup struct {
	Dir string
	// SQLPort is zero for that of the configuration. HTTPPort is zero for no HTTP, and so no Dolt remote.
	SQLPort, HTTPPort int
}

// ServeBackup answers reads from a data directory until ctx ends. It has no replicator, so it calls nobody, and it
// writes nothing to the directory.
//
// opts.Config may be empty. Otherwise that node's host, users, certificate and limits are used.
func ServeBackup(ctx context.Context, opts Options, b Backup) error {
	n, err := openForBackup(opts)
	if err != nil {
		return err
	}
	lock, err := disk.LockShared(filepath.Join(b.Dir, files.LockName))
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("%s is no backup: a node is using it; make one with `relaychain seed`", b.Dir)
	} else if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	st, err := openBackup(b.Dir, n.logger)
	if err != nil {
		return err
	}
	return errors.Join(n.serveBackup(ctx, st, b), st.Close())
}

func openBackup(dir string, logger *slog.Logger) (*store.Store, error) {
	// What a node has set aside may be the only copy of an archive's past, so any part of it is of use.
	path, _ := filepath.Abs(dir)
	isSetAside := strings.HasPrefix(filepath.Base(path), keptName+".")
	st, err := openExisting(store.Options{Dir: dir, ReadOnly: true, Salvage: isSetAside, Format: serial.Format{}, Logger: logger})
	if err != nil {
		return nil, err
	}
	if !isSetAside {
		err = st.CheckLengths()
	}
	if err == nil && st.Head().Position == 0 {
		err = errors.New("it is at position 0, and so is empty or unfinished")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s is no backup: %w", dir, err), st.Close())
	}
	// Such a directory can never be completed, and it too may be the only copy of a past or of a fork.
	if st.RequireAll() != nil {
		logger.Warn("this directory lacks some data, so it is no backup, and a read that needs that data fails", "dir", dir)
	}
	return st, nil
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

func (n *Node) serveBackup(ctx context.Context, st *store.Store, b Backup) error {
	cfg, failed := n.Config(), make(chan error, 2)
	temp, err := os.MkdirTemp("", "relaychain-backup")
	if err != nil {
		return fmt.Errorf("%w; name a writable directory for temporary files in TMPDIR", err)
	}
	defer func() { _ = os.RemoveAll(temp) }()
	// Only reads can be under way, so they are cut off at once.
	over, end := context.WithCancel(ctx)
	end()
	n.users.Follow(st.Head, func() repo.View { return st.View() })
	n.users.MayOmitPassword = func(client string) bool {
		return isOwnAccount(client, cmp.Or(b.SQLPort, cfg.SQLPort), b.HTTPPort)
	}

	listener, err := net.Listen("tcp", cfg.Local(cmp.Or(b.SQLPort, cfg.SQLPort)))
	if err != nil {
		return fmt.Errorf("%w; choose another with --sql-port", err)
	}
	defer func() { _ = listener.Close() }()
	options, webTLS := n.sqlOptions(frozen{st}, listener), n.httpTLS()
	options.TempDir, options.Usage = temp, new(access.Usage)
	if n.credentials == nil {
		options.TLS, webTLS = nil, &tls.Config{MinVersion: tls.VersionTLS12}
		options.PasswordsWithoutTLS = true // it listens only on loopback
	} else {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			for parallel.Sleep(watching, watchInterval) {
				n.ifFilesChanged(n.reloadForBackup)
			}
		}()
	}
	sql, err := server.NewServer(options)
	if err != nil {
		return err
	}
	if b.HTTPPort != 0 {
		webListener, err := net.Listen("tcp", cfg.Local(b.HTTPPort))
		if err != nil {
			return fmt.Errorf("%w; choose another with --http-port", err)
		}
		// Under its own ID the cluster would refuse to copy from here, as from itself.
		dolt := remote.NewServer(remote.Options{
			Node: frozen{st}, Users: n.users, Cluster: st.Cluster() + "-backup", Dir: filepath.Join(temp, "dolt"),
			Usage: options.Usage, Logger: n.logger,
		})
		defer func() { _ = dolt.Close() }()
		web := httpapi.NewServer(httpapi.Options{
			Node: frozen{st}, Users: n.users, Address: cfg.Address, TLS: webTLS, MaxConnections: cfg.MaxConnections,
			Usage: options.Usage, Logger: n.logger,
		})
		web.Divert(remote.Handles, dolt)
		go func() { failed <- web.Serve(webListener) }()
		defer web.Shutdown(over)
	}
	go func() { failed <- sql.Serve() }()
	defer func() { _ = sql.Shutdown(over) }()
	n.logger.Info("serving a backup", "position", st.Head().Position, "sql", listener.Addr().String())
	select {
	case err = <-failed:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (n *Node) reloadForBackup(stamps fileStamps) {
	err := errors.Join(n.reloadUsers(stamps.users), n.readCertificates())
	n.read = stamps
	if err != nil {
		n.logger.Error("a changed file was not taken up", "error", err)
	}
}

// frozen is a node that stays at one position for ever.
type frozen struct{ store *store.Store }

var errFrozen = &repo.ReadOnlyError{Primary: "this is a backup, which has none"}

func (f frozen) Read(_ context.Context, need repo.Need) (repo.View, error) {
	needsMore := need.Latest
	if !need.TakenBy.IsZero() { // the read is of a past time, and wants the latest position only to be sure of that
		needsMore = need.TakenBy.After(f.store.CompleteUntil().Add(repo.LandingTime))
	}
	if at := f.store.Head().Position; needsMore || need.MinPosition > at {
		return nil, fmt.Errorf("%w: it serves a backup, which ends at position %d", repo.ErrStale, at)
	}
	view := f.store.View()
	if !view.HasAll() {
		return need.Checked(unfinished{view}, nil)
	}
	return need.Checked(view, nil)
}

// unfinished is a view whose missing chunks will never come. They count as damage, past which a hash can still be read.
type unfinished struct{ *store.View }

func (v unfinished) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	data, err := v.View.Get(ctx, addr)
	if chunk.IsMissing(err) {
		err = fmt.Errorf("%w: %w", chunk.ErrDamagedStore, err)
	}
	return data, err
}

func (frozen) Submit(context.Context, *reflog.Proposal, repo.Stage) (reflog.Position, error) {
	return 0, errFrozen
}

func (f frozen) Floor() reflog.Position {
	view := f.store.View()
	defer view.Release()
	return view.OldestEvent()
}

func (f frozen) Status() status.Node {
	head := f.store.Head()
	return status.Node{
		Self: status.Self{Name: "backup"}, State: status.Stopped, Epoch: head.Epoch.Number, Position: head.Position,
		Durable: head.Position, Whole: f.store.WholeAt(), Oldest: f.store.Oldest(), Floor: head.Position,
	}
}

func (frozen) Cluster(context.Context) (status.Cluster, error) {
	return status.Cluster{}, errors.New("a backup is in no cluster")
}

func (frozen) Changed() <-chan struct{}      { return nil }
func (frozen) NewStage() (repo.Stage, error) { return nil, errFrozen }
func (frozen) Coordinates() error            { return errors.New("a backup keeps no locks") }
func (frozen) Caching() repo.Caching         { return nil }
func (frozen) Counters() repo.Counters       { return nil }
func (frozen) Sequencer() repo.Sequencer     { return nil }
