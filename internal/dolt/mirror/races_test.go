package mirror_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// delayPause restores the source, and returns when the leader is about to record its pause. That waits for the result
// to be called, which returns once the leader's job has ended.
func (s *story) delayPause() (other *voter, proceed func()) {
	leader := s.voter
	other = leader.start(s.TempDir(), nil)
	leader.leader.Store(leader)
	other.await(mirror.OnLeader, "")
	backup := s.dolt.Backup()
	s.change(mainRef, s.dolt.NewCommit("lost"))

	reached, released, decided := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var first sync.Once
	around := func(record string, decide func()) {
		delayed := false
		if strings.HasPrefix(record, "paused") {
			first.Do(func() { delayed = true })
		}
		if delayed {
			close(reached)
			_ = parallel.Await(s.Context(), released)
			defer close(decided)
		}
		decide()
	}
	leader.around.Store(&around)
	s.dolt.Restore(backup)
	<-reached
	return other, sync.OnceFunc(func() {
		close(released)
		<-decided
	})
}

func TestALatePauseUndoesNoConsent(t *testing.T) {
	for _, pauseComes := range []string{"before the entry", "after the command"} {
		t.Run(pauseComes, func(t *testing.T) {
			s := newStory(t, false)
			other, pause := s.delayPause()
			if pauseComes == "before the entry" {
				other.beforeSubmit.Store(&pause)
			}
			request := mirror.Request{Database: atlas, Source: s.dolt.URL(), Follow: true, Yes: true}
			_, err := other.Copy(t.Context(), request, func(uint64, uint64) {})
			require.NoError(t, err)
			pause()
			require.Regexp(t, "^follow ", other.Mirrors()[atlas])
			s.refs = targets{mainRef: s.dolt.Main}
			s.change(topic, s.dolt.Main)
		})
	}
}

func TestALatePauseDoesNotBringAStoppedMirrorBack(t *testing.T) {
	other, pause := newStory(t, false).delayPause()
	require.NoError(t, other.Stop(t.Context(), atlas))
	pause()
	require.Empty(t, other.Mirrors())
}

func TestFollowFailsIfTheMirrorIsStoppedBeforeItsLastStep(t *testing.T) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	around := func(record string, decide func()) {
		if strings.HasPrefix(record, "follow") {
			require.NoError(t, v.SetMirror(t.Context(), atlas, ""))
		}
		decide()
	}
	v.around.Store(&around)
	_, err := v.copy(d.URL(), true)
	require.ErrorContains(t, err, "was stopped")
	require.Never(t, func() bool { return len(v.Mirrors()) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
}

func TestDeletesInOtherDatabasesDoNotHoldAMirrorUp(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		remotetest.DeleteDuringEachWrite(t, s.voter.Node, atlas)
		s.change(topic, s.dolt.Main)
	}
}

func TestADeposedLeadersCreationDoesNotOutliveALaterDelete(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		reached, released := make(chan struct{}), make(chan struct{})
		var delayed atomic.Bool
		s.voter.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
			if delayed.Swap(true) {
				return nil
			}
			close(reached)
			_ = parallel.Await(t.Context(), released)
			return nil
		}})
		s.dolt.Write(targets{topic: s.dolt.Main}, pushes)
		<-reached
		deposed := s.voter
		s.voter = deposed.start(t.TempDir(), nil)
		require.Eventually(t, func() bool { return len(refsOf(t, s.voter)) == 2 }, time.Minute, time.Millisecond)
		s.change(topic, chunk.Addr{})
		close(released)
		deposed.await(mirror.OnLeader, "")
		require.Equal(t, s.refs, refsOf(t, s.voter))
	}
}

func TestFollowRunAgainEndsAlthoughTheSourceNeverRests(t *testing.T) {
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	s.voter.leader.Store(nil)
	s.voter.await(mirror.OnLeader, "")
	s.dolt.Set(targets{draft: s.dolt.Main})
	// The source gains a root before each read of its journal.
	var commits atomic.Int64
	s.dolt.BeforeAnswer.Store(new(func(r *http.Request) {
		if r.Method == http.MethodGet && commits.Load() < 1000 {
			s.dolt.Set(targets{topic: s.dolt.NewCommit(fmt.Sprint(commits.Add(1)))})
		}
	}))
	_, err := s.voter.copy(s.dolt.URL(), true)
	require.NoError(t, err)
	require.Less(t, commits.Load(), int64(1000))
	require.Contains(t, refsOf(t, s.voter), draft)
}

func TestFollowRunAgainEndsAlthoughTheLeaderIsAlwaysAhead(t *testing.T) {
	t.Run("plain", func(t *testing.T) { followBehindTheLeader(newStory(t, false), false) })
	t.Run("without a journal", func(t *testing.T) { followBehindTheLeader(newStory(t, true), false) })
	t.Run("with consent", func(t *testing.T) { followBehindTheLeader(newStory(t, false), true) })
}

func followBehindTheLeader(s *story, yes bool) {
	t, g := s.T, s.voter.group
	other := s.voter
	leader := g.start(t.TempDir(), nil)
	leader.await(mirror.Following, "")
	other.await(mirror.OnLeader, "")
	// After each of the command's looks at the database, the leader copies one more commit.
	var commits atomic.Int64
	g.afterRead.Store(new(func(ctx context.Context) {
		if ctx.Value(commandKey{}) != nil && commits.Load() < 100 {
			s.change(topic, s.dolt.NewCommit(fmt.Sprint(commits.Add(1))))
		}
	}))
	request := mirror.Request{Database: atlas, Source: s.dolt.URL(), Follow: true, Yes: yes}
	_, err := other.Copy(context.WithValue(t.Context(), commandKey{}, true), request, func(uint64, uint64) {})
	require.NoError(t, err)
	require.Less(t, commits.Load(), int64(100))
}

type commandKey struct{}

func TestFollowRunAgainIsNotEndedByALeaderThatHasOnlyAnEarlierState(t *testing.T) {
	s, g := clusterNode(t), newGroup(t)
	other := g.start(t.TempDir(), nil)
	other.insist(s.URL(atlas), true)
	other.await(mirror.Following, "")
	g.leader.Store(nil)
	other.await(mirror.OnLeader, "")
	s.commit(mainRef, "earlier")
	// Once the command has its view, another copies the source. That changes again before the command asks it.
	var reads atomic.Int64
	g.afterRead.Store(new(func(ctx context.Context) {
		if ctx.Value(commandKey{}) != nil && reads.Add(1) == 2 { // the first looks for a place in a journal
			leader := g.start(t.TempDir(), nil)
			leader.await(mirror.Following, "")
			g.leader.Store(nil)
			leader.await(mirror.OnLeader, "")
			s.commit(mainRef, "later")
		}
	}))
	request := mirror.Request{Database: atlas, Source: s.URL(atlas), Follow: true}
	_, err := other.Copy(context.WithValue(t.Context(), commandKey{}, true), request, func(uint64, uint64) {})
	require.NoError(t, err)
	require.Equal(t, refsOf(t, s), refsOf(t, g))
}
