package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

func group() config.Topology {
	return shape(nil, voters(threeVoters...), relay("hub", threeVoters...), replica("leaf", "hub"))
}

// writesResume waits until a voter confirms a write that was sent after the call began.
func (r *rig) writesResume(voter *localcluster.Node) time.Duration {
	r.t.Helper()
	return r.await(voter.Name+" confirms a write", func(ctx context.Context) error {
		got := r.run.Write(ctx, voter.Name, checker.Write{Op: checker.Create,
			Branch: fmt.Sprint("probe-", time.Now().UnixNano()), Target: r.run.Root()})
		return unless(got.Outcome == checker.OK, "%+v", got)
	})
}

func TestWritesResumeAfterTheLeaderDies(t *testing.T) {
	r := start(t, group())
	for range sized(4, 30) {
		r.advance(20)
		leader, others := r.roles()
		r.kill(leader)
		t.Logf("without %s, writes resumed after %v", leader.Name, r.writesResume(others[0]))
		r.reach(r.advance(10), r.Node("leaf"))
	}
	r.roles()
	r.finish()
}

// A and B commit an entry. B comes back without it, and A is cut off. B and C are a majority that has never heard of
// it.
func TestAMajorityThatForgotAnEntryDoesNotGoOn(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			r := start(t, group())
			_, others := r.roles()
			b := others[0]
			b.Kill()
			forget := r.backUp(b)
			if disk == "empty" {
				forget = func() { r.wipe(b) }
			}
			r.up(b)
			a, others := r.roles()
			if a == b {
				a = others[0]
			}
			c := others[slices.IndexFunc(others, func(n *localcluster.Node) bool { return n != a && n != b })]

			r.isolate(c.Name)
			precious := r.branch(a.Name, "precious")
			confirmed := r.run.Confirmed()
			b.Kill()
			healA := r.isolate(a.Name)
			r.harm(LinkFault{Node: c.Name, Others: []string{b.Name, "hub"}})
			forget()
			require.NoError(t, b.Start())
			r.requireStandstill(b, c)

			healA()
			for _, n := range r.Nodes() {
				require.Equal(t, precious, r.read(n.Name, "precious", confirmed).Hash)
			}
			r.roles()
			r.finish()
		})
	}
}

// requireStandstill checks that, for many election timeouts, voters confirm no write and prove no read.
func (r *rig) requireStandstill(voters ...*localcluster.Node) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, sized(8*time.Second, time.Minute))
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range voters {
		asking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				w := r.run.Write(ctx, n.Name, checker.Write{Op: checker.Force, Branch: "usurper", Target: r.run.Root()})
				assert.NotEqual(r.t, checker.OK, w.Outcome, "%s confirmed %+v", n.Name, w)
			}
		})
		asking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				q := r.run.Read(ctx, n.Name, checker.Read{Branch: checker.RootBranch, Count: 1, Latest: true})
				assert.Equal(r.t, checker.Refused, q.Outcome, "%s answered %+v", n.Name, q)
			}
		})
	}
	asking.Wait()
}

func TestAllVotersLosePowerAtOnce(t *testing.T) {
	r := start(t, group())
	all := r.Nodes(status.Primary)
	var volumes []*volume
	if err := r.volumesWork(); err != nil {
		t.Log("the voters are only killed, and keep their unsynced writes:", err)
	} else {
		for _, n := range all {
			volumes = append(volumes, r.volume(n))
			r.roles()
		}
	}
	for range sized(4, 30) {
		r.advance(30)
		for _, n := range all { // none gets to see another die
			require.NoError(t, n.Pause())
		}
		r.kill(all...)
		for i, v := range volumes {
			r.note(all[i].Name, "power loss")
			require.NoError(t, v.losePower())
		}
		for _, n := range all {
			require.NoError(t, n.Start())
		}
		t.Log("writes resumed after", r.writesResume(all[0]))
		r.roles()
	}
	r.finish()
}

