package mirror_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// firstCommit is the ref that Dolt gives each database that it makes, and that a clone lacks.
const firstCommit = "refs/internal/create"

// grow adds some MiB of chunks that no root reaches to the journal.
func (d *fakeDolt) grow(mebibytes int) {
	d.Edit(func(k *disk) {
		for range mebibytes {
			k.Journal = journal.Record{Payload: make([]byte, 1<<20)}.Append(k.Journal)
		}
	})
}

func TestAClonesFirstDeleteIsNotTakenWhenItEndsARead(t *testing.T) {
	s := newStory(t, false)
	s.change(draft, s.dolt.Main)
	s.change(topic, s.dolt.Main)
	require.True(t, s.pauses(func() {
		s.dolt.Set(targets{draft: {}})
		s.dolt.grow(9)
		s.dolt.Set(targets{mainRef: {}})
		s.dolt.Set(targets{topic: {}})
		s.dolt.Set(targets{mainRef: s.dolt.Main, tracking: s.dolt.Main})
	}))
	s.voter.await(mirror.Paused, "replaced by a clone")
}

func TestAUsersDeleteThatEndsAReadIsFollowed(t *testing.T) {
	for _, padding := range []int{9, 25} {
		d, v := followFakeDolt(t)
		d.Set(targets{draft: d.Main})
		v.awaitLog("create draft")
		v.during(d, func() {
			d.Set(targets{draft: {}})
			d.grow(padding)
			d.Set(targets{topic: d.Main})
		})
		v.awaitLog("create draft", "delete draft", "create topic")
	}
}

// newOriginalStory has a server that was not made by a clone, and whose main has the latest change.
func newOriginalStory(t *testing.T, pushes bool) *story {
	s := newStory(t, pushes)
	s.dolt.Write(targets{firstCommit: s.dolt.Main}, pushes)
	s.change(topic, s.dolt.NewCommit("work"))
	s.change(mainRef, s.dolt.NewCommit("the latest change"))
	return s
}

func TestACloneThatWasCollectedDeletesNoBranch(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newOriginalStory(t, pushes)
		require.True(t, s.pauses(func() {
			s.dolt.rebuild(targets{mainRef: s.refs[mainRef], tracking: s.refs[topic]})
			s.dolt.Collect()
		}))
		s.voter.await(mirror.Paused, "delete branch 'topic'")
	}
}

func TestADeleteThatLeavesOneBranchOfAnOriginalIsFollowedAfterACollection(t *testing.T) {
	s := newOriginalStory(t, false)
	require.False(t, s.pausesWhileWatching(func() {
		s.dolt.Set(targets{topic: {}, tracking: s.refs[topic]})
		s.dolt.Collect()
	}))
}

func TestACloneThatLostNothingIsThenFollowedLikeAnySource(t *testing.T) {
	s := newOriginalStory(t, true)
	_, before := remotetest.Refs(t, s.voter, atlas)
	s.dolt.Push(targets{firstCommit: {}})
	require.Eventually(t, func() bool { _, now := remotetest.Refs(t, s.voter, atlas); return now > before },
		30*time.Second, time.Millisecond, "the cursor must move to the clone")
	s.change(topic, chunk.Addr{})
}

// clone adds to the server's files what `dolt clone` does to its copy of them. It ends with main and the other refs.
func (s *story) clone(others targets) {
	for _, branch := range slices.Sorted(maps.Keys(s.refs)) {
		s.dolt.Write(targets{branch: {}}, s.pushes)
	}
	others[mainRef] = s.refs[mainRef]
	s.dolt.Write(others, s.pushes)
}

// move gives the source a new URL, after changes that no leader saw, and reports whether the mirror paused.
func (s *story) move(changes func()) bool {
	s.voter.unwatched(changes)
	s.voter = s.voter.start(s.TempDir(), map[string]string{atlas: s.dolt.URL() + "-again"}) // the server ignores the name
	return s.voter.pausesOrLeaves(s.refs)
}

// A clone has its source's files, and its user may remove its remote or check out more branches.
func TestAnotherURLOfWhatMayBeACloneLosesNothing(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		for _, checksOut := range []bool{false, true} {
			s := newStory(t, pushes)
			s.change(topic, s.dolt.NewCommit("work"))
			s.change(draft, s.dolt.Main)
			s.change(mainRef, s.dolt.NewCommit("the latest change"))
			others := targets{}
			if checksOut {
				others = targets{draft: s.refs[draft], tracking: s.refs[topic]}
			}
			require.True(t, s.move(func() { s.clone(others) }))
		}
	}
}

func TestAnotherURLOfWhatMayBeACloneBringsNewBranches(t *testing.T) {
	s := newStory(t, true)
	s.change(mainRef, s.dolt.NewCommit("work"))
	require.False(t, s.move(func() {
		s.voter.Prune()
		s.dolt.Push(targets{draft: s.dolt.Main})
	}))
	s.voter.await(mirror.Following, "")
}

func TestAJournalLeadsOnAtAnotherURL(t *testing.T) {
	s := newStory(t, false)
	s.dolt.Set(targets{"refs/remotes/origin/main": s.dolt.Main}) // the server itself began as a clone
	s.change(topic, s.dolt.Main)
	require.False(t, s.move(func() {
		s.dolt.Set(targets{topic: {}})
		s.dolt.Set(targets{draft: s.dolt.Main})
		s.dolt.Set(targets{draft: {}})
		s.dolt.Set(targets{mainRef: s.dolt.NewCommit("later")})
	}))
	s.voter.awaitLog("create topic", "delete topic", "create draft", "delete draft", "move main")
}

func TestACloneWhoseJournalBeginsAfterTheCursorDeletesNoBranch(t *testing.T) {
	for _, everHadJournal := range []bool{true, false} {
		s := newStory(t, !everHadJournal)
		s.change(topic, s.dolt.NewCommit("work"))
		work := s.dolt.NewCommit("the latest change")
		s.change(mainRef, work)
		s.dolt.Collect()
		require.Eventually(t, func() bool { return !s.voter.Statuses()[0].Exact }, 30*time.Second, time.Millisecond)
		require.True(t, s.pauses(func() {
			s.dolt.Push(targets{mainRef: dolttest.Commit(t, s.dolt.Chunks, "unseen", work)})
			s.dolt.Edit(func(k *disk) { k.Collected = false })
			s.pushes = false
			s.clone(targets{})
		}))
		s.voter.await(mirror.Paused, "delete branch 'topic'")
	}
}

func TestTheWipeWithWhichASourceBeganPausesNothing(t *testing.T) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	d.Set(targets{mainRef: {}})
	d.Set(targets{mainRef: d.Main, topic: d.Main})
	v.insist(d.URL(), true)
	v.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if p.Updates[0].Name == draft {
			return reflog.ErrInvalid // so that states are compared
		}
		return nil
	}})
	v.during(d, func() {
		d.Set(targets{draft: d.Main})
		d.Set(targets{draft: {}, topic: {}})
	})
	v.awaitLog("delete topic, gap")
}
