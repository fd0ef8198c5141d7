package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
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

// move gives the source a new URL, after a change that no leader saw, and reports whether the mirror paused.
func (s *story) move(change targets) bool {
	s.voter.leader.Store(nil)
	s.voter.await(mirror.OnLeader, "")
	s.voter.Prune()
	s.dolt.write(change, s.pushes)
	s.voter = s.voter.start(s.TempDir(), map[string]string{atlas: s.dolt.url() + "-again"}) // the server ignores the name
	return s.voter.pausesOrLeaves(s.refs)
}

// A clone has its source's files, and its user may remove its remote or check out more branches.
func TestAnotherURLOfWhatMayBeACloneLosesNothing(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		for name, change := range map[string]func(s *story) targets{
			"no remote":    func(*story) targets { return targets{topic: {}, draft: {}} },
			"two branches": func(s *story) targets { return targets{topic: {}, tracking: s.refs[topic]} },
		} {
			s := newStory(t, pushes)
			s.change(topic, s.dolt.commit("work"))
			s.change(draft, s.dolt.main)
			s.change(mainRef, s.dolt.commit("the latest change"))
			require.True(t, s.move(change(s)), name)
			s.voter.await(mirror.Paused, "delete branch 'topic'")
		}
	}
}

func TestAnotherURLOfWhatMayBeACloneBringsNewBranches(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		s.change(mainRef, s.dolt.commit("work"))
		require.False(t, s.move(targets{draft: s.dolt.main}))
		s.voter.await(mirror.Following, "")
	}
}
