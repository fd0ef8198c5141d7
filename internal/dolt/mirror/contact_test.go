package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func (g *group) mark() (stale bool, times int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stale, g.marks
}

func (g *group) awaitStale(want bool) {
	g.t.Helper()
	require.Eventually(g.t, func() bool { stale, _ := g.mark(); return stale == want }, time.Minute, 5*time.Millisecond)
}

func TestAMirrorIsStaleWhileItsSourceIsOfNoUse(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(*story) (end func()){
		"it refuses": func(s *story) func() {
			s.dolt.Cut.Store(true)
			return func() { s.dolt.Cut.Store(false) }
		},
		"it hangs": func(s *story) func() {
			resumed := make(chan struct{})
			s.dolt.BeforeAnswer.Store(new(func(r *http.Request) { _ = parallel.Await(r.Context(), resumed) }))
			return func() { close(resumed) }
		},
		"a change after a big one is refused": func(s *story) func() {
			s.voter.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return errors.New("protected") }})
			s.dolt.Set(targets{topic: s.dolt.NewCommit(noise(0, 1<<20))})
			return func() { s.voter.SetFaults(repotest.Faults{}) }
		},
		"it was restored": func(s *story) func() {
			backup := s.dolt.Backup()
			s.change(mainRef, s.dolt.NewCommit("lost"))
			s.dolt.Restore(backup)
			return func() { s.voter.insist(s.dolt.URL(), true) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			s.voter.await(mirror.Following, "")
			end := outage(s)
			s.voter.awaitStale(true)

			s.voter = s.voter.start(t.TempDir(), nil)
			require.Never(t, func() bool { stale, _ := s.voter.mark(); return !stale }, maxStaleness/2, time.Millisecond,
				"a new leader has not reached the source either")
			end()
			s.voter.awaitStale(false)
		})
	}
}

func TestAMirrorThatWaitsForItsOwnClusterIsNotStale(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*story) (end func()){
		"a write hangs": func(s *story) func() {
			resumed := make(chan struct{})
			s.voter.beforeSubmit.Store(new(func() { _ = parallel.Await(s.Context(), resumed) }))
			return sync.OnceFunc(func() { close(resumed) })
		},
		"writes are refused": func(s *story) func() {
			s.voter.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return repo.ErrUnavailable }})
			return func() { s.voter.SetFaults(repotest.Faults{}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			s.voter.await(mirror.Following, "")
			end := trouble(s)
			s.dolt.Set(targets{topic: s.dolt.Main})
			require.Never(t, func() bool { _, times := s.voter.mark(); return times > 0 }, 3*maxStaleness, 10*time.Millisecond)
			end()
			s.voter.awaitLog("create topic")
		})
	}
}

func TestACopyThatDiedWithItsVoterGivesTheDatabaseBack(t *testing.T) {
	t.Parallel()
	g := newGroup(t)
	restarted := g.start(t.TempDir(), nil)
	g.start(t.TempDir(), nil)
	for _, voter := range []string{restarted.name, "lost", "busy"} {
		require.NoError(t, g.SetMirror(t.Context(), voter, "once http://source/atlas "+voter+" 1"))
	}
	require.Eventually(t, func() bool { return len(g.Mirrors()) == 1 }, time.Minute, 5*time.Millisecond)
	require.Contains(t, g.Mirrors(), "busy")
}

func TestAStaleMirrorStaysSoUntilItHasReplayedTheJournalThatACollectionBegan(t *testing.T) {
	t.Parallel()
	s := newStory(t, false)
	s.change(topic, s.dolt.Main)
	s.dolt.Cut.Store(true)
	s.voter.awaitStale(true)
	s.dolt.Collect()
	s.dolt.Set(targets{mainRef: s.dolt.NewCommit("later")})
	s.dolt.Set(targets{topic: {}})

	// The first entry takes the journal's first root, and the second is held up.
	var entries atomic.Int64
	held, resumed := make(chan struct{}), make(chan struct{})
	s.voter.beforeSubmit.Store(new(func() {
		if entries.Add(1) == 2 {
			close(held)
			_ = parallel.Await(s.Context(), resumed)
		}
	}))
	s.dolt.Cut.Store(false)
	<-held
	require.Contains(t, refsOf(t, s.voter), topic)
	require.Never(t, func() bool { stale, _ := s.voter.mark(); return !stale }, maxStaleness/2, time.Millisecond)
	close(resumed)
	s.voter.awaitStale(false)
	require.NotContains(t, refsOf(t, s.voter), topic)
}

