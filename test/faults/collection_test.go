package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func chain(settings config.Overrides) config.Topology {
	return shape(settings, voters("p1"), relay("upper", "p1"), relay("lower", "upper"), replica("leaf", "lower"))
}

// awaitCollected collects on a node until it no longer has a commit.
func (a *atlas) awaitCollected(hash string, n *localcluster.Node) {
	a.t.Helper()
	db := a.sql(n, "atlas")
	defer db.Close()
	a.await(n.Name+" has pruned the orphan", func(ctx context.Context) error {
		a.collect(n)
		kept := a.lacks(ctx, n, hash) // first, since the query makes a relay fetch and cache what its upstream still has
		var count int
		err := db.QueryRowContext(ctx, "SELECT COUNT(*) FROM places AS OF ?", hash).Scan(&count)
		return errors.Join(kept, unless(errorCode(err) == codeMissing, "it answers with %d rows, or %v", count, err))
	})
	a.await(n.Name+" has dropped what the query fetched", func(ctx context.Context) error {
		a.collect(n)
		return a.lacks(ctx, n, hash)
	})
}

// lacks asks a voter or a relay for the chunk itself, since SQL also refuses a commit that is stored but no longer in
// the log.
func (a *atlas) lacks(ctx context.Context, n *localcluster.Node, hash string) error {
	if n.Role == status.Replica {
		return nil
	}
	err := a.fetch(ctx, n, hash, false)
	return unless(errors.Is(err, store.ErrNoCopy), "it still has the chunk, or %v", err)
}

// fetch asks a voter or a relay for a chunk, as another node would.
func (a *atlas) fetch(ctx context.Context, n *localcluster.Node, hash string, passUp bool) error {
	cfg, err := config.Load(n.Config)
	require.NoError(a.t, err)
	read := func(path string) []byte {
		content, err := os.ReadFile(path)
		require.NoError(a.t, err)
		return content
	}
	credentials, err := peer.NewCredentials(read(cfg.Authority), read(cfg.Cert), read(cfg.Key))
	require.NoError(a.t, err)
	addr, err := chunk.ParseAddr(hash)
	require.NoError(a.t, err)
	_, err = transfer.Fetch(ctx, credentials, []string{n.Peer}, addr, passUp)
	return err
}

func TestPrunedChunksComeBack(t *testing.T) {
	// The primary and the relays keep the orphans at first. The replica never does.
	r := start(t, chain(config.Overrides{"min_history": "1h"}))
	a, leaf := r.atlas(r.Node("p1")), r.Node("leaf")
	p := places{"phoenix", 1, 2000}
	a.requireRows(p, a.load(p), leaf)
	orphan := a.head(p)
	recreate := func() { a.requireRows(p, a.exec("CALL dolt_branch(?, ?)", p.branch, orphan), leaf) }
	reinsert := func() { a.requireRows(p, a.load(p), leaf) }
	for _, revive := range []func(){recreate, reinsert} {
		r.reach(a.drop(p), leaf)
		// The replica would read the orphan from upstream, so only without one does it show that it lacks it.
		db, line := r.sql(leaf, ""), r.link("leaf", "lower")
		line.Cut()
		r.await("leaf has pruned the orphan", func(ctx context.Context) error {
			r.collect(leaf)
			_, err := db.ExecContext(ctx, "SELECT COUNT(*) FROM `atlas/"+orphan+"`.places")
			return unless(strings.Contains(fmt.Sprint(err), "no source could give"), "it answers with %v", err)
		})
		line.Heal()
		revive()
	}

	// The same while passes are in progress, at varying distances from the delete.
	rounds := sized(6, 100)
	stop := r.keepCollecting(r.Nodes()...)
	for round := range rounds {
		for _, revive := range []func(){recreate, reinsert} {
			a.drop(p)
			time.Sleep(time.Duration(round%6) * r.settings.SyncInterval.Duration / 4)
			revive()
		}
	}

	// Now the rows die on every hop, the primary included, while the writer reuses them.
	require.NoError(t, r.Node("p1").Set(config.Overrides{"min_history": "1s"}))
	for range rounds / 2 {
		r.awaitPruned(a.drop(p), r.Node("p1"))
		a.requireRows(p, a.load(p), r.Nodes()...)
	}
	stop()
	r.finish()
}

func TestASlowFirstCopyOutlastsCollection(t *testing.T) {
	// The hold is shorter than the copy: a node that is making progress must not be timed out into copying for ever.
	r := start(t, chain(config.Overrides{"hold": "3s", "min_history": "2s"}))
	a, hops := r.atlas(r.Node("p1")), r.Nodes()
	kept, doomed := places{"kept", 1, sized(10_000, 200_000)}, places{"doomed", 2, sized(10_000, 200_000)}
	a.load(kept)
	loaded := a.load(doomed)
	r.reach(loaded, hops...)

	fresh := r.add(replica("fresh", "lower"))
	line := r.link("fresh", "lower")
	line.SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: sized[int64](400<<10, 1<<20)})
	r.note("fresh", "slow links")
	stop := r.keepCollecting(hops...)
	began := time.Now()
	require.NoError(t, fresh.Start())
	r.await("the copy has begun", func(context.Context) error {
		return unless(line.Bytes(faultnet.Down) > 100<<10, "not yet")
	})
	dropped := a.drop(doomed)
	require.Less(t, r.status(fresh).Whole, reflog.Position(loaded), "the copy was not slow")

	// No query may help the copy along, or stand in for it.
	r.await("the copy has ended", func(context.Context) error {
		return unless(r.status(fresh).Whole >= reflog.Position(dropped), "not yet")
	})
	// The churn makes branches at commits that a replica has pruned, and its readers would fetch those meanwhile.
	r.run.Idle(true)
	readThrough := r.awaitNoReadsThrough(fresh)
	a.requireRows(kept, dropped, fresh)
	require.Equal(t, readThrough, r.status(fresh).RemoteChunks, "the copy lacks rows")
	r.run.Idle(false)
	t.Logf("the copy took %v and %d bytes", time.Since(began).Round(time.Millisecond), line.Bytes(faultnet.Down))
	require.ErrorContains(t, doomed.scan(r.ctx, r.sql(fresh, "")), "Error 1049")
	stop()
	line.Heal()
	r.awaitPruned(dropped, r.Nodes()...)
	r.finish()
}

