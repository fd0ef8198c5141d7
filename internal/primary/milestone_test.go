package primary

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

func (r *rig) keepMilestones() {
	for _, n := range r.nodes {
		file := filepath.Join(r.TempDir(), "reached")
		n.places = milestone.Places{File: file, Memory: volatile.Of(r.TempDir(), file, ""), Cluster: n.credentials.Cluster}
		r.Cleanup(func() {
			n.stop()
			n.places.Memory.Close()
		})
		n.stop()
	}
	for _, n := range r.nodes {
		n.start()
	}
	r.awaitReady(r.nodes...)
}

func TestVotersThatAllHaveOldDisksWait(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters, nil)
				r.keepMilestones()
				first := r.nodes[0]
				main := first.create("main", small)
				r.agree(main)
				old := map[*node]*vfs.MemFS{}
				for _, n := range r.nodes {
					old[n] = n.copyDisk()
				}
				first.edit(main, 1)
				r.agree(main)
				for _, n := range r.nodes {
					n.stop()
				}
				// The others may commit an entry after the first has stopped.
				furthest := slices.MaxFunc(r.nodes, func(a, b *node) int {
					return cmp.Compare(a.places.Furthest().Applied.Index, b.places.Furthest().Applied.Index)
				})
				current := furthest.disk
				for _, n := range r.nodes {
					n.restartFrom(old[n])
				}
				first.refuses()
				require.Contains(t, first.Status().Problems[0].Detail, "older than what it had")

				furthest.restartFrom(current) // one disk that has it all is enough
				r.agree(main)
			})
		})
	}
}

func TestTheMembersFromBeforeAReplacementFormNoGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		r.keepMilestones()
		founders := r.voters()
		rolledBack, absent, replaced := r.nodes[0], r.nodes[1], r.nodes[2]
		main := rolledBack.create("main", small)
		r.agree(main)
		old := rolledBack.copyDisk()
		absent.stop()
		heir := r.addNode()
		heir.start()
		r.roles()
		require.NoError(t, rolledBack.ReplaceVoter(t.Context(), replaced.voter.Name, heir.voter))
		r.await("the replacement", func() bool {
			_, stays := rolledBack.seat.standing().Find(replaced.voter.Name)
			return !stays
		})
		rolledBack.edit(main, 1)

		for _, n := range r.nodes {
			n.stop()
		}
		r.configure = func(opts *Options) { opts.Peers = founders }
		rolledBack.restartFrom(old)
		replaced.restartFrom(emptyDisk())
		absent.start()
		rolledBack.refuses()
		absent.refuses()
	})
}

// Its disk may be a copy from before the first one joined.
func TestAGroupThatKnowsNoFollowerStillWaitsForOneAfterAColdStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		n.stop()
		started := time.Now()
		n.start()
		n.shows(main)
		require.GreaterOrEqual(t, time.Since(started), hearingPatience)
	})
}

func TestAGroupThatHasRunWaitsForFollowersEvenIfItsLogIsEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n, _ := r.roles()
		n.stop()
		started := time.Now()
		n.start()
		_, err := n.Prove(t.Context())
		require.NoError(t, err)
		require.Zero(t, n.store.Head().Position)
		require.GreaterOrEqual(t, time.Since(started), hearingPatience)
	})
}

func TestAVoterWhoseDisksAreAllRolledBackRemembersEvenItsLastWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		r.keepMilestones()
		n := r.nodes[0]
		main := n.create("main", small)
		oldDisk := n.copyDisk()
		n.edit(main, 1)
		require.GreaterOrEqual(t, n.places.Recall().Applied.Index, n.seat.standing().Applied.Index, "a kill could come now")
		n.stop()

		require.NoError(t, os.Remove(n.places.File))
		n.restartFrom(oldDisk)
		n.refuses()
		require.Contains(t, n.Status().Problems[0].Detail, "older than what it had")
	})
}

