package mirror_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const draft = "refs/heads/draft"

// story is a followed Dolt server, each of whose changes reaches the cluster before the next.
type story struct {
	*testing.T
	dolt  *fakeDolt
	voter *voter
	// pushes makes it a server that was collected once and only takes pushes, and so has no journal.
	pushes bool
	refs   targets
}

func newStory(t *testing.T, pushes bool) *story {
	d := newFakeDolt(t)
	if pushes {
		d.Collect()
	}
	s := &story{T: t, dolt: d, voter: newGroup(t).start(t.TempDir(), nil), pushes: pushes, refs: targets{mainRef: d.Main}}
	s.voter.insist(d.URL(), true)
	return s
}

func (s *story) change(ref string, target chunk.Addr) {
	s.Helper()
	s.dolt.Write(targets{ref: target}, s.pushes)
	if s.refs[ref] = target; target.IsZero() {
		delete(s.refs, ref)
	}
	require.Eventually(s, func() bool { return maps.Equal(s.refs, refsOf(s.T, s.voter)) }, 30*time.Second,
		time.Millisecond)
}

// pauses lets a new leader meet the source as an outage has left it, and reports whether it paused or followed.
func (s *story) pauses(outage func()) bool {
	s.Helper()
	s.voter.during(s.dolt, func() {
		s.voter = s.voter.start(s.TempDir(), nil)
		outage()
	})
	return s.voter.pausesOrLeaves(s.refs)
}

// pausesWhileWatching is pauses for changes that the leader finds all at once, with no fault of its connection.
func (s *story) pausesWhileWatching(changes func()) bool {
	s.Helper()
	s.voter.betweenRequests(s.dolt, changes)
	return s.voter.pausesOrLeaves(s.refs)
}

// betweenRequests makes changes while the source is slow to answer.
func (v *voter) betweenRequests(d *fakeDolt, changes func()) {
	v.awaitRound()
	d.withRequestsHeld(changes)
}

// withRequestsHeld makes changes once the next request has come, and before it is answered.
func (d *fakeDolt) withRequestsHeld(changes func()) {
	held, done := make(chan struct{}), make(chan struct{})
	defer close(done)
	hold := sync.OnceFunc(func() { close(held) })
	d.BeforeAnswer.Store(new(func(r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/StreamDownloadLocations") { // that may be opened in the background
			hold()
			<-done
		}
	}))
	<-held
	changes()
}

func (v *voter) pausesOrLeaves(refs targets) bool {
	v.t.Helper()
	require.Eventually(v.t, func() bool {
		all := v.Statuses()
		return len(all) == 1 && all[0].State == mirror.Paused || !maps.Equal(refs, refsOf(v.t, v))
	}, 30*time.Second, time.Millisecond)
	return maps.Equal(refs, refsOf(v.t, v))
}

func TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards(t *testing.T) {
	undone := map[string]func(s *story) disk{
		"a commit": func(s *story) disk {
			backup := s.dolt.Backup()
			s.change(mainRef, s.dolt.NewCommit("lost"))
			return backup
		},
		"a fast-forward": func(s *story) disk {
			work := s.dolt.NewCommit("work")
			s.change(draft, work)
			backup := s.dolt.Backup()
			s.change(mainRef, work)
			s.change(topic, work)
			return backup
		},
		"a delete": func(s *story) disk {
			s.change(topic, s.dolt.Main)
			s.change(mainRef, s.dolt.NewCommit("other work"))
			backup := s.dolt.Backup()
			s.change(topic, chunk.Addr{})
			return backup
		},
		"a delete that led back to an earlier root": func(s *story) disk {
			wrong := s.dolt.NewCommit("wrong")
			s.change(topic, wrong)
			backup := s.dolt.Backup()
			s.change(topic, dolttest.Commit(s, s.dolt.Chunks, "worse", wrong))
			s.change(topic, chunk.Addr{})
			return backup
		},
		"a delete that the log has pruned": func(s *story) disk {
			s.change(topic, s.dolt.Main)
			s.change(mainRef, s.dolt.NewCommit("other work"))
			backup := s.dolt.Backup()
			s.change(topic, chunk.Addr{})
			s.voter.Prune()
			return backup
		},
	}
	for what, lose := range undone {
		for _, how := range []string{"with its journal", "of pushes alone", "collected at once"} {
			t.Run(what+"/"+how, func(t *testing.T) {
				t.Parallel()
				s := newStory(t, how == "of pushes alone")
				backup := lose(s)
				require.True(t, s.pauses(func() {
					s.dolt.Restore(backup)
					if how == "collected at once" {
						s.dolt.Collect()
					}
				}))
			})
		}
	}
}

