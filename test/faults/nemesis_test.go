package faults

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/config"
	"github.com/relaychain/relaychain/internal/history"
	"github.com/relaychain/relaychain/internal/history/workload"
	"github.com/relaychain/relaychain/internal/localcluster"
	"github.com/relaychain/relaychain/internal/status"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the faults, their victims and their lengths")
	duration = flag.Duration("duration", 40*time.Second, "how long the nemesis strikes")
	relays   = flag.Int("relays", 4, "the nemesis's relays")
	replicas = flag.Int("replicas", 4, "the nemesis's replicas")
	branches = flag.Int("branches", 200, "the nemesis's branches")
	writes   = flag.Int("writes", 40, "the nemesis's writes a second")
	reads    = flag.Int("reads", 400, "the nemesis's reads a second")
	spare    = flag.String("spare", "", "faults that the nemesis leaves out, separated by semicolons")
)

// nemesis strikes every role at once, from several lanes that each work through one fault at a time.
type nemesis struct {
	*rig
	faults []fault
	// busy has the nodes that a lane is working on.
	busy sync.Map
	// voterDisk is held from a voter's loss of data until it has recovered: the promises need a majority's disks.
	voterDisk sync.Mutex
}

func TestNemesis(t *testing.T) {
	topology := config.Standard(3, *relays, *replicas)
	topology.Settings = config.Overrides{"hold": "5s"}.Over(pruning) // some faults outlast the hold, and some do not
	n := &nemesis{rig: open(t, topology)}
	n.churn(workload.Options{Branches: *branches, WritesPerSecond: *writes, ReadsPerSecond: *reads, Consumers: 4, Seed: *seed})
	n.atlas(n.Nodes(status.Primary)[0])
	n.reach(n.advance(1), n.Nodes()...)
	noVolumes := n.volumesWork()
	if noVolumes != nil {
		t.Log("no power losses or full disks here:", noVolumes)
	}
	n.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return f.needsVolume && noVolumes != nil || slices.Contains(strings.Split(*spare, ";"), f.name)
	})

	// The second lane on the voters rests more, so that a majority is down now and then but not most of the time.
	lanes := []lane{{status.Primary, 2 * time.Second}, {status.Primary, 15 * time.Second}, {status.Relay, time.Second}, {status.Relay, 8 * time.Second}}
	for range 1 + *replicas/30 {
		lanes = append(lanes, lane{status.Replica, time.Second})
	}
	ctx, cancel := context.WithTimeout(n.ctx, *duration)
	defer cancel()
	var striking sync.WaitGroup
	for i, l := range lanes {
		striking.Go(func() { n.work(ctx, l, rand.New(rand.NewPCG(*seed, uint64(i)))) })
	}
	striking.Go(func() { n.importAndScan(ctx, rand.New(rand.NewPCG(*seed, uint64(len(lanes))))) })
	striking.Wait()

	stop := n.meanwhile(func(context.Context) { n.supervise() })
	defer stop()
	n.finish()
}

type lane struct {
	role status.Role
	// rest is the longest pause between two faults.
	rest time.Duration
}

func (n *nemesis) work(ctx context.Context, l lane, random *rand.Rand) {
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for nodes := n.Nodes(l.role); len(nodes) > 0 && !n.t.Failed(); {
		victim, f := nodes[random.IntN(len(nodes))], n.faults[random.IntN(len(n.faults))]
		atLeader := random.IntN(3) == 0
		length := upTo([]time.Duration{time.Second / 4, time.Second, 2 * time.Second, 4 * time.Second, 12 * time.Second}[random.IntN(5)])
		select {
		case <-time.After(upTo(l.rest)):
		case <-ctx.Done():
			return
		}
		if atLeader && l.role == status.Primary {
			victim = cmp.Or(n.leader(ctx, victim), victim)
		}
		n.supervise()
		n.strike(f, victim, length, rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
}

// importAndScan adds what the churn lacks: commits too big to travel with their entry, whose chunks die and come back.
func (n *nemesis) importAndScan(ctx context.Context, random *rand.Rand) {
	call := func(node *localcluster.Node, use func(context.Context, *sql.DB) error) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		db := n.sql(node, "atlas")
		defer db.Close()
		return use(ctx, db)
	}
	voters, nodes, imports, scans := n.Nodes(status.Primary), n.Nodes(), 0, 0
	for round := 0; ctx.Err() == nil; round++ {
		p, voter := places{fmt.Sprint("import-", round), random.Uint64N(4), 1000 << random.IntN(6)}, voters[random.IntN(len(voters))]
		var at history.Position
		if call(voter, func(ctx context.Context, db *sql.DB) (err error) { at, err = p.load(ctx, db); return err }) == nil {
			imports++
			for range 3 {
				node := nodes[random.IntN(len(nodes))]
				err := call(node, func(ctx context.Context, db *sql.DB) error { return p.scanAt(ctx, db, at) })
				refused := errorCode(err) == 0 || errorCode(err) == codeStale || n.wasAbused(node) && errorCode(err) != codeMissing
				assert.True(n.t, refused && !errors.Is(err, errWrongRows), "%s at position %d on %s: %v", p.branch, at, node.Name, err)
				if err == nil {
					scans++
				}
			}
		}
		if random.IntN(20) > 0 { // a few stay, to be copied by wiped nodes
			_ = call(voter, func(ctx context.Context, db *sql.DB) error {
				_, err := change(ctx, db, "CALL dolt_branch('-D', ?)", p.branch)
				return err
			})
		}
		time.Sleep(time.Duration(len(nodes)) * 50 * time.Millisecond) // every node pays for each import
	}
	n.t.Log(imports, "imports were confirmed, and", scans, "scans of them checked")
}

// leader asks a voter who leads, and returns nil if it cannot say.
func (n *nemesis) leader(ctx context.Context, voter *localcluster.Node) *localcluster.Node {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if s, err := voter.Client.Status(ctx); err == nil && s.Cluster != nil {
		return n.Node(s.Cluster.Leader)
	}
	return nil
}

func (n *nemesis) strike(f fault, victim *localcluster.Node, length time.Duration, random *rand.Rand) {
	losesVoter := f.losesData && victim.Role == status.Primary
	if losesVoter {
		if !n.voterDisk.TryLock() {
			return
		}
		defer n.voterDisk.Unlock()
	}
	if _, taken := n.busy.LoadOrStore(victim, true); taken {
		return
	}
	defer n.busy.Delete(victim)

	n.t.Logf("%s %s: %s for %v", time.Now().Format("15:04:05.000"), victim.Name, f.name, length.Round(time.Millisecond))
	f.strike(n.rig, victim, random, func() { time.Sleep(length) })
	err := n.revive(victim)
	if err == nil && losesVoter {
		err = n.eventually(func(ctx context.Context) error { return whole(ctx, victim) })
	}
	assert.NoError(n.t, err, "%s after %s", victim.Name, f.name)
}

// whole returns nil once a voter has a sound disk and its vote.
func whole(ctx context.Context, voter *localcluster.Node) error {
	if err := mended(ctx, voter); err != nil {
		return err
	}
	s, err := voter.Client.Status(ctx)
	return unless(s.Cluster != nil && votes(s.Cluster, voter.Name), "it has no vote: %v %v", s.Findings, err)
}

// supervise starts the nodes that have exited over a bad disk.
func (n *nemesis) supervise() {
	for _, node := range n.Nodes() {
		if node.PID() != 0 {
			continue
		}
		if _, taken := n.busy.LoadOrStore(node, true); !taken {
			assert.NoError(n.t, node.Start())
			n.busy.Delete(node)
		}
	}
}
