package primary

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A voter applies entries that its own Raft log lacks. These test what must not take "applied" to mean "saved".

func TestTheMilestonesFileHasAChangeOfMembersThatTheRaftLogLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		r.keepMilestones()
		leader, others := r.roles()
		slow := others[0]
		r.agree(leader.create("main", small))
		time.Sleep(2 * milestoneInterval)
		before := slow.copyDisk()
		slow.stallsOnlyLog.Store(true)
		resume := r.stall(slow)
		newcomer := r.addNode()
		newcomer.start()
		require.NoError(t, leader.AddVoter(t.Context(), newcomer.voter))
		r.await("it to apply the change", func() bool { return len(slow.seat.standing().Members) == 4 })
		after := slow.copyDisk()
		file, err := os.ReadFile(slow.places.File)
		require.NoError(t, err)
		resume()

		newcomer.stop()
		r.cutPower(append(others, leader)...)
		require.NoError(t, os.WriteFile(slow.places.File, file, 0o600))
		slow.restartFrom(before)
		require.True(t, slow.seat.standing().Old, "a copy from before the change")
		slow.restartFrom(after)
		require.False(t, slow.seat.standing().Old, "its own disk")
	})
}

// Any voter may be promoted, and must then know of each replica that answers without proof.
func TestNoWaiverIsGrantedBeforeEveryVoterHasSavedIt(t *testing.T) {
	for name, stalled := range map[string]int{"a follower's disk stalls": 0, "the leader's disk stalls": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				leader, others := r.roles()
				r.agree(leader.create("main", small))
				time.Sleep(protocol.Silence)
				resume := r.stall(append(others, leader)[stalled])
				join := protocol.Join{Name: "web.k3f9x2ab", Role: status.Replica, Instance: 1, Unbounded: true}
				start, err := others[1].Join(t.Context(), join)
				require.NoError(t, err)
				time.Sleep(patience)
				require.Contains(t, others[1].Decided().Waivers, join.Name)
				require.False(t, others[1].Decided().Waives(join.Name, start))
				resume()
				r.await("the waiver", func() bool { return others[1].Decided().Waives(join.Name, start) })
			})
		})
	}
}

// killBehindItsDisk has n confirm writes that its Raft log never gets, and then kills all voters. Their memories stay.
func (r *rig) killBehindItsDisk(n *node, main *branch, storeIsAhead bool) {
	time.Sleep(2 * milestoneInterval)
	n.stallsOnlyLog.Store(storeIsAhead)
	resume := r.stall(n)
	n.edit(main, 3)
	if storeIsAhead {
		require.NoError(r, n.store.Sync(r.Context()))
	}
	n.edit(main, 3)
	time.Sleep(2 * milestoneInterval)
	disk, memory := n.copyDisk(), n.places.Recall()
	file, err := os.ReadFile(n.places.File)
	resume()
	for _, each := range r.nodes {
		each.stop()
	}
	n.disk = disk
	require.NoError(r, errors.Join(err, os.WriteFile(n.places.File, file, 0o600), n.places.Remember(memory)))
}

func TestTrustingADiskThatLaggedLosesNoWriteThatItsVoterConfirmed(t *testing.T) {
	for _, i := range []int{0b000, 0b011, 0b101, 0b110} { // each two conditions meet in all four ways
		led, storeIsAhead, rebooted := i&1 > 0, i&2 > 0, i&4 > 0
		t.Run(fmt.Sprintf("led %v, store ahead %v, rebooted %v", led, storeIsAhead, rebooted), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, trustingDisks)
				main := r.withAbsentFollower()
				sound, others := r.roles()
				slow := others[0]
				if led {
					slow, sound = sound, slow
				}
				r.killBehindItsDisk(slow, main, storeIsAhead)
				if rebooted {
					r.cutPower(r.nodes...)
				}
				slow.start()
				time.Sleep(trustAfter + time.Second)
				require.False(t, slow.seat.standing().Old)
				slow.refuses()
				sound.start()
				r.await("service", slow.serves)
				r.agree(main)
				slow.edit(main, 1)
			})
		})
	}
}

func TestAVoterThatWasKilledAheadOfItsDiskIsPromotedAsASurvivor(t *testing.T) {
	for _, storeIsAhead := range []bool{false, true} {
		t.Run(fmt.Sprint("store ahead ", storeIsAhead), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				main := r.withAbsentFollower()
				_, others := r.roles()
				slow := others[0]
				kept := slow.store.Head().Position
				if r.killBehindItsDisk(slow, main, storeIsAhead); storeIsAhead {
					kept += 3
				}
				opts := slow.promoteOptions(slow.openStore())
				opts.Milestones, opts.IsPrimary = slow.places, true
				plan, err := promotion.MakePlan(t.Context(), opts)
				require.NoError(t, errors.Join(err, opts.Store.Close()))
				require.True(t, !plan.Restored && plan.Others && plan.Damage == "", "%+v", plan)
				require.Equal(t, kept, plan.Head.Position)
			})
		})
	}
}
