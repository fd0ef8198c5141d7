package dolt_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

const writers = 8

// edit is a change that Dolt confirmed.
type edit struct {
	kind, hash   string
	began, ended time.Time
}

// arrival is a change in the feed of the last replica.
type arrival struct {
	httpapi.Change
	position reflog.Position
	at       time.Time
}

// followed is a Dolt server and a cluster that follows it. What the writers did is known from their own record alone.
type followed struct {
	t       testing.TB
	dolt    *dolttest.Server // nil if the source is a stand-in
	link    *faultnet.Proxy
	cluster *localcluster.Cluster
	edits   [writers][]edit

	mu       sync.Mutex
	arrivals map[string][]arrival
	gaps     int
}

// follow starts from a copy of the Dolt database that RELAYCHAIN_DOLT_DATABASE names, or from an empty one.
func follow(t testing.TB) *followed {
	dolt := dolttest.NewDolt(t).In("atlas")
	if seed := os.Getenv("RELAYCHAIN_DOLT_DATABASE"); seed != "" {
		require.NoError(t, os.CopyFS(dolt.Dir, os.DirFS(seed)))
	} else {
		dolt.Run("init")
	}
	f := &followed{t: t, dolt: dolt.ServeRemote(), arrivals: make(map[string][]arrival)}
	_, err := f.dolt.DB.Exec("CALL dolt_commit('--allow-empty', '-m', 'Begin the journal')")
	require.NoError(t, err)
	f.startCluster(f.dolt.Remote)
	return f
}

// startCluster starts a cluster that follows the server at an address, and notes what its last replica gets.
func (f *followed) startCluster(source string) {
	t := f.t
	var err error
	f.link, err = faultnet.Listen(source)
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.link.Close() })
	f.cluster = localtest.Up(t, config.Standard(3, 2, 4))
	mirror(t, f.cluster.Node("primary-1"), "--follow", "http://root@"+f.link.Addr()+"/atlas", "atlas")
	var reading sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	last := f.cluster.Node("replica-4").Client
	reading.Go(func() { _ = last.Follow(ctx, httpapi.LogQuery{}, f.note, func(error) {}) })
	t.Cleanup(func() { stop(); reading.Wait() })
	require.Eventually(t, func() bool { return len(f.arrived("refs/heads/main")) > 0 }, time.Minute, time.Millisecond)
}

func (f *followed) note(event httpapi.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gaps += len(event.Gaps)
	for _, c := range event.Changes {
		f.arrivals[c.Ref] = append(f.arrivals[c.Ref], arrival{c, event.Position, time.Now()})
	}
	return nil
}

func (f *followed) arrived(ref string) []arrival {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.arrivals[ref]
}

func (f *followed) gapCount() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.gaps
}

// write has each writer create its branch, commit to it twice and delete it, some times over.
func (f *followed) write(lives int, pause time.Duration) error {
	var group errgroup.Group
	for w := range writers {
		group.Go(func() error {
			conn, err := f.dolt.DB.Conn(f.t.Context())
			if err != nil {
				return err
			}
			defer conn.Close()
			for i := 0; i < lives && err == nil; i++ {
				err = f.live(conn, w, pause)
			}
			return err
		})
	}
	return group.Wait()
}

func (f *followed) live(conn *sql.Conn, w int, pause time.Duration) error {
	const commit = "CALL dolt_commit('-Am', 'Edit')"
	for _, step := range []struct{ kind, statement string }{
		{"create", fmt.Sprintf("CALL dolt_branch('w%d')", w)},
		{"", fmt.Sprintf("USE `atlas/w%d`", w)},
		{"", "CREATE TABLE edits (id CHAR(36) PRIMARY KEY)"},
		{"move", commit},
		{"", "INSERT INTO edits VALUES (UUID())"},
		{"move", commit},
		{"", "USE `atlas/main`"},
		{"delete", fmt.Sprintf("CALL dolt_branch('-D', 'w%d')", w)},
	} {
		var answer string
		e := edit{kind: step.kind, began: time.Now()}
		err := conn.QueryRowContext(f.t.Context(), step.statement).Scan(&answer)
		if err != nil && !errors.Is(err, sql.ErrNoRows) {
			return fmt.Errorf("%s: %w", step.statement, err)
		}
		if step.kind == "move" {
			e.hash = answer
		}
		if e.ended = time.Now(); step.kind != "" {
			f.edits[w] = append(f.edits[w], e)
			time.Sleep(pause)
		}
	}
	return nil
}

