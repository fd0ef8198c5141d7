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

// pad adds some MiB of chunks that no root reaches to the journal.
func (d *fakeDolt) pad(mebibytes int) {
	d.edit(func(k *disk) {
		for range mebibytes {
			k.journal = journal.Record{Payload: make([]byte, 1<<20)}.Append(k.journal)
		}
	})
}

func TestAClonesFirstDeleteIsNotTakenWhenItEndsARead(t *testing.T) {
	s := newStory(t, false)
	s.change(draft, s.dolt.main)
	s.change(topic, s.dolt.main)
	require.True(t, s.pauses(func() {
		s.dolt.set(targets{draft: {}})
		s.dolt.pad(9)
		s.dolt.set(targets{mainRef: {}})
		s.dolt.set(targets{topic: {}})
		s.dolt.set(targets{mainRef: s.dolt.main, tracking: s.dolt.main})
	}))
	s.voter.await(mirror.Paused, "replaced by a clone")
}

func TestAUsersDeleteThatEndsAReadIsFollowed(t *testing.T) {
	for _, padding := range []int{9, 25} {
		d, v := followFakeDolt(t)
		d.set(targets{draft: d.main})
		v.awaitLog("create draft")
		v.during(d, func() {
			d.set(targets{draft: {}})
			d.pad(padding)
			d.set(targets{topic: d.main})
		})
		v.awaitLog("create draft", "delete draft", "create topic")
	}
}

// newOriginalStory has a server that was not made by a clone, and whose main has the latest change.
func newOriginalStory(t *testing.T, pushes bool) *story {
	s := newStory(t, pushes)
	s.dolt.write(targets{firstCommit: s.dolt.main}, pushes)
	s.change(topic, s.dolt.commit("work"))
	s.change(mainRef, s.dolt.commit("the latest change"))
	return s
}

func TestACloneThatWasCollectedDeletesNoBranch(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newOriginalStory(t, pushes)
		require.True(t, s.pauses(func() {
			s.dolt.rebuild(targets{mainRef: s.refs[mainRef], tracking: s.refs[topic]})
			s.dolt.collect()
		}))
		s.voter.await(mirror.Paused, "delete branch 'topic'")
	}
}

func TestADeleteThatLeavesOneBranchOfAnOriginalIsFollowedAfterACollection(t *testing.T) {
	s := newOriginalStory(t, false)
	require.False(t, s.pauses(func() {
		s.dolt.set(targets{topic: {}, tracking: s.refs[topic]})
		s.dolt.collect()
	}))
}

func TestACloneThatLostNothingIsThenFollowedLikeAnySource(t *testing.T) {
	s := newOriginalStory(t, true)
	_, before := remotetest.Refs(t, s.voter, atlas)
	s.dolt.push(targets{firstCommit: {}})
	require.Eventually(t, func() bool { _, now := remotetest.Refs(t, s.voter, atlas); return now > before },
		30*time.Second, time.Millisecond, "the cursor must move to the clone")
	s.change(topic, chunk.Addr{})
}

// clone adds to the server's files what `dolt clone` does to its copy of them. It ends with main and the other refs.
func (s *story) clone(others targets) {
	for _, branch := range slices.Sorted(maps.Keys(s.refs)) {
		s.dolt.write(targets{branch: {}}, s.pushes)
	}
	others[mainRef] = s.refs[mainRef]
	s.dolt.write(others, s.pushes)
}

// move gives the source a new URL, after changes that no leader saw, and reports whether the mirror paused.
func (s *story) move(changes func()) bool {
	s.voter.unwatched(changes)
	s.voter = s.voter.start(s.TempDir(), map[string]string{atlas: s.dolt.url() + "-again"}) // the server ignores the name
	return s.voter.pausesOrLeaves(s.refs)
}

// A clone has its source's files, and its user may remove its remote or check out more branches.
func TestAnotherURLOfWhatMayBeACloneLosesNothing(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		for _, checksOut := range []bool{false, true} {
			s := newStory(t, pushes)
			s.change(topic, s.dolt.commit("work"))
			s.change(draft, s.dolt.main)
			s.change(mainRef, s.dolt.commit("the latest change"))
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
	s.change(mainRef, s.dolt.commit("work"))
	require.False(t, s.move(func() {
		s.voter.Prune()
		s.dolt.push(targets{draft: s.dolt.main})
	}))
	s.voter.await(mirror.Following, "")
}

func TestAJournalLeadsOnAtAnotherURL(t *testing.T) {
	s := newStory(t, false)
	s.dolt.set(targets{"refs/remotes/origin/main": s.dolt.main}) // the server itself began as a clone
	s.change(topic, s.dolt.main)
	require.False(t, s.move(func() {
		s.dolt.set(targets{topic: {}})
		s.dolt.set(targets{draft: s.dolt.main})
		s.dolt.set(targets{draft: {}})
		s.dolt.set(targets{mainRef: s.dolt.commit("later")})
	}))
	s.voter.awaitLog("create topic", "delete topic", "create draft", "delete draft", "move main")
}

func TestACloneWhoseJournalBeginsAfterTheCursorDeletesNoBranch(t *testing.T) {
	for _, everHadJournal := range []bool{true, false} {
		s := newStory(t, !everHadJournal)
		s.change(topic, s.dolt.commit("work"))
		work := s.dolt.commit("the latest change")
		s.change(mainRef, work)
		s.dolt.collect()
		require.Eventually(t, func() bool { return !s.voter.Statuses()[0].Exact }, 30*time.Second, time.Millisecond)
		require.True(t, s.pauses(func() {
			s.dolt.push(targets{mainRef: dolttest.Commit(t, s.dolt.chunks, "unseen", work)})
			s.dolt.edit(func(k *disk) { k.collected = false })
			s.pushes = false
			s.clone(targets{})
		}))
		s.voter.await(mirror.Paused, "delete branch 'topic'")
	}
}

func TestTheWipeWithWhichASourceBeganPausesNothing(t *testing.T) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	d.set(targets{mainRef: {}})
	d.set(targets{mainRef: d.main, topic: d.main})
	v.insist(d.url(), true)
	v.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if p.Updates[0].Name == draft {
			return reflog.ErrInvalid // so that states are compared
		}
		return nil
	}})
	v.during(d, func() {
		d.set(targets{draft: d.main})
		d.set(targets{draft: {}, topic: {}})
	})
	v.awaitLog("delete topic, gap")
}