// cloneAt is a server that has one branch, at a commit of d, and none of d's roots.
func (d *fakeDolt) cloneAt(head chunk.Addr) *fakeDolt {
	clone := newFakeDolt(d.t)
	for _, c := range dolttest.Reach(d.t, d.Chunks, head) {
		_, err := clone.Chunks.Put(d.t.Context(), c.Data)
		require.NoError(d.t, err)
	}
	clone.Set(targets{mainRef: head, "refs/remotes/origin/main": head})
	return clone
}

// rebuild replaces the server's store with a new one that has these refs.
func (d *fakeDolt) rebuild(refs targets) {
	d.Edit(func(k *disk) { *k = disk{Stored: make(map[chunk.Addr]bool)} })
	d.Push(refs)
}

func TestASourceThatWasRebuiltByACloneDeletesNoBranch(t *testing.T) {
	for name, c := range map[string]struct{ pushes, tracks bool }{
		"of one branch": {}, "of all": {tracks: true}, "of pushes alone": {pushes: true, tracks: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, c.pushes)
			s.change(topic, s.dolt.NewCommit("work"))
			s.change(mainRef, s.dolt.NewCommit("the latest change"))
			clone := targets{mainRef: s.refs[mainRef]}
			if c.tracks {
				clone[tracking] = s.refs[topic]
			}
			require.True(t, s.pauses(func() { s.dolt.rebuild(clone) }))
		})
	}
}

func TestACloneThatHasTheSourcesJournalDeletesNoBranch(t *testing.T) {
	// The padding puts the end of the run in a later part of the journal.
	for _, padding := range []int{0, 9} {
		s := newStory(t, false)
		for _, branch := range []string{draft, topic, topic + "2"} {
			s.change(branch, s.dolt.Main)
		}
		require.True(t, s.pauses(func() {
			for i, branch := range slices.Sorted(maps.Keys(s.refs)) {
				if i == 3 {
					s.dolt.grow(padding)
				}
				s.dolt.Set(targets{branch: {}})
			}
			s.dolt.Set(targets{mainRef: s.dolt.Main, tracking: s.dolt.Main})
		}))
		s.voter.await(mirror.Paused, "replaced by a clone")
	}
}

func TestDeletesOfAllBranchesButOneAreFollowed(t *testing.T) {
	d, v := followFakeDolt(t)
	v.during(d, func() {
		d.Set(targets{draft: d.Main})
		d.Set(targets{topic: d.Main})
		d.Set(targets{draft: {}})
		d.Set(targets{topic: {}})
	})
	v.awaitLog("create draft", "create topic", "delete draft", "delete topic")
}

func TestARebuiltSourceBringsNoDeletedBranchBack(t *testing.T) {
	s := newStory(t, false)
	s.change(topic, s.dolt.Main)
	s.change(topic, chunk.Addr{})
	s.change(mainRef, s.dolt.NewCommit("the latest change"))
	require.True(t, s.pauses(func() { s.dolt.rebuild(targets{mainRef: s.refs[mainRef], topic: s.dolt.Main}) }))
}

func TestADeleteOfAPushedBranchBeforeACollectionIsFollowed(t *testing.T) {
	s := newStory(t, false)
	s.dolt.Set(targets{tracking: s.dolt.Main})
	s.change(topic, s.dolt.Main)
	s.change(mainRef, s.dolt.NewCommit("later"))
	require.False(t, s.pausesWhileWatching(func() {
		s.dolt.Set(targets{topic: {}})
		s.dolt.Collect()
	}))
}

