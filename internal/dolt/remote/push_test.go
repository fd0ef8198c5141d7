package remote_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const topic = "refs/heads/topic"

func requireRefusal(t *testing.T, err error, code codes.Code, text string) {
	t.Helper()
	require.Equal(t, code, status.Code(err), err)
	require.ErrorContains(t, err, text)
}

func TestAPushIsOneEntryOfBranchesAndTags(t *testing.T) {
	w := newWorld(t, 3)
	c, before := w.open("writer"), w.position()
	child := dolttest.Commit(t, c, "one", w.main)
	grandchild := dolttest.Commit(t, c, "two", child)
	require.NoError(t, c.add())
	require.True(t, c.has(grandchild))
	c.expect(true, c.prepare(targets{
		mainRef: grandchild, topic: child, "refs/heads/b00000": {}, "refs/heads/b00001": w.refs()["refs/heads/survey"],
		"refs/tags/v2": w.refs()["refs/tags/v1"], "refs/remotes/origin/main": child, "workingSets/heads/main": child,
	}))

	view, err := w.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	var log []string
	for event, err := range view.Events(before) {
		require.NoError(t, err)
		for _, change := range event.Changes {
			log = append(log, fmt.Sprint(event.Position-before, " ", change.Kind, " ", change.Ref.Name))
		}
	}
	require.Equal(t, []string{
		"1 delete refs/heads/b00000", "1 force refs/heads/b00001", "1 move refs/heads/main",
		"1 create refs/heads/topic", "1 create refs/tags/v2",
	}, log)
}

func TestPushesToDifferentBranchesDoNotRetry(t *testing.T) {
	w := newWorld(t, 500)
	var commits []func() (bool, error)
	for i := range 12 {
		c := w.open("writer")
		head := dolttest.Commit(t, c, fmt.Sprint(i), w.main)
		require.NoError(t, c.add())
		commits = append(commits,
			c.prepare(targets{fmt.Sprintf("refs/heads/b%05d", i): head, fmt.Sprint(topic, i): head}))
	}
	w.point("refs/heads/b00400", chunk.Addr{})
	before, outcomes := w.position(), make(chan string)
	for _, send := range commits {
		go func() { outcomes <- fmt.Sprint(send()) }()
	}
	for range commits {
		require.Equal(t, "true <nil>", <-outcomes)
	}
	require.Equal(t, before+12, w.position())
}

func TestAPushLosesToAnyChangeOfItsRef(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world){
		"moved": func(w *world) { w.commit("refs/heads/b00000", "theirs") },
		"a namesake": func(w *world) {
			w.point("refs/heads/b00000", chunk.Addr{})
			w.point("refs/heads/b00000", w.main)
		},
		"created then deleted": func(w *world) { w.point(topic, w.main); w.point(topic, chunk.Addr{}) },
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", during the Commit: ", late), func(t *testing.T) {
				w := newWorld(t, 1)
				c := w.open("writer")
				ours := dolttest.Commit(t, c, "ours", w.main)
				send := c.prepare(targets{"refs/heads/b00000": ours, topic: ours})
				if late {
					w.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
						w.SetFaults(repotest.Faults{})
						meanwhile(w)
						return nil
					}})
				} else {
					meanwhile(w)
				}
				c.expect(false, send)
				c.expect(false, send)
				require.NotContains(t, w.refs(), topic)
			})
		}
	}
}

func TestADeleteOfAnotherRefDuringTheCommitIsNoObstacle(t *testing.T) {
	w := newWorld(t, 1)
	c := w.open("writer")
	w.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		w.SetFaults(repotest.Faults{})
		w.point("refs/heads/b00000", chunk.Addr{})
		return nil
	}})
	c.expect(true, c.prepare(targets{topic: w.main}))
	require.Contains(t, w.refs(), topic)
}

func TestDeletesInOtherDatabasesDoNotHoldAPushUp(t *testing.T) {
	w := newWorld(t, 0)
	push := w.open("writer").prepare(targets{topic: w.main})
	var held atomic.Bool
	w.SetFaults(repotest.Faults{
		HoldDeletes: func() { held.Store(true) },
		BeforeSubmit: func(p *reflog.Proposal) error {
			if p.Database == atlas && !held.Swap(false) {
				remotetest.Point(t, w.Node, "other", topic, w.main)
				remotetest.Point(t, w.Node, "other", topic, chunk.Addr{})
			}
			return nil
		},
	})
	_, err := push()
	require.NoError(t, err)
	require.Contains(t, w.refs(), topic)
}