func TestAfterARebootOfMostVotersTheGroupWaitsForAWitnessOrAnAdmin(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		r.keepMilestones()
		main := r.nodes[0].create("main", small)
		r.await("a follower to join", func() bool {
			_, err := r.nodes[0].join("replica-1", 1, "")
			return err == nil
		})
		r.agree(main)
		restartAll := func(rebooted ...*node) {
			for _, n := range r.nodes {
				n.stop()
			}
			for _, n := range rebooted {
				n.places.Memory.Remove()
			}
			for _, n := range r.nodes {
				n.start()
			}
		}
		restartAll(r.nodes[0])
		r.agree(main)

		// A restart of the processes meanwhile does not count as a memory.
		for _, rebooted := range [][]*node{r.nodes[1:], nil} {
			restartAll(rebooted...)
			for _, n := range r.nodes {
				r.await("it to say whom it waits for", func() bool {
					return slices.ContainsFunc(n.Status().Problems, func(p status.Problem) bool {
						return p.Kind == Unvouched && strings.Contains(p.Detail, "replica-1")
					})
				})
			}
		}
		briefly := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			t.Cleanup(cancel)
			return ctx
		}
		_, err := r.nodes[0].Prove(briefly())
		require.Error(t, err)
		commit := r.graph.Tree(small)
		_, err = r.nodes[1].submit(briefly(), reflog.Update{Name: "refused", Target: commit.Root}, commit.Chunks)
		require.ErrorIs(t, err, repo.ErrUnavailable)
		_, others := r.roles()
		require.NoError(t, others[0].Vouch(t.Context()))
		others[1].edit(main, 1)
		r.agree(main)
	})
}

func TestAVoterThatWasPromotedByMistakeRejoinsItsGroupEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		r.keepMilestones()
		n := r.nodes[0]
		main := n.create("main", small)
		r.agree(main)
		for _, each := range r.nodes {
			each.stop()
		}
		before := n.copyDisk()
		n.promoteAndStart()
		r.awaitReady(n)

		n.restartFrom(before)
		require.Equal(t, status.Stopped, n.Status().State, "a disk from an earlier epoch is old")
		n.restartFrom(emptyDisk())
		r.nodes[1].start()
		r.nodes[2].start()
		r.agree(main)
		n.stop()
		n.start()
		r.agree(main)
	})
}

func TestAPromotionExceedsTheEpochOfTheMilestoneWhateverTheClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		n.stop()
		opts := n.promoteOptions(n.openStore())
		opts.Milestones = milestone.Places{File: filepath.Join(t.TempDir(), "reached"), Cluster: n.credentials.Cluster}
		ahead := consensus.Group{Epoch: uint64(time.Now().Add(time.Hour).UnixMicro()), ID: 1}
		recorded, err := json.Marshal(milestone.Milestone{Cluster: opts.Milestones.Cluster, Group: ahead})
		require.NoError(t, errors.Join(err, os.WriteFile(opts.Milestones.File, recorded, 0o600)))
		head, err := promotion.Promote(t.Context(), opts)
		require.NoError(t, errors.Join(err, opts.Store.Close()))
		require.Greater(t, head.Epoch.Number, ahead.Epoch)
	})
}

func TestAVoterGoesOnIfItsMilestoneHasAnotherEpochForTheSameGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		r.keepMilestones()
		n := r.nodes[0]
		main := n.create("main", small)
		n.stop()
		flipped := n.places.Furthest()
		flipped.Group.Epoch ^= 1
		withoutChecksum, err := json.Marshal(flipped)
		require.NoError(t, errors.Join(err, os.WriteFile(n.places.File, withoutChecksum, 0o600)))
		n.start()
		n.shows(main)
		n.stop()
		require.Zero(t, n.places.Furthest().Group.Epoch)
	})
}

func TestAVoterThatHasStoppedForItsOldDataDoesNotLead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		r.keepMilestones()
		stopped, other := r.nodes[0], r.nodes[1]
		main := other.create("main", small)
		stopped.stop()
		require.NoError(t, stopped.places.Save(milestone.Milestone{Cluster: stopped.places.Cluster, Group: consensus.Group{Epoch: 1, ID: 1}}))
		stopped.start()
		other.edit(main, 1)
		r.await("it to follow", func() bool { return stopped.store.Head().Position == other.store.Head().Position })
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, other.HandOver(brief, stopped.name))
		require.NotEqual(t, stopped.name, stopped.seat.standing().Leader)
	})
}

func TestAPowerLossDoesNotMakeTheNextStartAFirstOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		r.keepMilestones()
		n := r.nodes[0]
		n.create("main", small)
		mark := milestone.MarkIn(n.dir)
		dir, err := n.disk.OpenDir(filepath.Dir(mark))
		require.NoError(t, err)
		require.NoError(t, errors.Join(n.disk.Remove(mark), dir.Sync(), dir.Close(), n.milestones.noteStart()))
		_, err = n.copyDisk().Stat(mark)
		require.NoError(t, err)
	})
}