func TestAnotherURLOfTheSameSourcePausesNothing(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		if pushes { // without a journal, only this shows it to be no clone
			s.dolt.Push(targets{firstCommit: s.dolt.Main})
		}
		s.change(topic, s.dolt.Main)
		s.change(mainRef, s.dolt.NewCommit("work"))
		s.voter.leader.Store(nil)
		s.voter.await(mirror.OnLeader, "")
		s.voter.Prune()
		s.dolt.Write(targets{topic: {}, draft: s.dolt.Main}, pushes)
		v := s.voter.start(t.TempDir(), map[string]string{atlas: s.dolt.URL() + "-again"}) // the server ignores the name
		require.False(t, v.pausesOrLeaves(s.refs))
		v.await(mirror.Following, "")
		require.Equal(t, targets{mainRef: s.refs[mainRef], draft: s.dolt.Main}, refsOf(t, v))
	}
}

func TestAnotherURLOfACloneThatHasTheSourcesFilesPauses(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		s.change(topic, s.dolt.NewCommit("work"))
		s.change(mainRef, s.dolt.NewCommit("the latest change"))
		s.voter.leader.Store(nil)
		s.voter.await(mirror.OnLeader, "")
		s.clone(targets{tracking: s.refs[topic]})
		v := s.voter.start(t.TempDir(), map[string]string{atlas: s.dolt.URL() + "-again"})
		require.True(t, v.pausesOrLeaves(s.refs))
	}
}

func TestAnotherURLInTheSettingIsNoConsentToALoss(t *testing.T) {
	s := newStory(t, false)
	s.change(topic, s.dolt.NewCommit("work"))
	s.change(mainRef, s.dolt.NewCommit("the latest change"))
	other := s.dolt.cloneAt(s.refs[mainRef])
	other.Collect() // so that nothing shows it to be another store
	s.voter = s.voter.start(t.TempDir(), map[string]string{atlas: other.URL()})
	require.True(t, s.voter.pausesOrLeaves(s.refs))
	s.voter.await(mirror.Paused, "delete branch 'topic'")
}

func TestADefaultBranchThatARestoreLostIsNoLaterWork(t *testing.T) {
	s := newStory(t, false)
	backup := s.dolt.Backup()
	s.change(mainRef, s.dolt.NewCommit("lost"))
	s.change(topic, s.dolt.Main)
	s.voter.chooseDefault(topic)
	require.True(t, s.pauses(func() { s.dolt.Restore(backup) }))
}

func (g *group) chooseDefault(ref string) {
	remotetest.Set(g.t, g, atlas, func(stage chunk.ReadWriter) targets {
		update, err := property.DefaultBranch.Change(g.t.Context(), stage, property.Value{}, ref)
		require.NoError(g.t, err)
		return targets{update.Name: update.Target}
	})
}

func TestARestoreThatLostOnlyTheDefaultBranchPausesTheMirror(t *testing.T) {
	s := newStory(t, false)
	backup := s.dolt.Backup()
	s.change(topic, s.dolt.NewCommit("lost"))
	s.voter.chooseDefault(topic)
	require.True(t, s.pauses(func() { s.dolt.Restore(backup) }))
}

func TestADefaultBranchThatTheSourceLacksIsALossToALastingMirror(t *testing.T) {
	for _, sourceHasMoved := range []bool{false, true} {
		d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
		v.insist(d.URL(), false)
		remotetest.Point(t, v, atlas, topic, d.Main)
		v.chooseDefault(topic)
		if sourceHasMoved {
			d.Set(targets{mainRef: d.NewCommit("later")})
		}
		_, err := v.copy(d.URL(), true)
		require.ErrorIs(t, err, mirror.ErrWouldLose)
		require.ErrorContains(t, err, "delete branch 'topic'")

		v = v.start(t.TempDir(), map[string]string{atlas: d.URL()})
		v.await(mirror.Paused, "delete branch 'topic'")
		require.Equal(t, targets{mainRef: d.Main, topic: d.Main}, refsOf(t, v))
		v.insist(d.URL(), true)
		v.await(mirror.Failing, "stays here as the default")
	}
}

func TestASingleCopyLeavesADefaultBranchThatTheSourceLacks(t *testing.T) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	v.insist(d.URL(), false)
	remotetest.Point(t, v, atlas, topic, d.Main)
	v.chooseDefault(topic)
	result, err := v.copy(d.URL(), false)
	require.NoError(t, err)
	require.Contains(t, result.Withheld, "stays here as the default")
}