func TestARepeatedCommitCannotReviveABranch(t *testing.T) {
	w := newWorld(t, 0)
	c := w.open("writer")
	send := c.prepare(targets{topic: w.main})
	w.SetFaults(repotest.Faults{AfterSubmit: repo.ErrUnknownOutcome})
	_, err := send()
	requireRefusal(t, err, codes.Unavailable, "unknown")
	w.SetFaults(repotest.Faults{})
	w.point(topic, chunk.Addr{})
	deleted := w.position()

	c.expect(true, send)
	c.expect(true, send)
	w.Restart(t)
	c.expect(true, send)
	w.Resync(deleted, deleted)
	_, err = send()
	requireRefusal(t, err, codes.FailedPrecondition, "sent before")
	require.Equal(t, deleted, w.position())

	// A first Commit on the same old root is told to read a new one.
	c.expect(false, c.prepare(targets{topic + "2": w.main}))
	require.NoError(t, c.rebase())
	c.expect(true, c.prepare(targets{topic + "2": w.main}))
}

func TestBadPushesAreRefusedWithTheCause(t *testing.T) {
	w := newWorld(t, 0)
	c, before := w.open("writer"), w.position()
	unsent := func() (head, root chunk.Addr) {
		loaded, err := commit.Load(c.ctx, c, dolttest.Commit(t, c, strings.Repeat("new", 5000), w.main))
		require.NoError(t, err)
		return loaded.Addr, loaded.Root
	}
	head, root := unsent()
	delete(c.made, root)
	requireRefusal(t, c.add(), codes.FailedPrecondition, root.String()+" is missing. Dolt does not send")
	require.False(t, c.has(head))

	unsent()
	c.made[root] = c.made[head]
	requireRefusal(t, c.add(), codes.FailedPrecondition, "wrong content")

	for complaint, changes := range map[string]targets{
		"restart that first": {topic: head},
		"in place of a DCMT": {topic: w.refs()["refs/tags/v1"]},
		"in place of a DTAG": {"refs/tags/v2": w.main},
		"not a valid name":   {"refs/heads/a b": w.main},
	} {
		_, err := c.prepare(changes)()
		requireRefusal(t, err, codes.FailedPrecondition, complaint)
	}
	w.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return repo.ErrMirrored }})
	_, err := c.prepare(targets{topic: w.main})()
	requireRefusal(t, err, codes.FailedPrecondition, "mirror")
	require.Equal(t, before, w.position())
}

func TestAnUploadStopsCountingAsPresentOnceItIsNotWhole(t *testing.T) {
	w := newWorld(t, 0)
	parent := w.commit(topic, "soon collected")
	c := w.open("writer")
	head := dolttest.Commit(t, c, "child", parent)
	require.NoError(t, c.add())
	w.deleteAndCollect(topic)
	w.Server().EndSessions() // its earlier root would have kept the parent
	require.NoError(t, c.rebase())
	_, err := c.prepare(targets{topic + "2": head})()
	requireRefusal(t, err, codes.FailedPrecondition, "incomplete")
	require.False(t, c.has(head))
}

func TestWhoMayDoWhat(t *testing.T) {
	w := newWorld(t, 0)
	requireRefusal(t, w.dial("writer", "wrong").rebase(), codes.Unauthenticated, "DOLT_REMOTE_PASSWORD")
	_, err := w.dial("nobody", "").locate(w.main)
	requireRefusal(t, err, codes.Unauthenticated, "wrong user")
	reader, writer := w.open("reader"), w.dial("writer", remotetest.Password)
	requireRefusal(t, reader.add(), codes.PermissionDenied, "may not push")

	reader.path, writer.path = "new", "Atlas"
	requireRefusal(t, reader.rebase(), codes.NotFound, "no database")
	requireRefusal(t, writer.rebase(), codes.FailedPrecondition, `spelled "atlas"`)
	writer.path = "new"
	require.NoError(t, writer.rebase())
	writer.expect(true, writer.prepare(targets{mainRef: w.main}))
	require.NoError(t, reader.rebase())

	w.SetFaults(repotest.Faults{ReadOnly: "primary-1"})
	requireRefusal(t, writer.add(), codes.FailedPrecondition, "primary-1")
	w.SetFaults(repotest.Faults{Stale: true})
	requireRefusal(t, reader.rebase(), codes.Unavailable, "cannot prove")
}

