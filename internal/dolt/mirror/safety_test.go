package mirror_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func (v *voter) insist(source string, follow bool) {
	request := mirror.Request{Database: atlas, Source: source, Follow: follow, Yes: true}
	_, err := v.Copy(v.t.Context(), request, func(uint64, uint64) {})
	require.NoError(v.t, err)
}

func (g *group) url() string { return remotetest.StartIn(g.t, g.Node, g.id).URL(atlas) }

// backup returns a source with the same refs, and only the chunks that they reach.
func (s *source) backup() *source {
	b := &source{Node: repotest.New(serial.Format{}), t: s.t, main: s.main}
	require.NoError(s.t, b.Load(s.t.Context(), s, atlas, refsOf(s.t, s)))
	b.Remote = remotetest.Start(s.t, b.Node)
	return b
}

// answerFrom makes the source's address lead to another, and ends the streams that are open.
func (s *source) answerFrom(other *source) {
	intercept := func(w http.ResponseWriter, r *http.Request) bool {
		other.Server().ServeHTTP(w, r)
		return false
	}
	s.Intercept.Store(&intercept)
	s.Restart(s.t)
}

func TestAClusterDoesNotFollowItsOwnData(t *testing.T) {
	a, b, c := newGroup(t).start(t.TempDir(), nil), newGroup(t).start(t.TempDir(), nil),
		newGroup(t).start(t.TempDir(), nil)
	a.insist(newSource(t, "origin", 0).URL(atlas), false)
	b.insist(a.url(), true)
	c.insist(b.url(), true)
	for _, source := range []*voter{a, b, c} {
		for _, follow := range []bool{true, false} {
			_, err := a.copy(source.url(), follow)
			require.ErrorIs(t, err, mirror.ErrOwnData)
		}
	}
	require.Empty(t, a.Mirrors())
	_, err := a.Copy(t.Context(), mirror.Request{Database: "fork", Source: a.url()}, func(uint64, uint64) {})
	require.NoError(t, err, "a single copy under another name is no loop")

	require.NoError(t, b.Stop(t.Context(), atlas))
	a.insist(b.url(), true)
}

