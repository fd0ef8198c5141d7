package mirror_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	atlas   = "atlas"
	mainRef = "refs/heads/main"
	topic   = "refs/heads/topic"

	maxStaleness = 2 * time.Second
)

type targets = map[string]chunk.Addr

// group is a primary group whose voters share one node.
type group struct {
	*repotest.Node
	t      *testing.T
	id     string
	leader atomic.Pointer[voter]
	// recorded, if set, is told of each ownership.
	recorded atomic.Pointer[func(string)]
	// around, if set, is given each replacement of an ownership to run. beforeSubmit comes before each entry.
	around       atomic.Pointer[func(record string, decide func())]
	beforeSubmit atomic.Pointer[func()]
	afterRead    atomic.Pointer[func(context.Context)]

	// describe, if set, changes what the group's one replica reports.
	describe atomic.Pointer[func(*status.Member)]

	mu      sync.Mutex
	records map[string]string
	// stale is the mark, and marks counts how often it was set.
	stale bool
	marks int
	// decided has only the mirrors' own bounds.
	decided decision.Record
}

type voter struct {
	*group
	*mirror.Runner
	name string
}

func newGroup(t *testing.T) *group {
	g := &group{Node: repotest.New(serial.Format{}), t: t, id: fmt.Sprint(rand.Uint64()),
		records: make(map[string]string)}
	t.Cleanup(func() { require.Zero(t, g.Open(), "views or stages leaked") })
	return g
}

// start adds a voter, which takes the lead.
func (g *group) start(dir string, configured map[string]string) *voter {
	v := &voter{group: g, name: fmt.Sprint(rand.Uint64())}
	v.Runner = mirror.NewRunner(mirror.Options{
		Node: g, Nodes: g.picture, Mirrors: v, Voter: v.name, Cluster: g.id, Secret: []byte("of all voters"), Dir: dir,
		Decisions:    g,
		Logger:       slog.New(slog.NewTextHandler(g.t.Output(), nil)),
		Configured:   func() map[string]string { return configured },
		MaxStaleness: func() time.Duration { return maxStaleness },
	})
	g.leader.Store(v)
	var running sync.WaitGroup
	running.Go(func() { v.Run(g.t.Context()) })
	g.t.Cleanup(running.Wait)
	return v
}

// picture has one replica, which is current and has served no Dolt client.
func (g *group) picture(context.Context) (status.Cluster, error) {
	replica := status.Member{Node: status.Node{Position: math.MaxInt64, StalenessLimit: maxStaleness}}
	replica.Name = "replica-1"
	if describe := g.describe.Load(); describe != nil {
		(*describe)(&replica)
	}
	return status.Cluster{Nodes: []status.Member{replica}}, nil
}

func (g *group) InTouch(voter string) bool { return voter != "lost" }

func (v *voter) Leading() bool { return v.leader.Load() == v }

func (g *group) Mirrors() map[string]string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.records)
}

func (g *group) SetMirror(_ context.Context, database, source string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.set(database, source)
	return nil
}

func (g *group) ReplaceMirror(_ context.Context, database, old, source string) (err error) {
	decide := func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.records[database] == old {
			g.set(database, source)
		} else {
			err = decision.ErrMirrorChanged
		}
	}
	if around := g.around.Load(); around != nil {
		(*around)(source, decide)
	} else {
		decide()
	}
	return err
}

func (g *group) MarkMirror(_ context.Context, database, source string, stale bool, _ time.Time) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records[database] == source && g.stale != stale {
		if g.stale = stale; stale {
			g.marks++
		}
	}
	return nil
}

func (g *group) set(database, source string) {
	g.records[database] = source
	if note := g.recorded.Load(); note != nil {
		(*note)(source)
	}
	if source == "" {
		delete(g.records, database)
	}
}

func (g *group) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if after := g.afterRead.Load(); after != nil {
		defer (*after)(ctx)
	}
	return g.Node.Read(ctx, need)
}

func (g *group) Submit(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (reflog.Position, error) {
	if before := g.beforeSubmit.Load(); before != nil {
		(*before)()
	}
	if g.Mirrors()[p.Database] != p.Mirror && !p.OnlyProperties() {
		return 0, repo.ErrMirrored
	}
	return g.Node.Submit(ctx, p, stage)
}

func (v *voter) copy(source string, follow bool) (mirror.Result, error) {
	return v.Copy(v.t.Context(), mirror.Request{Database: atlas, Source: source, Follow: follow},
		func(uint64, uint64) {})
}

func (v *voter) await(state mirror.State, problem string) {
	v.t.Helper()
	require.Eventually(v.t, func() bool {
		all := v.Statuses()
		return len(all) == 1 && all[0].State == state && strings.Contains(all[0].Error, problem)
	}, time.Minute, 5*time.Millisecond)
}

func refsOf(t *testing.T, node repo.Node) targets {
	refs, _ := remotetest.Refs(t, node, atlas)
	return refs
}

// source is a remote that counts its downloads, and refuses them past a limit.
type source struct {
	*repotest.Node
	*remotetest.Remote
	t                *testing.T
	main             chunk.Addr
	downloads, limit atomic.Int64
	// floor is the position up to which its feed is pruned.
	floor atomic.Uint64
}

func newSource(t *testing.T, origin string, branches int) *source {
	s := &source{Node: repotest.New(serial.Format{}), t: t}
	s.Remote = remotetest.Start(t, s.Node)
	s.limit.Store(1 << 62)
	intercept := func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && s.downloads.Add(1) > s.limit.Load() {
			http.Error(w, "cut", http.StatusBadGateway)
			return false
		}
		return true
	}
	s.Intercept.Store(&intercept)
	s.replace(origin, branches)
	return s
}