func TestAPushMakesNoTwinOfABranch(t *testing.T) {
	w := newWorld(t, 1)
	_, err := w.open("writer").prepare(targets{"refs/heads/Main": w.main})()
	require.ErrorContains(t, err, `the branch is spelled "main"`)
	c := w.open("writer")
	c.expect(true, c.prepare(targets{"refs/heads/B00000": w.main, "refs/heads/b00000": {}}))
}

func TestAPushLeavesADatabaseWithABranch(t *testing.T) {
	w := newWorld(t, 0)
	for ref := range w.refs() {
		if ref != mainRef && !refname.IsTag(ref) {
			w.point(ref, chunk.Addr{})
		}
	}
	w.point(topic, w.main)

	first := w.openByHand(atlas)
	_, err := first.prepare(targets{mainRef: {}})()
	requireRefusal(t, err, codes.FailedPrecondition, "default branch")
	require.Contains(t, w.refs(), mainRef)

	_, err = w.openByHand("tagged").prepare(targets{"refs/tags/v1": w.refs()["refs/tags/v1"]})()
	requireRefusal(t, err, codes.FailedPrecondition, "without a branch")
}

func TestALaterPushDoesNotChangeTheDefaultBranch(t *testing.T) {
	w := newWorld(t, 0)
	c := w.openByHand("fresh")
	for _, ref := range []string{topic, mainRef, "refs/heads/a"} {
		require.NoError(t, c.rebase())
		c.expect(true, c.prepare(targets{ref: w.main}))
	}
	c.reread()
	require.Len(t, branchesOf(t, c.refMap()), 3, "Dolt sees no record of the default")
	_, err := c.prepare(targets{topic: {}})()
	requireRefusal(t, err, codes.FailedPrecondition, "default branch 'topic'")
	c.expect(true, c.prepare(targets{mainRef: {}}))
}

func TestAPushDoesNotMakeADatabaseThatSQLCannotName(t *testing.T) {
	c := newWorld(t, 0).dial("writer", remotetest.Password)
	c.path = "Information_Schema"
	requireRefusal(t, c.rebase(), codes.FailedPrecondition, "not a valid database name")
}

// Dolt 2.9.1 sends this for `dolt push origin :refs/tags/v1`.
func TestAPushDeletesATag(t *testing.T) {
	const tag = "refs/tags/v1"
	w := newWorld(t, 0)
	late := w.openByHand(atlas)
	w.commit(topic, "so that the two pushes are not one that is repeated")
	c := w.openByHand(atlas)
	made, want := w.refs()[tag], w.refs()
	c.expect(true, c.prepare(targets{tag: {}}))
	delete(want, tag)
	require.Equal(t, want, w.refs())

	w.point(tag, made)
	late.expect(false, late.prepare(targets{tag: {}})) // it saw an earlier incarnation
}

func TestAPushLeavesTheBranchesThatItDoesNotName(t *testing.T) {
	w := newWorld(t, 0)
	kept := w.commit(topic, "unknown to the client")
	c := w.open("writer")
	c.expect(true, c.prepare(targets{mainRef: dolttest.Commit(t, c, "later", w.main)}))
	require.Equal(t, kept, w.refs()[topic])
}

func TestPushOnWriteIsRefused(t *testing.T) {
	w := newWorld(t, 0)
	base := w.main
	confirmed := w.commit(topic, "confirmed by the cluster")
	c, before := w.open("writer"), w.position()
	for _, change := range []func() targets{
		func() targets { return targets{topic: dolttest.Commit(t, c, "a force", base)} },
		func() targets { return targets{topic: dolttest.Commit(t, c, "a move", confirmed)} },
		func() targets { return targets{"refs/heads/renamed": confirmed} },
		func() targets { return targets{topic: {}} }, // the other half of that rename
	} {
		_, err := c.prepareBare(change())()
		require.ErrorContains(t, err, "dolt_replicate_to_remote")
	}
	require.Equal(t, before, w.position())

	byHand := w.openByHand(atlas)
	byHand.expect(true, byHand.prepare(targets{topic: {}}))
}