func TestADeposedLeaderGivesNoProofAndNoRead(t *testing.T) {
	r := start(t, group())
	leader, others := r.roles()
	loyal := r.add(replica("loyal", leader.Name))
	r.up(loyal)
	r.run.Watch(leader.Name, "loyal") // their questions wait in its sockets while it sleeps

	r.note(leader.Name, "pause")
	require.NoError(t, leader.Pause())
	r.writesResume(others[0])
	time.Sleep(r.settings.MaxStaleness.Duration)
	heal := r.isolate(leader.Name, others[0].Name, others[1].Name) // nothing tells it that it is deposed
	require.NoError(t, leader.Resume())
	r.requireRefusal(leader)
	r.requireStandstill(leader)
	r.requireRefusal(loyal)
	heal()
	r.reach(r.advance(10), loyal)
	r.finish()
}

func TestEveryVoterCanBeWipedInTurn(t *testing.T) {
	r := start(t, group())
	a := r.atlas(r.Node("p1"))
	p := places{"main-map", 1, sized(5000, 200_000)}
	loaded := a.load(p)
	for _, n := range r.Nodes(status.Primary) {
		r.roles()
		r.wipe(n)
		r.advance(20)
		require.NoError(t, n.Start())
		a.requireRows(p, loaded, n)
	}
	r.roles()
	r.finish()
}

func TestVotersAreAddedReplacedAndRemoved(t *testing.T) {
	r := start(t, group())
	upstreams := slices.Clone(threeVoters)
	change := func(via, add, remove *localcluster.Node, want int) {
		var request httpapi.VoterRequest
		if add != nil {
			require.NoError(t, add.Start())
			request.Add, request.Address = add.Name, add.Peer
			upstreams = append(upstreams, add.Name)
			require.NoError(t, r.Node("hub").Follow(upstreams...))
		}
		if remove != nil {
			request.Remove = remove.Name
		}
		members, err := via.Client.ChangeVoters(r.ctx, request)
		require.NoError(t, err)
		require.Len(t, members, want)
		if remove != nil {
			r.advance(20) // while it still runs, it must not disturb the others
			r.destroy(remove)
		}
		r.roles()
		r.reach(r.advance(20), r.Node("leaf"))
	}
	leader, others := r.roles()
	change(others[0], r.add(voters("p4")[0]), nil, 4)
	change(others[0], nil, leader, 3)
	r.destroy(others[0]) // a dead voter is the usual one to replace
	change(others[1], r.add(voters("p5")[0]), others[0], 3)

	// The two newcomers are a majority by themselves.
	r.kill(others[1])
	r.writesResume(r.Node("p4"))
	r.reach(r.advance(20), r.Node("leaf"))
	r.roles()
	r.finish()
}

func TestSmallWritesPassALargeImport(t *testing.T) {
	r := start(t, group())
	leader, others := r.roles()
	a := r.atlas(others[0])
	p := places{"import", 1, sized(100_000, 2_500_000)}
	r.branch(leader.Name, "small")

	var waits []time.Duration
	stop := r.meanwhile(func(ctx context.Context) {
		began := time.Now()
		if r.run.Write(ctx, leader.Name, checker.Write{Op: checker.Commit, Branch: "small"}).Outcome == checker.OK {
			waits = append(waits, time.Since(began))
		}
	})
	began := time.Now()
	at := a.load(p)
	t.Logf("%d MB were confirmed after %v, and on the leaf %v later", p.rows/5000,
		time.Since(began).Round(time.Millisecond), r.reach(at, r.Node("leaf")))
	stop()
	require.Greater(t, len(waits), 1, "small writes waited for the import")
	slices.Sort(waits)
	t.Logf("%d small writes meanwhile: median %v, worst %v", len(waits), waits[len(waits)/2], waits[len(waits)-1])
	now, _ := r.roles()
	t.Logf("the leader was %s and is %s", leader.Name, now.Name)

	// What was confirmed is on a majority, chunks included.
	r.wipe(others[0])
	a.requireRows(p, at, leader, others[1], r.Node("leaf"))
	r.roles()
	r.finish()
}