func TestADeleteThatLedBackToAnEarlierRootIsRememberedBeyondTheLog(t *testing.T) {
	for what, remove := range map[string]func(s *story){
		"alone": func(s *story) { s.change(topic, chunk.Addr{}) },
		"after more work": func(s *story) {
			s.change(topic, s.dolt.NewCommit("more"))
			s.change(topic, chunk.Addr{})
		},
		"among too many to list": func(s *story) {
			s.change(topic, chunk.Addr{})
			for _, target := range []chunk.Addr{s.dolt.Main, {}} {
				many := targets{}
				for i := range 100 {
					many[fmt.Sprint(draft, i)] = target
				}
				s.dolt.Push(many)
				require.Eventually(s, func() bool { return refsOf(s.T, s.voter)[draft+"0"] == target }, 30*time.Second,
					time.Millisecond)
			}
		},
		"before work on main that was taken back": func(s *story) {
			s.change(topic, chunk.Addr{})
			s.change(mainRef, s.dolt.NewCommit("mistake"))
			s.change(draft, s.dolt.Main)
			s.change(draft, chunk.Addr{})
			s.change(mainRef, s.dolt.Main)
		},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, true)
			s.change(topic, s.dolt.Main)
			backup := s.dolt.Backup()
			remove(s)
			s.voter.Prune()
			require.True(t, s.pauses(func() { s.dolt.Restore(backup) }))
		})
	}
}

func TestOldDeletesPauseNoOtherCreation(t *testing.T) {
	s := newStory(t, true)
	work := s.dolt.NewCommit("work")
	forget := func(ref string) {
		s.change(ref, chunk.Addr{})
		s.voter.Prune()
	}
	s.change(topic, work)
	forget(topic)
	s.change(draft, s.dolt.Main) // another name
	forget(draft)
	s.change(topic, s.dolt.Main) // the source has what a backup would lack
	forget(topic)
	s.change(mainRef, work)
	s.voter.Prune()
	s.change(topic, s.dolt.Main) // and here too
}

func TestRewritesByPushAreFollowed(t *testing.T) {
	s := newStory(t, true)
	work := s.dolt.NewCommit("work")
	for _, target := range []chunk.Addr{s.dolt.Main, work, s.dolt.Main, work, {}, s.dolt.Main, {}, s.dolt.NewCommit("new")} {
		s.change(topic, target)
	}
	s.change(topic, chunk.Addr{})
	s.change(mainRef, work)
	s.change(topic, s.dolt.Main)
	s.voter.Prune()
	s.change(draft, work)
	require.False(t, s.pausesWhileWatching(func() {
		s.dolt.Push(targets{draft: s.dolt.NewCommit("rebased")})
		s.dolt.Collect()
	}))
}

func TestNewWorkAfterAQuietTimeIsNoReturn(t *testing.T) {
	s := newStory(t, false)
	s.voter.Prune()
	later := time.Now().Add(time.Second)
	main, err := commit.Load(t.Context(), s.dolt.Chunks, s.dolt.Main)
	require.NoError(t, err)
	work := main.Commit
	work.Committer.Time = later
	tag := serial.Tag{Commit: s.dolt.Main, Written: later}
	news := targets{}
	for ref, data := range map[string][]byte{topic: work.Encode(), "refs/tags/v1": tag.Encode()} {
		news[ref], err = s.dolt.Chunks.Put(t.Context(), data)
		require.NoError(t, err)
	}
	require.False(t, s.pauses(func() {
		s.dolt.Set(news)
		s.dolt.Collect()
	}))
}

func TestRootsFromBeforeAJournalWasListedAreNotTakenAgain(t *testing.T) {
	s := newStory(t, true)
	s.change(draft, s.dolt.Main)
	s.pushes = false
	s.change(draft, chunk.Addr{}) // begins a journal, and needs no new chunk
	s.pushes = true
	s.change(topic, s.dolt.Main)
	s.change(mainRef, s.dolt.NewCommit("work"))
	s.change(topic, chunk.Addr{})
	s.dolt.Set(targets{"refs/heads/later": s.dolt.Main})
	s.voter.awaitLog("create draft, gap", "delete draft, gap", "create topic, gap", "move main, gap",
		"delete topic, gap", "gap", "create later")
}

