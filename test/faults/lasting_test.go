package faults

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// These faults leave every voter alive, and are not healed.

var fiveVoters = []string{"p1", "p2", "p3", "p4", "p5"}

// keepReading fails the test if any of the nodes refuses a read.
func (r *rig) keepReading(p places, nodes ...*localcluster.Node) (stop func()) {
	var stops []func()
	for _, n := range nodes {
		db := r.sql(n, "")
		stops = append(stops, r.meanwhile(func(ctx context.Context) {
			if err := p.scan(ctx, db); ctx.Err() == nil {
				assert.NoError(r.t, err, "a read on %s", n.Name)
			}
			time.Sleep(20 * time.Millisecond)
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// keepAdding commits about 200 kB again and again, whatever comes of it.
func (a *atlas) keepAdding(branch string) (stop func()) {
	a.exec("CALL dolt_branch(?)", branch)
	round := 0
	return a.meanwhile(func(context.Context) {
		round++
		_, _ = a.addRows(branch, round)
	})
}

// awaitRows waits until every node shows a branch's rows.
func (a *atlas) awaitRows(p places, at checker.Position) {
	for _, n := range a.Nodes() {
		db := a.sql(n, "")
		took := a.await(n.Name+" has the rows", func(ctx context.Context) error { return p.scanAt(ctx, db, at) })
		if took > time.Second {
			a.t.Log(n.Name, "had the rows after", took)
		}
	}
}

func (r *rig) takeovers() (count int) {
	for _, n := range r.Nodes(status.Primary) {
		count += strings.Count(n.LogTail(1000), "the leader is slow")
	}
	return count
}

func TestASlowLeaderIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		voters []string
		faultnet.Conditions
	}{
		"ever later":        {threeVoters, faultnet.Conditions{Delay: 3 * time.Second}},
		"ever later, of 5":  {fiveVoters, faultnet.Conditions{Delay: 3 * time.Second}},
		"late and capped":   {threeVoters, faultnet.Conditions{Delay: 400 * time.Millisecond, BytesPerSecond: 100 << 10}},
		"capped, not later": {threeVoters, faultnet.Conditions{BytesPerSecond: 100 << 10}},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(nil, voters(c.voters...)))
			leader, others := r.roles()
			a, kept := r.atlas(others[0]), places{"kept", 1, 100}
			a.load(kept)
			stopReading := r.keepReading(kept, others...)
			if c.BytesPerSecond > 0 {
				defer a.keepAdding("busy")()
			}
			began, now := time.Now(), faultnet.Conditions{BytesPerSecond: c.BytesPerSecond, Delay: time.Millisecond}
			worsen := r.meanwhile(func(context.Context) {
				r.spoil(leader.Name, nil, bothWays(now))
				time.Sleep(200 * time.Millisecond)
				now.Delay = min(c.Delay, now.Delay+50*time.Millisecond)
			})
			r.awaitCluster(others[0], "another leads", func(c *status.Cluster) bool { return c.Leader != leader.Name })
			t.Log("another led after", time.Since(began), "and takeovers:", r.takeovers())
			worsen()
			r.spoil(leader.Name, nil, bothWays(c.Conditions))
			for _, n := range others {
				_, err := change(r.ctx, r.sql(n, "atlas"), "CALL dolt_branch(?)", n.Name)
				require.NoError(t, err)
			}
			stopReading()
		})
	}
}

func TestNoVoterTakesOverWhenAllAreSlow(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, _ := r.roles()
	a := r.atlas(leader)
	defer a.keepAdding("busy")()
	for _, n := range r.Nodes() {
		r.spoil(n.Name, nil, bothWays(faultnet.Conditions{Delay: 200 * time.Millisecond, BytesPerSecond: 200 << 10}))
	}
	time.Sleep(sized(12*time.Second, time.Minute))
	require.Zero(t, r.takeovers())
	for _, n := range r.Nodes() {
		t.Log(n.Name, "began to lead", strings.Count(n.LogTail(1000), "leading the primary group"), "times")
	}
}

func TestAVoterThatIsCutOnlyFromTheLeaderServes(t *testing.T) {
	blackhole := faultnet.Conditions{Blackhole: true}
	for name, c := range map[string]struct {
		voters []string
		Harm
	}{
		"both ways":  {threeVoters, silence},
		"outwards":   {threeVoters, Harm{Out: blackhole}},
		"inwards":    {fiveVoters, Harm{In: blackhole}},
		"with reset": {fiveVoters, Harm{Cut: true}},
		"very late":  {threeVoters, bothWays(faultnet.Conditions{Delay: 2800 * time.Millisecond})},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(nil, voters(c.voters...)))
			leader, others := r.roles()
			a, kept := r.atlas(others[0]), places{"kept", 1, 100}
			a.load(kept)
			stop := r.keepReading(kept, r.Nodes()...)
			r.spoil(others[0].Name, []string{leader.Name}, c.Harm)
			for round := range 20 {
				a.exec("CALL dolt_branch(?)", fmt.Sprint("small-", round))
			}
			big := places{"big", 2, 20_000}
			a.awaitRows(big, a.load(big))
			stop()
		})
	}
}