func TestACommandThatFailsDoesNotPutStalenessOff(t *testing.T) {
	t.Parallel()
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	s.dolt.Cut.Store(true)
	require.Eventually(t, func() bool {
		_, err := s.voter.copy(s.dolt.URL(), true)
		stale, _ := s.voter.mark()
		return err != nil && stale
	}, time.Minute, maxStaleness/4)
}

func TestAMirrorOfANodeThatServesWithoutProofGrowsStale(t *testing.T) {
	t.Parallel()
	s, g := clusterNode(t), newGroup(t)
	v := g.start(t.TempDir(), nil)
	v.insist(s.URL(atlas), true)
	v.await(mirror.Following, "")
	s.SetFaults(repotest.Faults{Unproven: true})
	g.awaitStale(true)
	s.SetFaults(repotest.Faults{})
	g.awaitStale(false)
}

func TestAMirrorGetsThroughALongJournalOverALinkThatKeepsBreaking(t *testing.T) {
	t.Parallel()
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	s.voter.leader.Store(nil)
	s.voter.await(mirror.OnLeader, "")
	s.dolt.Edit(func(k *disk) {
		for len(k.Journal) < 30<<20 {
			k.Journal = journal.Record{Payload: make([]byte, 1<<20)}.Append(k.Journal)
		}
	})
	s.dolt.Set(targets{topic: s.dolt.Main})
	// A download is refused after each 12 MiB or so, which fails its round.
	var downloads atomic.Int64
	s.dolt.BeforeAnswer.Store(new(func(r *http.Request) {
		if r.Method == http.MethodGet && downloads.Add(1)%200 == 0 {
			r.Header.Set("If-Match", `"another"`)
		}
	}))
	s.voter.leader.Store(s.voter)
	s.voter.awaitLog("create topic")
}

func TestTwoFailuresWithProgressBetweenThemAreNotOneOutage(t *testing.T) {
	t.Parallel()
	const part = 8 << 20 // what one round reads of a journal
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	s.voter.leader.Store(nil)
	s.voter.await(mirror.OnLeader, "")
	padTo := func(size int) {
		s.dolt.Edit(func(k *disk) {
			for len(k.Journal) < size {
				k.Journal = journal.Record{Payload: make([]byte, 1<<20)}.Append(k.Journal)
			}
		})
	}
	padTo(part * 3 / 2)
	s.dolt.Set(targets{}) // a root that changes no ref
	padTo(part * 4)
	s.dolt.Set(targets{topic: s.dolt.Main})

	// One download fails in the journal's first part, and one in its fourth.
	var failures atomic.Int64
	var inSecondPart atomic.Bool
	s.dolt.BeforeAnswer.Store(new(func(r *http.Request) {
		var offset int64
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &offset) // a call has no range
		inSecondPart.CompareAndSwap(false, offset > part*5/4)
		if offset > part/2 && failures.CompareAndSwap(0, 1) || offset > part*7/2 && failures.CompareAndSwap(1, 2) {
			r.Header.Set("If-Match", `"another"`)
		}
	}))
	// The mirror is held up in its own cluster: at that root, and before its one entry.
	held, resumed := make(chan struct{}), make(chan struct{})
	holdOnce := sync.OnceFunc(func() { close(held); _ = parallel.Await(s.Context(), resumed) })
	s.voter.afterRead.Store(new(func(context.Context) {
		if inSecondPart.Load() {
			holdOnce()
		}
	}))
	submitting, submit := make(chan struct{}), make(chan struct{})
	s.voter.beforeSubmit.Store(new(sync.OnceFunc(func() { close(submitting); _ = parallel.Await(s.Context(), submit) })))
	wasMarked := func() bool { _, times := s.voter.mark(); return times > 0 }

	s.voter.leader.Store(s.voter)
	<-held
	require.EqualValues(t, 1, failures.Load())
	require.Never(t, wasMarked, 2*maxStaleness, 10*time.Millisecond)
	close(resumed)
	<-submitting
	require.EqualValues(t, 2, failures.Load())
	require.Never(t, wasMarked, maxStaleness/2, 10*time.Millisecond)
	close(submit)
	s.voter.awaitLog("create topic")
}