// replace swaps all refs for those of a history that begins with origin.
func (s *source) replace(origin string, branches int) {
	remotetest.Set(s.t, s, atlas, func(stage chunk.ReadWriter) targets {
		refs := refsOf(s.t, s)
		for name := range refs {
			refs[name] = chunk.Addr{}
		}
		s.main = dolttest.Commit(s.t, stage, "second", dolttest.Commit(s.t, stage, origin))
		refs[mainRef] = s.main
		for i := range branches {
			refs[fmt.Sprintf("refs/heads/b%05d", i)] = s.main
		}
		return refs
	})
}

func (s *source) commit(ref, content string) {
	remotetest.Set(s.t, s, atlas, func(stage chunk.ReadWriter) targets {
		return targets{ref: dolttest.Commit(s.t, stage, content, s.main)}
	})
}

func (s *source) awaitCopy(g *group) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return maps.Equal(refsOf(s.t, s), refsOf(s.t, g)) }, time.Minute,
		5*time.Millisecond)
}

func TestCopiesDoltsFileRemoteInOneEntry(t *testing.T) {
	v, url := newGroup(t).start(t.TempDir(), nil), "file://"+dolttest.SampleDir(t)
	want, err := dolttest.Sample(t).Refs(t.Context())
	require.NoError(t, err)
	result, err := v.copy(url, false)
	require.NoError(t, err)
	require.Equal(t, want, refsOf(t, v))
	require.Equal(t, mirror.Round{Position: 1, Changes: 3,
		Chunks: uint64(len(dolttest.Reach(t, v, want[mainRef])) + 1)}, result.Round)
	require.Empty(t, v.Mirrors(), "a single copy gives the database back")

	result, err = v.copy(url, false)
	require.NoError(t, err)
	require.Equal(t, mirror.Round{Position: 1}, result.Round)
}

func TestFollowsChurnAcrossLeadersAndOutages(t *testing.T) {
	s, g, random := newSource(t, "origin", 500), newGroup(t), rand.New(rand.NewPCG(5, 6))
	second, first := g.start(t.TempDir(), nil), g.start(t.TempDir(), nil)
	_, err := second.copy(s.URL(atlas), true)
	require.NoError(t, err)
	for i := range 200 {
		if ref := fmt.Sprintf("refs/heads/b%05d", 50*random.IntN(20)); random.IntN(2) == 0 &&
			!refsOf(t, s)[ref].IsZero() {
			remotetest.Point(t, s, atlas, ref, chunk.Addr{})
		} else {
			s.commit(ref, fmt.Sprint(i))
		}
		switch i % 40 {
		case 10:
			g.leader.Store([]*voter{first, second}[i/40%2])
		case 20:
			s.awaitCopy(g)
		case 30:
			_, position := remotetest.Refs(t, g, atlas)
			g.Resync(position, position)
		}
	}
	s.awaitCopy(g)

	s.limit.Store(0)
	remotetest.Point(t, s, atlas, "refs/heads/b00001", chunk.Addr{})
	first.await(mirror.Failing, "502")
	second.await(mirror.OnLeader, "")
	s.limit.Store(1 << 62)
	s.awaitCopy(g)

	_, err = first.copy(s.URL("other"), true)
	require.ErrorContains(t, err, "is a mirror of")
	require.NoError(t, second.Stop(t.Context(), atlas))
	remotetest.Point(t, g, atlas, topic, s.main)
}

func TestASlowRoundCannotReviveWhatANewLeaderDeleted(t *testing.T) {
	s, g := newSource(t, "origin", 0), newGroup(t)
	v := g.start(t.TempDir(), nil)
	remotetest.Point(t, s, atlas, topic, s.main)
	g.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		g.SetFaults(repotest.Faults{})
		require.NoError(t, g.Load(t.Context(), s, atlas, targets{topic: s.main}))
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		remotetest.Point(t, g.Node, atlas, topic, chunk.Addr{})
		return nil
	}})
	result, err := v.copy(s.URL(atlas), false)
	require.NoError(t, err)
	require.EqualValues(t, 3, result.Position)
	require.Equal(t, targets{mainRef: s.main}, refsOf(t, g))
}