// awaitNoReadsThrough waits until the calls that an idle run had begun have ended, and returns the chunks that queries
// fetched.
func (r *rig) awaitNoReadsThrough(n *localcluster.Node) uint64 {
	r.await("the clients are quiet", func(context.Context) error { return unless(r.run.Quiet(), "not yet") })
	return r.status(n).RemoteChunks
}

func TestLongQueriesOutlastTheirBranch(t *testing.T) {
	r := start(t, chain(nil))
	a := r.atlas(r.Node("p1"))
	p := places{"doomed", 1, 20_000}
	// A reader on a node that is not yet whole would hold the floor, and then nothing would be pruned under it.
	loaded := reflog.Position(a.load(p))
	for _, n := range r.Nodes() {
		r.awaitStatus(n, "is whole", func(s status.Node) bool { return s.Whole >= loaded })
	}
	orphan := a.head(p)

	// On every hop, a transaction that has read one row, and a query whose answer is far too big for the socket's
	// buffers.
	var transactions []*sql.Tx
	var queries []*sql.Rows
	for _, n := range r.Nodes() {
		tx, err := r.sql(n, "").BeginTx(r.ctx, nil)
		require.NoError(t, err)
		require.NoError(t, tx.QueryRowContext(r.ctx, "SELECT id FROM "+p.table()+" WHERE id = 0").Scan(new(int)))
		padded := "SELECT id, CONCAT(name, REPEAT(' ', 2000)) FROM " + p.table()
		rows, err := r.sql(n, "").QueryContext(r.ctx, padded) //nolint:rowserrcheck // compare does
		require.NoError(t, err)
		transactions, queries = append(transactions, tx), append(queries, rows)
	}
	r.awaitPruned(a.drop(p), r.Nodes()...)
	r.collect(r.Nodes()...)
	for i, n := range r.Nodes() {
		require.NoError(t, p.compare(queries[i]), "the query on %s", n.Name)
		require.NoError(t, p.scan(r.ctx, transactions[i]), "the transaction on %s", n.Name)
		require.NoError(t, transactions[i].Commit())
	}
	for _, n := range r.Nodes() {
		a.awaitCollected(orphan, n) // nothing but those readers kept it
	}
	r.finish()
}

func TestTombstonesLeaveNothingBehind(t *testing.T) {
	if !*full {
		t.Skip("two million tombstones take many minutes; run with -full")
	}
	const tombstones, writers = 2_000_000, 100
	r := open(t, chain(config.Overrides{"gc_interval": "5s"}))
	r.churn(workload.Options{Branches: 1000, WritesPerSecond: 5, ReadsPerSecond: 100, Seed: 1})
	r.atlas(r.Node("p1"))

	began := time.Now()
	var renaming errgroup.Group
	for writer := range writers {
		db := r.sql(r.Node("p1"), "atlas")
		renaming.Go(func() error {
			defer db.Close()
			name := func(i int) string { return fmt.Sprintf("w%d-%d", writer, i) }
			_, err := db.ExecContext(r.ctx, "CALL dolt_branch(?)", name(0))
			// Each leaves a tombstone, of a name that is never used again.
			for i := 0; i < tombstones/writers && err == nil; i++ {
				_, err = db.ExecContext(r.ctx, "CALL dolt_branch('-m', ?, ?)", name(i), name(i+1))
			}
			return err
		})
	}
	require.NoError(t, renaming.Wait())
	t.Log("the tombstones took", time.Since(began).Round(time.Second))
	r.awaitPruned(r.advance(1), r.Nodes()...)

	used, fresh := r.Nodes(), r.add(relay("fresh", "p1"))
	r.up(fresh)
	// A tombstone that left even 32 bytes behind would exceed this.
	const slack = 32 * tombstones
	for _, n := range used {
		var disk, memory int64
		err := r.eventually(func(context.Context) error {
			disk, memory = diskUse(n), memoryUse(t, n)
			return unless(disk < diskUse(fresh)+slack && memory < memoryUse(t, fresh)+slack,
				"%s has not shrunk", n.Name)
		})
		t.Logf("%s: %d MB of disk, %d MB of memory; fresh: %d and %d", n.Name, disk>>20, memory>>20, diskUse(fresh)>>20,
			memoryUse(t, fresh)>>20)
		assert.NoError(t, err)
	}
	r.finish()
}

func diskUse(n *localcluster.Node) (bytes int64) {
	_ = filepath.WalkDir(n.Data, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Stat(path, &stat) == nil {
			bytes += stat.Blocks * 512
		}
		return nil
	})
	return bytes
}

var anonymousMemory = regexp.MustCompile(`RssAnon:\s*(\d+) kB`)

func memoryUse(t *testing.T, n *localcluster.Node) int64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	require.NoError(t, err)
	kilobytes, err := strconv.ParseInt(string(anonymousMemory.FindSubmatch(text)[1]), 10, 64)
	require.NoError(t, err)
	return kilobytes << 10
}