// clusterNode is a node of another cluster, with the same history as its twins up to its own position.
func clusterNode(t *testing.T) *source {
	s := newSource(t, "origin", 0)
	s.Remote = remotetest.StartIn(t, s.Node, "another cluster")
	remotetest.Point(t, s, atlas, topic, s.main)
	return s
}

func TestANewLeaderWaitsForALaggingNodeOfAnotherCluster(t *testing.T) {
	quick, slow, g := clusterNode(t), clusterNode(t), newGroup(t)
	g.start(t.TempDir(), nil).insist(quick.URL(atlas), true)
	remotetest.Point(t, quick, atlas, topic, chunk.Addr{})
	quick.awaitCopy(g)
	g.leader.Load().await(mirror.Following, "")

	quick.answerFrom(slow)
	next := g.start(t.TempDir(), nil)
	next.await(mirror.Failing, "is behind what it gave before")
	remotetest.Point(t, slow, atlas, topic, chunk.Addr{})
	next.await(mirror.Following, "")
	g.awaitLog("delete topic, gap")
}

func TestANewLeaderCatchesUpWithAClusterThatHasCollected(t *testing.T) {
	s, collected, g := clusterNode(t), clusterNode(t), newGroup(t)
	g.start(t.TempDir(), nil).insist(s.URL(atlas), true)
	s.commit(topic, "withdrawn")
	s.awaitCopy(g)
	g.leader.Load().await(mirror.Following, "")

	remotetest.Point(t, collected, atlas, topic, chunk.Addr{})
	collected.commit(mainRef, "later")
	next := g.start(t.TempDir(), nil)
	s.answerFrom(collected)
	collected.awaitCopy(g)
	next.await(mirror.Following, "")
}

func TestAMirrorCopiesAgainWhatAPromotionOfItsOwnClusterLost(t *testing.T) {
	s := newStory(t, false)
	s.change(topic, s.dolt.NewCommit("work"))
	s.voter.leader.Store(nil)
	s.voter.await(mirror.OnLeader, "")
	view, err := s.voter.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	var lost []reflog.LiveRef
	for live, err := range view.Refs(atlas, "") {
		require.NoError(t, err)
		lost = append(lost, live)
	}
	view.Release()
	require.NoError(t, s.voter.Promote(lost...))
	none := refsOf(t, s.voter)
	require.Empty(t, none)

	require.False(t, s.voter.start(t.TempDir(), nil).pausesOrLeaves(none))
	require.Equal(t, s.refs, refsOf(t, s.voter))
}

func TestPromotionsThatLoseNothingDoNotPauseAMirror(t *testing.T) {
	for _, watched := range []bool{true, false} {
		s, g := clusterNode(t), newGroup(t)
		v := g.start(t.TempDir(), nil)
		v.insist(s.URL(atlas), true)
		if !watched {
			g.leader.Store(nil)
			v.await(mirror.OnLeader, "")
		}
		for range 2 {
			_, before := remotetest.Refs(t, g, atlas)
			require.NoError(t, s.Promote())
			require.Eventually(t, func() bool { _, now := remotetest.Refs(t, g, atlas); return !watched || now > before },
				30*time.Second, time.Millisecond, "the cursor must move to the new epoch")
		}
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		g.leader.Store(v)
		require.False(t, v.pausesOrLeaves(targets{mainRef: s.main, topic: s.main}))
	}
}

func TestARestoredClusterPausesAMirrorAfterAnyNumberOfPromotions(t *testing.T) {
	for promotions := 1; promotions <= 3; promotions++ {
		s, restored, g := clusterNode(t), clusterNode(t), newGroup(t)
		remotetest.Point(t, s, atlas, draft, s.main)
		v := g.start(t.TempDir(), nil)
		v.insist(s.URL(atlas), true)
		g.leader.Store(nil)
		v.await(mirror.OnLeader, "")
		for range promotions {
			require.NoError(t, restored.Promote())
		}
		s.answerFrom(restored)
		g.leader.Store(v)
		require.True(t, v.pausesOrLeaves(targets{mainRef: s.main, topic: s.main, draft: s.main}), promotions)
	}
}