func TestOneChangeCostsTheSameAmongManyBranches(t *testing.T) {
	s, g := newSource(t, "origin", 20_000), newGroup(t)
	g.start(t.TempDir(), map[string]string{atlas: s.URL(atlas)}).await(mirror.Following, "")
	s.downloads.Store(0)
	s.commit("refs/heads/b10000", "new")
	s.awaitCopy(g)
	require.LessOrEqual(t, s.downloads.Load(), int64(8))
}

func TestAnEmptyOrUnrelatedSourceChangesNothing(t *testing.T) {
	s, g := newSource(t, "origin", 100), newGroup(t)
	v := g.start(t.TempDir(), nil)
	_, err := v.copy(s.URL("absent"), true)
	require.ErrorIs(t, err, mirror.ErrEmptySource)
	require.Empty(t, v.Mirrors())
	_, err = v.copy(s.URL(atlas), true)
	require.NoError(t, err)
	before := refsOf(t, g)

	s.replace("another origin", 0)
	v.await(mirror.Failing, "shares no history")
	remotetest.Point(t, s, atlas, mainRef, chunk.Addr{})
	v.await(mirror.Failing, "has no branches")
	require.Equal(t, before, refsOf(t, g))

	// The same history is accepted even if no ref stays.
	s.replace("origin", 0)
	s.commit(mainRef, "third")
	s.awaitCopy(g)
}

func TestAnInterruptedCopyResumesAfterARestart(t *testing.T) {
	s, g, dir := newSource(t, "origin", 0), newGroup(t), t.TempDir()
	content := make([]byte, 40<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	s.commit(mainRef, string(content))
	_, err := newGroup(t).start(t.TempDir(), nil).copy(s.URL(atlas), false)
	require.NoError(t, err)
	whole := s.downloads.Swap(0)

	s.limit.Store(whole - 5)
	_, err = g.start(dir, nil).copy(s.URL(atlas), false)
	require.ErrorContains(t, err, "502")
	require.Empty(t, refsOf(t, g))

	s.downloads.Store(0)
	s.limit.Store(whole * 2 / 3)
	_, err = g.start(dir, nil).copy(s.URL(atlas), false)
	require.NoError(t, err)
	require.Equal(t, refsOf(t, s), refsOf(t, g))
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

// Another voter may finish the copy, and then nothing on this one asks for the download again.
func TestAnAbandonedDownloadIsRemoved(t *testing.T) {
	dir := t.TempDir()
	abandoned, recent := filepath.Join(dir, "abandoned"), filepath.Join(dir, "recent")
	for _, download := range []string{abandoned, recent} {
		require.NoError(t, os.Mkdir(download, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(download, "part-1"), nil, 0o600))
	}
	require.NoError(t, os.Chtimes(abandoned, time.Time{}, time.Now().AddDate(0, 0, -8)))
	newGroup(t).start(dir, nil)
	require.Eventually(t, func() bool { _, err := os.Stat(abandoned); return err != nil }, time.Minute,
		5*time.Millisecond)
	require.DirExists(t, recent)
}

func TestPasswordsStayOutOfSight(t *testing.T) {
	s, v := newSource(t, "origin", 0), newGroup(t).start(t.TempDir(), nil)
	for _, bad := range []string{"http://reader:hush@" + s.Address + "/atlas", "http://reader:hush",
		"ftp://reader:hush@host/atlas",
		"http://reader:12/hush@host/atlas", "http://reader:hush%@host/atlas", "file://relative/hush"} {
		_, err := v.copy(bad, true)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hush")
	}
	result, err := v.copy("http://reader:"+remotetest.Password+"@"+s.Address+"/atlas", true)
	require.NoError(t, err)
	s.commit(topic, "needs the password again")
	s.awaitCopy(v.group)
	shown, err := json.Marshal([]any{result, v.Statuses(), v.Mirrors()})
	require.NoError(t, err)
	require.NotContains(t, string(shown), remotetest.Password)
}

func TestFollowsWhatDoltPushesToAFileRemote(t *testing.T) {
	dolt, dir, g := dolttest.NewDolt(t), dolttest.SampleDir(t), newGroup(t)
	g.start(t.TempDir(), map[string]string{atlas: "file://" + dir}).await(mirror.Following, "")
	dolt.Run("clone", "file://"+dir, atlas)
	dolt = dolt.In(atlas)
	dolt.Query("DELETE FROM visits; CALL dolt_commit('-am', 'Forget'); CALL dolt_push('origin', 'main')")
	dolt.Run("push", "origin", ":survey")
	head := dolt.Query("SELECT hashof('main')")
	require.Eventually(t, func() bool { refs := refsOf(t, g); return len(refs) == 2 && refs[mainRef].String() == head },
		time.Minute, 5*time.Millisecond)
}
