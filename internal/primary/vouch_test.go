package primary

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func trustingDisks(o *Options) { o.TrustDisks = true }

// withAbsentFollower gives the group a branch, and a follower that never reports.
func (r *rig) withAbsentFollower() *branch {
	r.keepMilestones()
	main := r.nodes[0].create("main", small)
	r.await("a follower to join", func() bool {
		_, err := r.nodes[0].join("replica-1", 1, "")
		return err == nil
	})
	r.agree(main)
	return main
}

func (r *rig) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
		n.places.Memory.Remove()
	}
}

func (n *node) serves() bool { return n.Status().State == status.Ready && n.seat.hasHeard() }

func (n *node) advises(text string) bool {
	return slices.ContainsFunc(n.Status().Problems, func(p status.Problem) bool { return strings.Contains(p.Detail, text) })
}

func TestAMajorityThatTrustsItsDisksGoesOnAfterAPowerCut(t *testing.T) {
	for name, c := range map[string]struct{ voters, back int }{"1 of 1": {1, 1}, "2 of 3": {3, 2}, "3 of 3": {3, 3}, "3 of 5": {5, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, c.voters, trustingDisks)
				main, back := r.withAbsentFollower(), r.nodes[:c.back]
				r.cutPower(r.nodes...)
				for _, n := range back {
					n.start()
				}
				time.Sleep(trustAfter - time.Second)
				require.False(t, slices.ContainsFunc(back, (*node).serves))
				time.Sleep(5 * time.Second)
				for _, n := range back {
					require.True(t, n.serves(), "%+v", n.Status())
					n.edit(main, 1)
				}
			})
		})
	}
}

func TestOneCommandAtAnyPrimaryEndsEveryWait(t *testing.T) {
	for name, rebooted := range map[string]int{"at one that waits": 0, "at one that has kept running": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, func(o *Options) { o.Self.HTTP = o.Self.Name + ":7400" })
				main, back := r.withAbsentFollower(), r.nodes[:2]
				r.cutPower(r.nodes[rebooted:]...)
				for _, n := range back[rebooted:] {
					n.start()
				}
				time.Sleep(3 * trustAfter)
				for _, n := range back {
					command := "`relaychain voter vouch --node " + n.name + ":7400`"
					require.True(t, !n.serves() && n.advises(command), "%+v", n.Status())
					_, err := n.Prove(t.Context())
					require.ErrorContains(t, err, command)
				}
				require.NoError(t, back[0].Vouch(t.Context()))
				for _, n := range back {
					n.edit(main, 1)
				}
			})
		})
	}
}

func TestNoDiskIsTrustedThatIsBlankOrBehindItsMilestone(t *testing.T) {
	for name, advice := range map[string]string{"blank": "has no Raft log", "old": "older than what it had"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, trustingDisks)
				main, sound, spoilt := r.withAbsentFollower(), r.nodes[0], r.nodes[1]
				disk := emptyDisk()
				if name == "old" {
					disk = spoilt.copyDisk()
				}
				sound.edit(main, 1)
				r.agree(main)
				r.cutPower(r.nodes...)
				sound.start()
				spoilt.restartFrom(disk)
				time.Sleep(3 * trustAfter)
				require.Error(t, sound.Vouch(t.Context()))
				require.True(t, !sound.serves() && spoilt.advises(advice), "%+v", spoilt.Status())
			})
		})
	}
}

func TestNoCopyIsTrusted(t *testing.T) {
	for name, voters := range map[string]int{"it waits for a follower": 1, "it waits for a voter": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &rig{TB: t, network: new(faultnet.Memory), configure: trustingDisks, realDisk: true}
				r.found(voters)
				main, back := r.withAbsentFollower(), r.nodes[:voters/2+1]
				r.cutPower(r.nodes...)
				mark := milestone.MarkIn(back[0].dir)
				require.NoError(t, os.WriteFile(mark, []byte(milestone.CopyMark), 0o600))
				if !milestone.IsCopy(mark) {
					t.Skip("this filesystem has no times of birth")
				}
				for _, n := range back {
					n.start()
				}
				time.Sleep(3 * trustAfter)
				require.False(t, slices.ContainsFunc(back, (*node).serves))
				require.Equal(t, voters > 1, back[0].seat.standing().Doubting)
				require.NoError(t, back[len(back)-1].Vouch(t.Context()))
				back[0].edit(main, 1)
			})
		})
	}
}

// The whole machine is put back, so only the follower can tell.
func TestNoDiskIsTrustedThatAFollowerContradicts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, trustingDisks)
		main, back := r.withAbsentFollower(), r.nodes[:2]
		follower, err := back[0].join("replica-2", 1, "")
		require.NoError(t, err)
		first, second := back[0].copyDisk(), back[1].copyDisk()
		back[0].edit(main, 1)
		follower.Shown, follower.MAC = back[0].store.Head().Mark, back[0].store.Head().MAC
		r.cutPower(r.nodes...)
		for _, n := range back {
			require.NoError(t, os.Remove(n.places.File))
		}
		back[0].restartFrom(first)
		back[1].restartFrom(second)
		leader, _ := r.roles()
		time.Sleep(hearingPatience / 2)
		require.False(t, slices.ContainsFunc(back, (*node).serves), "the follower must have its chance")
		follower.tell(leader)
		time.Sleep(trustAfter)
		for _, n := range back {
			require.Equal(t, status.Stopped, n.Status().State)
		}
	})
}

func TestVotersThatWereStoppedForAnUpgradeDoNotWaitForFollowersThatTheyRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		caller         string
		closed, serves bool
	}{
		"an upgrade": {"replica-1", true, true}, "a stranger calls": {"replica-2", true, false},
		"they were cut off": {"replica-1", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				main := r.withAbsentFollower()
				for _, n := range r.nodes {
					require.NoError(t, n.store.Sync(t.Context()))
				}
				r.nodes[0].edit(main, 1)
				r.agree(main)
				for _, n := range r.nodes {
					require.NoError(t, n.store.Sync(t.Context()))
				}
				r.cutPower(r.nodes...)
				for _, n := range r.nodes {
					if c.closed {
						require.NoError(t, n.openStore().Close())
					}
					n.start()
				}
				r.nodes[2].hearing.noteOlder(peer.Identity{Name: c.caller})
				time.Sleep(time.Minute)
				for _, n := range r.nodes {
					require.Equal(t, c.serves, n.serves())
				}
			})
		})
	}
}

func TestAnOlderFollowerDoesNotVouchForASnapshotOfAStoppedVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		main, n := r.withAbsentFollower(), r.nodes[0]
		require.NoError(t, n.store.Sync(t.Context()))
		n.stop()
		require.NoError(t, n.openStore().Close())
		snapshot := n.copyDisk()
		file, err := os.ReadFile(n.places.File)
		require.NoError(t, err)
		n.start()
		n.edit(main, 1)
		confirmed := n.store.Head().Position

		r.cutPower(n)
		require.NoError(t, os.WriteFile(n.places.File, file, 0o600))
		n.restartFrom(snapshot)
		time.Sleep(time.Minute)
		require.Less(t, n.store.Head().Position, confirmed)
		require.False(t, n.serves())
		n.hearing.noteOlder(peer.Identity{Name: "replica-1"})
		time.Sleep(time.Minute)
		knownbug.Open(t, "older-follower-vouches-for-snapshot", "it serves an old state", func(t require.TestingT) {
			require.False(t, n.serves(), "it serves an old state")
		})
	})
}
