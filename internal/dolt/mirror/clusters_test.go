package mirror_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// unwatched makes changes while no voter leads.
func (v *voter) unwatched(changes func()) {
	v.await(mirror.Following, "")
	v.leader.Store(nil)
	v.await(mirror.OnLeader, "")
	changes()
}

func TestAnotherDatabaseOfTheSameClusterIsAnotherSource(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	remotetest.Point(t, s, "staging", mainRef, s.main)
	v.insist(s.URL(atlas), true)
	refs := refsOf(t, v)
	v = v.start(t.TempDir(), map[string]string{atlas: s.URL("staging")})
	require.True(t, v.pausesOrLeaves(refs))
	v.await(mirror.Paused, "delete branch 'topic'")
}

func TestARecreationIsSeenThroughAnotherNodeOfTheSameCluster(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	v.insist(s.URL(atlas), true)
	v.unwatched(func() {
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		s.commit(topic, "other")
	})
	other := &source{Node: s.Node, Remote: remotetest.StartIn(t, s.Node, "another cluster"), t: t}
	other.serveFeed()
	v.start(t.TempDir(), map[string]string{atlas: other.URL(atlas)}).awaitLog("delete topic, create topic, gap")
}

func TestTheDeletesOfAnotherDatabaseRenewNothing(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.serveFeed()
	v.insist(s.URL(atlas), true)
	v.unwatched(func() {
		remotetest.Point(t, s, "staging", mainRef, s.main)
		for _, target := range []chunk.Addr{s.main, {}, s.main} {
			remotetest.Point(t, s, "staging", topic, target)
		}
		remotetest.Point(t, s, "staging", draft, s.main)
	})
	v.start(t.TempDir(), map[string]string{atlas: s.URL("staging")}).awaitLog("create draft, gap")
}

func (s *source) limitedURL() string {
	return "http://limited:" + remotetest.Password + "@" + s.Address + "/" + atlas
}

// grant lets the user "limited" read just these branches. As in a cluster, that takes a position.
func (s *source) grant(branches ...access.Pattern) {
	grants := make(access.Grants)
	for _, branch := range branches {
		grants["atlas/"+branch] = access.ReadOnly
	}
	s.Grants.Store(&grants)
	_, position := remotetest.Refs(s.t, s, atlas)
	remotetest.Point(s.t, s, "another", fmt.Sprint(topic, uint64(position)), s.main)
}

func TestABranchThatTheSourceHidesIsNotDeleted(t *testing.T) {
	for _, wasLimited := range []bool{true, false} {
		s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
		s.serveFeed()
		s.grant("main", "topic")
		v.insist(map[bool]string{true: s.limitedURL(), false: s.URL(atlas)}[wasLimited], true)
		refs := refsOf(t, v)
		v.unwatched(func() { s.grant("main") })
		v = v.start(t.TempDir(), map[string]string{atlas: s.limitedURL()})
		require.True(t, v.pausesOrLeaves(refs))
		v.await(mirror.Paused, "may no longer read branch 'topic'")

		s.grant("main", "topic")
		_, err := v.copy(s.limitedURL(), true)
		require.NoError(t, err)
		v.await(mirror.Following, "")
	}
}

func TestAnOperatorMayGiveUpTheBranchesThatTheSourceHides(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.grant("main", "topic")
	v.insist(s.limitedURL(), true)
	s.grant("main")
	v.await(mirror.Paused, "may no longer read branch 'topic'")
	v.insist(s.limitedURL(), true)
	s.commit(mainRef, "later")
	v.awaitLog("delete topic, gap", "move main, gap")
}

func TestALimitedUsersMirrorFollowsDeletes(t *testing.T) {
	for name, c := range map[string]struct{ feed, regrant bool }{
		"without a feed": {}, "while its grants change": {feed: true, regrant: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
			if c.feed {
				s.serveFeed()
			}
			s.grant("main", "topic")
			v.insist(s.limitedURL(), true)
			v.unwatched(func() {
				if c.regrant {
					s.grant("main", "topic", "draft")
				}
				remotetest.Point(t, s, atlas, topic, chunk.Addr{})
			})
			v.start(t.TempDir(), nil).awaitLog("delete topic, gap")
		})
	}
}

func TestANewGrantPausesNoMirrorThatWithholdsADelete(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.serveFeed()
	s.grant("main", "topic")
	v.insist(s.limitedURL(), true)
	remotetest.Point(t, s, atlas, mainRef, chunk.Addr{})
	v.await(mirror.Failing, "stays here as the default")
	refs := refsOf(t, v)
	s.grant("main", "topic", "draft")
	remotetest.Point(t, s, atlas, draft, s.main)
	require.False(t, v.pausesOrLeaves(refs))
}

func TestAHiddenDefaultBranchPausesTheMirror(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.serveFeed()
	s.grant("main", "topic")
	v.insist(s.limitedURL(), true)
	v.await(mirror.Following, "")
	s.grant("topic")
	v.await(mirror.Paused, "may no longer read branch 'main'")
}