func TestARestoredSourcePausesTheMirror(t *testing.T) {
	for name, work := range map[string]func(*source){
		"a commit":     func(s *source) { s.commit(mainRef, "later") },
		"a new branch": func(s *source) { s.commit(topic, "later") },
		"a delete":     func(s *source) { remotetest.Point(s.t, s, atlas, "refs/heads/b00000", chunk.Addr{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s, g := newSource(t, "origin", 2), newGroup(t)
			configured := map[string]string{atlas: s.URL(atlas)}
			v, backup := g.start(t.TempDir(), configured), s.backup()
			s.awaitCopy(g)
			work(s)
			s.awaitCopy(g)
			s.answerFrom(backup)
			v.await(mirror.Paused, "restored from an older backup")

			next := g.start(t.TempDir(), configured)
			next.await(mirror.Paused, "--yes")
			_, err := next.copy(s.URL(atlas), true)
			require.ErrorIs(t, err, mirror.ErrWouldLose)
			next.await(mirror.Paused, "restored")
			require.Equal(t, refsOf(t, s), refsOf(t, g))

			next.insist(s.URL(atlas), true)
			backup.commit(topic, "after the restore")
			backup.awaitCopy(g)
		})
	}
}

func TestRewritesAtTheSourceDoNotPauseTheMirror(t *testing.T) {
	s, g := newSource(t, "origin", 1), newGroup(t)
	g.start(t.TempDir(), nil).insist(s.URL(atlas), true)
	s.commit(topic, "work")
	work := refsOf(t, s)[topic]
	for _, target := range []chunk.Addr{work, s.main, {}, work, {}, work} {
		if refsOf(t, s)[topic] != target {
			remotetest.Point(t, s, atlas, topic, target)
		}
		s.awaitCopy(g)
	}

	// A delete that is collected before the mirror looks is no restore, as long as later work stands.
	s.commit(mainRef, "later")
	s.awaitCopy(g)
	deleted := s.backup()
	remotetest.Point(t, deleted, atlas, topic, chunk.Addr{})
	collected := deleted.backup()
	s.answerFrom(collected)
	collected.awaitCopy(g)
}

func TestACopyShowsWhatItWouldUndo(t *testing.T) {
	s, v := newSource(t, "origin", 1), newGroup(t).start(t.TempDir(), nil)
	v.insist(s.URL(atlas), false)
	s.commit(mainRef, "forwards")
	_, err := v.copy(s.URL(atlas), false)
	require.NoError(t, err)

	remotetest.Set(t, v, atlas, func(stage chunk.ReadWriter) targets {
		ours := dolttest.Commit(t, stage, "ours", refsOf(t, v)[mainRef])
		return targets{mainRef: ours, topic: ours, "refs/heads/b00000": {}}
	})
	before := refsOf(t, v)
	for _, follow := range []bool{false, true} {
		_, err = v.copy(s.URL(atlas), follow)
		require.ErrorIs(t, err, mirror.ErrWouldLose)
		require.Regexp(t, "(?s)bring back the deleted branch 'b00000'.*force branch 'main'.*delete branch 'topic'", err)
		require.Equal(t, before, refsOf(t, v))
		require.Empty(t, v.Mirrors())
	}
	v.insist(s.URL(atlas), false)
	require.Equal(t, refsOf(t, s), refsOf(t, v))
}

func TestATwinOrALostDefaultHoldsUpNothingElse(t *testing.T) {
	s, v := newSource(t, "origin", 0), newGroup(t).start(t.TempDir(), nil)
	const fix, twin = "refs/heads/Fix", "refs/heads/fix"
	require.NoError(t, s.Load(t.Context(), s, atlas, targets{fix: s.main, twin: s.main}))
	v.insist(s.URL(atlas), true)
	v.await(mirror.Failing, "'fix' is left out")
	require.Equal(t, targets{mainRef: s.main, fix: s.main}, refsOf(t, v))
	remotetest.Point(t, s, atlas, fix, chunk.Addr{})
	s.awaitCopy(v.group)
	v.await(mirror.Following, "")

	remotetest.Set(t, s, atlas, func(chunk.ReadWriter) targets { return targets{mainRef: {}, topic: s.main} })
	v.await(mirror.Failing, "stays here as the default")
	require.Eventually(t, func() bool { return len(refsOf(t, v)) == 3 }, time.Minute, 5*time.Millisecond)
	require.Contains(t, refsOf(t, v), mainRef)
}

func TestANamesakeOfAProtectedRefHoldsUpNothingElse(t *testing.T) {
	const branch, tag = "refs/heads/v1", "refs/tags/v1"
	for name, c := range map[string]struct {
		roots   [][]string
		arrives string
	}{
		"the branch first": {[][]string{{branch}, {tag}}, branch},
		"the tag first":    {[][]string{{tag}, {branch}}, tag},
		"both at once":     {[][]string{{branch, tag}}, branch},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, false)
			view, err := s.voter.Read(t.Context(), repo.Need{})
			require.NoError(t, err)
			defer view.Release()
			policy, err := new(access.Policies).At(view)
			require.NoError(t, err)
			protect, err := policy.Propose(access.Edit{Action: access.Protect, Pattern: atlas + "/v*"}, s.dolt.Main)
			require.NoError(t, err)
			_, err = s.voter.Node.Submit(t.Context(), protect, nil)
			require.NoError(t, err)
			tagged, err := s.dolt.Chunks.Put(t.Context(), (&serial.Tag{Commit: s.dolt.Main}).Encode())
			require.NoError(t, err)

			all := targets{branch: s.dolt.Main, tag: tagged}
			for _, refs := range c.roots {
				root := targets{}
				for _, ref := range refs {
					root[ref] = all[ref]
				}
				s.dolt.Set(root)
			}
			s.refs[c.arrives] = all[c.arrives]
			s.change(topic, s.dolt.Main)
			s.voter.await(mirror.Failing, "a branch and a tag 'v1'")

			delete(all, c.arrives)
			for later := range all {
				s.change(later, chunk.Addr{})
			}
			s.voter.await(mirror.Following, "")
		})
	}
}

func TestACopyRidesOutErrorsAndFollowsRedirects(t *testing.T) {
	s, v := newSource(t, "origin", 0), newGroup(t).start(t.TempDir(), nil)
	var calls atomic.Int64
	var redirected sync.Map
	intercept := func(w http.ResponseWriter, r *http.Request) bool {
		if calls.Add(1)%4 == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return false
		}
		if _, again := redirected.LoadOrStore(r.URL.String(), true); r.Method == http.MethodGet && !again {
			http.Redirect(w, r, r.URL.String(), http.StatusTemporaryRedirect)
			return false
		}
		return true
	}
	s.Intercept.Store(&intercept)
	v.insist(s.URL(atlas), false)
	require.Equal(t, refsOf(t, s), refsOf(t, v))
}