func TestAVoterTurnsToAnotherForChunksThatTheLeaderWasSending(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	a, behind, kept := r.atlas(leader), others[0], places{"kept", 1, 100}
	a.load(kept)
	// Entries come on the leader's connections, and chunks on the voter's own, which fall silent first.
	r.link(behind.Name, leader.Name).SetOneWay(faultnet.Down, faultnet.Conditions{Blackhole: true})
	big := places{"big", 2, 20_000}
	at := a.load(big)
	r.spoil(behind.Name, []string{leader.Name}, silence)
	require.NoError(t, big.scanAt(r.ctx, r.sql(behind, ""), at))
}

func TestAllServeInARingOfFiveVoters(t *testing.T) {
	r := open(t, shape(nil, voters(fiveVoters...), replica("leaf", "p1")))
	leader, _ := r.roles()
	kept := places{"kept", 1, 100}
	r.atlas(leader).load(kept)
	for i, name := range fiveVoters {
		r.spoil(name, []string{fiveVoters[(i+2)%5]}, Harm{Cut: true})
	}
	for i, n := range r.Nodes(status.Primary) {
		a, big := &atlas{r, r.sql(n, "atlas")}, places{n.Name, 2, 20_000}
		if i > 0 {
			big.rows = 100
		}
		a.awaitRows(big, a.load(big))
		r.awaitCluster(n, "it reaches the leader", func(c *status.Cluster) bool { return c.Leader != "" })
	}
}

// crowd has another program leave so many bytes of a node's disk.
func (r *rig) crowd(n *localcluster.Node, left int64) {
	filler, err := os.CreateTemp(n.Data, "filler")
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = filler.Close() })
	require.NoError(r.t, os.Remove(filler.Name()))
	var disk unix.Statfs_t
	require.NoError(r.t, unix.Statfs(n.Data, &disk))
	require.NoError(r.t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-left))
}

func TestVotersThatAnotherProgramFillsGoOnReading(t *testing.T) {
	for _, left := range []int64{12 << 20, 2 << 20} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			r := open(t, shape(fastPruning, voters(threeVoters...)))
			for _, n := range r.Nodes() {
				r.shrinkDisk(n, 100)
			}
			a, kept := r.atlas(r.Node("p3")), places{"kept", 1, 100}
			a.load(kept)
			stop := r.keepReading(kept, r.Nodes()...)
			for i, n := range r.Nodes() {
				r.crowd(n, left)
				r.awaitFinding(n, status.Disk, n.Name)
				_, err := change(r.ctx, r.sql(n, "atlas"), "CALL dolt_branch('refused')")
				require.EqualValues(t, codeStale, errorCode(err), err)
				if i == 0 {
					a.exec("CALL dolt_branch('taken')")
					require.NoError(t, places{branch: "taken"}.scan(r.ctx, r.sql(n, "")))
				}
			}
			a.drop(places{branch: "taken"})
			stop()
		})
	}
}

func TestABigCommitThatDoesNotFitIsRefusedForNow(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	for _, n := range r.Nodes() {
		r.shrinkDisk(n, 100)
	}
	a, kept := r.atlas(r.Node("p1")), places{"kept", 1, 100}
	a.load(kept)
	for _, n := range r.Nodes() {
		r.crowd(n, 33<<20)
	}
	defer r.keepReading(kept, r.Nodes()...)()
	_, err := places{"big", 2, 300_000}.load(r.ctx, a.primary)
	require.EqualValues(t, codeStale, errorCode(err), err)
}

func TestNoWriteFailsWhileTheLeadIsHandedOver(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h"}, voters(threeVoters...)))
	a := r.atlas(r.Node("p1"))
	var sent atomic.Int64
	var stops []func()
	for i := range 6 { // they contest one branch, so the leader writes for them
		db := r.sql(r.Node(threeVoters[i%3]), "atlas")
		stops = append(stops, r.meanwhile(func(context.Context) {
			_, err := change(r.ctx, db, "INSERT INTO places VALUES (?, '')", sent.Add(1))
			assert.NoError(t, err)
		}))
	}
	for round := range sized(12, 200) {
		heir, asked := threeVoters[round%3], r.Node(threeVoters[round/3%3])
		_, err := asked.Client.ChangeVoters(r.ctx, httpapi.VoterRequest{Lead: heir})
		require.NoError(t, err)
		r.awaitCluster(asked, heir+" leads", func(c *status.Cluster) bool { return c.Leader == heir })
		time.Sleep(100 * time.Millisecond)
	}
	for _, stop := range stops {
		stop()
	}
	var rows int64
	require.NoError(t, a.primary.QueryRowContext(r.ctx, "SELECT COUNT(*) FROM places").Scan(&rows))
	require.Equal(t, sent.Load(), rows)

	_, err := r.Node("p1").Client.ChangeVoters(r.ctx, httpapi.VoterRequest{Lead: "p9"})
	require.ErrorContains(t, err, "not a voter")
}