func TestAMirrorKeepsACommitThatItsSourcesPromotionGaveUp(t *testing.T) {
	for _, database := range []string{atlas, "another"} {
		s, g := clusterNode(t), newGroup(t)
		s.serveFeed()
		remotetest.Point(t, s, "another", topic, s.main)
		v := g.start(t.TempDir(), nil)
		v.insist(s.URL(atlas), true)
		g.leader.Store(nil)
		v.await(mirror.OnLeader, "")
		view, err := s.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		lost := reflog.Ref{Database: database, Name: topic}
		state, err := view.Ref(lost)
		view.Release()
		require.NoError(t, err)
		require.NoError(t, s.Promote(reflog.LiveRef{Ref: lost, State: state}))
		if database != atlas {
			remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		}
		g.leader.Store(v)
		require.Equal(t, database == atlas, v.pausesOrLeaves(targets{mainRef: s.main, topic: s.main}))
	}
}

func TestTheSettingIsNoConsentToLoseTheClustersOwnWrites(t *testing.T) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	d.Collect()
	v.insist(d.URL(), false)
	remotetest.Set(t, v, atlas, func(stage chunk.ReadWriter) targets {
		return targets{topic: dolttest.Commit(t, stage, "ours", d.Main)}
	})
	ours := refsOf(t, v)
	v = v.start(t.TempDir(), map[string]string{atlas: d.URL()})
	require.True(t, v.pausesOrLeaves(ours))
	v.await(mirror.Paused, "delete branch 'topic'")
}

// noteRecords notes every ownership that is recorded from now on.
func (g *group) noteRecords() func() []string {
	var mu sync.Mutex
	var seen []string
	note := func(record string) {
		mu.Lock()
		defer mu.Unlock()
		seen = append(seen, record)
	}
	g.recorded.Store(&note)
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(seen)
	}
}

func TestOnlyACommandThatSucceedsEndsAPause(t *testing.T) {
	s := newStory(t, false)
	backup := s.dolt.Backup()
	s.change(topic, s.dolt.NewCommit("lost"))
	require.True(t, s.pauses(func() { s.dolt.Restore(backup) }))

	recorded := s.voter.noteRecords()
	_, err := s.voter.copy(s.dolt.URL(), true)
	require.ErrorIs(t, err, mirror.ErrWouldLose)
	require.Empty(t, recorded())

	s.voter.start(s.TempDir(), map[string]string{atlas: "http://another:login@" + s.dolt.Host + "/" + atlas})
	require.Eventually(t, func() bool { return len(recorded()) > 0 }, 30*time.Second, time.Millisecond)
	require.Regexp(t, "^paused http://another:", recorded()[0])
}

func TestAMirrorOutlivesANodeThatDiesWhileFollowIsRepeated(t *testing.T) {
	s, g := newSource(t, "origin", 0), newGroup(t)
	other, leader := g.start(t.TempDir(), nil), g.start(t.TempDir(), nil)
	leader.insist(s.URL(atlas), true)
	recorded := g.noteRecords()
	_, err := other.copy("http://reader:"+remotetest.Password+"@"+s.Address+"/atlas", true)
	require.NoError(t, err)
	require.Len(t, recorded(), 1, "any other record would have stayed, had the command's node died")
	require.Regexp(t, "^follow http://reader:", recorded()[0])
}

func TestACopyAsksBeforeItCreatesWhatTheLogCannotVouchFor(t *testing.T) {
	s, v := newSource(t, "origin", 1), newGroup(t).start(t.TempDir(), nil)
	v.insist(s.URL(atlas), false)
	remotetest.Point(t, v, atlas, "refs/heads/b00000", chunk.Addr{})
	v.Prune()
	_, err := v.copy(s.URL(atlas), false)
	require.ErrorIs(t, err, mirror.ErrWouldLose)
	require.ErrorContains(t, err, "'b00000', which may have been deleted")
}

func TestAFileMirrorReadsWhatItsPathNamesNow(t *testing.T) {
	link, g := filepath.Join(t.TempDir(), "published"), newGroup(t)
	require.NoError(t, os.Symlink(dolttest.SampleDir(t), link))
	v := g.start(t.TempDir(), nil)
	v.insist("file://"+link, true)
	v.await(mirror.Following, "")
	require.NoError(t, os.Symlink(t.TempDir(), link+".next"))
	require.NoError(t, os.Rename(link+".next", link))
	v.await(mirror.Failing, "is not a Dolt remote")
}