// check demands that the feed has every edit once, in Dolt's order, and returns the lags in order of size.
func (f *followed) check() (lags []time.Duration) {
	byPosition := make(map[reflog.Position]edit)
	for w, edits := range f.edits {
		ref := fmt.Sprintf("refs/heads/w%d", w)
		require.Eventually(f.t, func() bool { return len(f.arrived(ref)) >= len(edits) }, time.Minute, time.Millisecond)
		require.Len(f.t, f.arrived(ref), len(edits))
		var incarnation reflog.Position
		for i, got := range f.arrived(ref) {
			require.Equal(f.t, edits[i].kind, got.Kind)
			if got.Kind == "create" {
				incarnation = got.position
			} else if got.Kind == "move" {
				require.Equal(f.t, edits[i].hash, got.New.String())
			}
			require.Equal(f.t, incarnation, got.Incarnation)
			byPosition[got.position], lags = edits[i], append(lags, got.at.Sub(edits[i].ended))
		}
	}
	require.Len(f.t, byPosition, len(lags), "each edit has an entry of its own")
	var latestBegin time.Time
	for _, position := range slices.Sorted(maps.Keys(byPosition)) {
		e := byPosition[position]
		require.False(f.t, e.ended.Before(latestBegin), "entry %d is out of Dolt's order", position)
		if e.began.After(latestBegin) {
			latestBegin = e.began
		}
	}
	slices.Sort(lags)
	return lags
}

func (f *followed) killLeader() {
	status, err := f.cluster.Node("primary-1").Client.Status(f.t.Context())
	require.NoError(f.t, err)
	f.cluster.Node(status.Cluster.Leader).Kill()
}

func TestTheLogEqualsDoltsChangesThroughFaults(t *testing.T) {
	f := follow(t)
	during := func(fault func()) {
		var writing errgroup.Group
		writing.Go(func() error { return f.write(5, 10*time.Millisecond) })
		time.Sleep(100 * time.Millisecond)
		fault()
		require.NoError(t, writing.Wait())
	}
	during(f.killLeader)
	f.check()
	during(f.link.Cut)
	f.dolt.Kill()
	f.dolt.Start()
	during(f.link.Heal)
	f.check()
	during(func() {})
	t.Log(len(f.check()), "changes")
	require.Zero(t, f.gapCount())

	_, err := f.dolt.DB.Exec("CALL dolt_gc()")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.gapCount() > 0 }, time.Minute, time.Millisecond)
	during(func() {})
	f.check()
	await(t, connect(t, f.cluster.Node("replica-4"), "atlas"),
		"SELECT COUNT(*) FROM relaychain_log WHERE kind = 'gap'", fmt.Sprint(f.gapCount()))
}

// BenchmarkLagBehindDolt times Dolt's confirmation to the feed of a replica three hops down. Use -benchtime 20x.
func BenchmarkLagBehindDolt(b *testing.B) {
	for _, pause := range []time.Duration{0, 200 * time.Millisecond} {
		b.Run(fmt.Sprint("pause=", pause), func(b *testing.B) {
			f := follow(b)
			for b.Loop() {
				require.NoError(b, f.write(1, pause))
			}
			lags := f.check()
			b.ReportMetric(float64(b.N*writers*4)/b.Elapsed().Seconds(), "changes/s")
			b.ReportMetric(lags[len(lags)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(f.gapCount()), "gaps")
		})
	}
}
