package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the faults, their victims and their lengths")
	duration = flag.Duration("duration", 40*time.Second, "how long the nemesis strikes")
	relays   = flag.Int("relays", 0, "the nemesis's relays, if not the test's own number")
	replicas = flag.Int("replicas", 0, "the nemesis's replicas, if not the test's own number")
	branches = flag.Int("branches", 200, "the nemesis's branches")
	writes   = flag.Int("writes", 40, "the nemesis's writes a second")
	reads    = flag.Int("reads", 400, "the nemesis's reads a second")
	spare    = flag.String("spare", "", "faults that the nemesis leaves out, separated by semicolons")
	only     = flag.String("only", "", "the only faults that the nemesis strikes, separated by semicolons")
)

// nemesis strikes every role at once, from several lanes that each work through one fault at a time.
type nemesis struct {
	*rig
	// faults has all that this run may strike.
	faults []fault
	// voterDisk is held from a voter's loss of data until it has recovered: the promises need a majority's disks.
	voterDisk sync.Mutex
	// strikes counts each kind of fault on each role. It is guarded by mu.
	strikes map[string]map[status.Role]int
	// began is the start of the faults, and schedule takes each as it is struck. It is guarded by mu.
	began    time.Time
	schedule *json.Encoder
}

func TestNemesis(t *testing.T) {
	topology := config.Standard(3, cmp.Or(*relays, 4), cmp.Or(*replicas, 4))
	topology.Settings = config.Overrides{"hold": "5s"}.Over(pruning) // some faults outlast the hold, and some do not
	n := &nemesis{rig: open(t, topology)}
	n.churn(workload.Options{
		Branches: *branches, WritesPerSecond: *writes, ReadsPerSecond: *reads, Consumers: 4, Releases: n.releases(),
		Seed: *seed,
	})
	// The second lane on the voters rests more, so that a majority is down now and then but not most of the time.
	lanes := []lane{{status.Primary, 2 * time.Second}, {status.Primary, 15 * time.Second}, {status.Relay, time.Second},
		{status.Relay, 8 * time.Second}}
	for range 1 + *replicas/30 {
		lanes = append(lanes, lane{status.Replica, time.Second})
	}
	n.rage(faults, lanes)
}

// rage draws from the faults in each lane, or repeats a schedule, and then judges the record.
func (n *nemesis) rage(faults []fault, lanes []lane, programmes ...programme) {
	t := n.t
	n.reach(n.advance(1), n.Nodes()...)
	noVolumes := n.volumesWork()
	if noVolumes != nil {
		t.Log("no power losses or full disks here:", noVolumes)
	}
	possible := func(faults []fault) []fault {
		faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return f.needsVolume && noVolumes != nil || f.needsClock && !*clocks ||
				slices.Contains(strings.Split(*spare, ";"), f.name) ||
				*only != "" && !slices.Contains(strings.Split(*only, ";"), f.name)
		})
		n.faults = append(n.faults, faults...)
		return faults
	}
	faults = possible(faults)
	for i := range programmes {
		programmes[i].faults = possible(programmes[i].faults)
	}

	schedule, err := os.Create(filepath.Join(n.dir, "schedule.jsonl"))
	require.NoError(t, err)
	defer schedule.Close()
	n.began, n.schedule, n.strikes = time.Now(), json.NewEncoder(schedule), map[string]map[status.Role]int{}
	defer n.watchForDamage()()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	var striking, rounds sync.WaitGroup
	if *repeat != "" {
		for _, blows := range n.readSchedule(*repeat) {
			striking.Go(func() { n.repeat(blows) })
		}
	} else {
		for i, l := range lanes {
			striking.Go(func() { n.work(ctx, i, l, faults) })
		}
		for i, p := range programmes {
			group := &striking
			if p.once {
				group = &rounds
			}
			group.Go(func() { n.perform(ctx, len(lanes)+i, p) })
		}
		if !slices.ContainsFunc(programmes, func(p programme) bool { return p.once }) {
			defer time.AfterFunc(*duration, cancel).Stop()
		} else {
			rounds.Wait()
			cancel()
		}
	}
	striking.Wait()
	t.Log("strikes:", n.strikes)

	stop := n.meanwhile(func(context.Context) { n.supervise() })
	defer stop()
	n.finish()
}

type lane struct {
	role status.Role
	// rest is the longest pause between two faults.
	rest time.Duration
}

func (n *nemesis) work(ctx context.Context, number int, l lane, faults []fault) {
	random := rand.New(rand.NewPCG(*seed, uint64(number)))
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for nodes := n.Nodes(l.role); len(nodes) > 0 && len(faults) > 0 && !n.t.Failed(); {
		victim, f := nodes[random.IntN(len(nodes))], faults[random.IntN(len(faults))]
		atLeader := random.IntN(3) == 0
		length := upTo([]time.Duration{time.Second / 4, time.Second, 2 * time.Second, 4 * time.Second,
			12 * time.Second}[random.IntN(5)])
		select {
		case <-time.After(upTo(l.rest)):
		case <-ctx.Done():
			return
		}
		if atLeader && l.role == status.Primary {
			victim = cmp.Or(n.leader(ctx, victim), victim)
		}
		n.supervise()
		n.strike(f, blow{Lane: number, Victim: victim.Name, Fault: f.name, Length: length, Seed: random.Uint64()})
	}
}

// programme is a lane that strikes each of its own faults in turn, in a new order each time round.
type programme struct {
	faults []fault
	// rest is the longest pause between two faults.
	rest time.Duration
	// once makes only one round. The run then lasts until all such rounds have ended, however long that takes.
	once bool
}

func (n *nemesis) perform(ctx context.Context, number int, p programme) {
	random := rand.New(rand.NewPCG(*seed, uint64(number)))
	for round := 0; len(p.faults) > 0 && (round == 0 || !p.once); round++ {
		for _, i := range random.Perm(len(p.faults)) {
			f, pause := p.faults[i], time.Duration(random.Int64N(int64(p.rest)))
			b := blow{Lane: number, Fault: f.name, Seed: random.Uint64()}
			b.Length = f.atLeast + time.Duration(random.Int64N(int64(time.Second)))
			for struck := false; !struck; pause = 100 * time.Millisecond {
				if time.Sleep(pause); ctx.Err() != nil || n.t.Failed() {
					return
				}
				b.Victim = n.victimOf(ctx, f, random).Name
				struck = n.strike(f, b)
			}
		}
	}
}

func (n *nemesis) victimOf(ctx context.Context, f fault, random *rand.Rand) *localcluster.Node {
	nodes := slices.DeleteFunc(n.Nodes(), func(node *localcluster.Node) bool {
		return f.role != "" && node.Role != f.role
	})
	victim := nodes[random.IntN(len(nodes))]
	if f.atLeader {
		return cmp.Or(n.leader(ctx, victim), victim)
	}
	return victim
}

// releases has Dolt take part if it is installed.
func (r *rig) releases() *workload.Releases {
	releases := &workload.Releases{Pause: time.Duration(len(r.Nodes())) * 20 * time.Millisecond}
	if _, err := exec.LookPath("dolt"); err != nil {
		r.t.Log("no clones or pushes here:", err)
	} else {
		releases.Dolt = dolttest.NewDolt(r.t).Command
	}
	return releases
}

// watchForDamage tells the judge when a node logs that it must copy its data afresh. It cannot use the time in the log,
// since the node's clock may be wrong.
func (n *nemesis) watchForDamage() (stop func()) {
	logs, looked := map[string]*os.File{}, time.Now()
	for _, node := range n.Nodes() {
		file, err := os.Open(node.Log)
		require.NoError(n.t, err)
		n.t.Cleanup(func() { _ = file.Close() })
		logs[node.Name] = file
	}
	finding := regexp.MustCompile(`data (directory must be copied )?afresh`)
	return n.meanwhile(func(context.Context) {
		now := time.Now()
		for name, log := range logs {
			if news, _ := io.ReadAll(log); finding.Match(news) {
				n.run.DamageFound(name, time.Since(looked))
			}
		}
		looked = now
		time.Sleep(100 * time.Millisecond)
	})
}

// leader asks a voter who leads, and returns nil if it cannot say.
func (r *rig) leader(ctx context.Context, voter *localcluster.Node) *localcluster.Node {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if s, err := voter.Client.Status(ctx); err == nil && s.Cluster != nil {
		return r.Node(s.Cluster.Leader)
	}
	return nil
}

// recoveryLimit is the longest that a victim stays excused once its fault has ended, ready or not.
const recoveryLimit = 30 * time.Second

// strike returns false if the victim cannot take the fault now.
func (n *nemesis) strike(f fault, b blow) bool {
	victim := n.Node(b.Victim)
	if f.followersOnly && victim.Role == status.Primary {
		return false
	}
	losesVoter := f.losesData && victim.Role == status.Primary
	if losesVoter {
		if !n.voterDisk.TryLock() {
			return false
		}
		defer n.voterDisk.Unlock()
	}
	if _, taken := n.busy.LoadOrStore(victim, true); taken {
		return false
	}
	defer n.busy.Delete(victim)
	if victim.Role == status.Primary {
		defer func() { n.voterSpared.Store(new(time.Now())) }()
	}

	n.t.Logf("%s %s: %s for %v", time.Now().Format("15:04:05.000"), victim.Name, f.name,
		b.Length.Round(time.Millisecond))
	n.count(b, victim.Role)
	beginOutage := func() (end func()) {
		if f.harmless {
			return func() {}
		}
		return n.run.OutageOfKind(victim.Name, checker.Outage{Cause: f.name, Reach: f.reach})
	}
	endOutage := beginOutage()
	defer func() { endOutage() }()
	f.strike(n.rig, victim, rand.New(rand.NewPCG(b.Seed, 0)), func() {
		ctx, cancel := context.WithTimeout(n.ctx, b.Length)
		defer cancel()
		if f.lull && comesBack(ctx, victim) {
			endOutage()
			defer func() { endOutage = beginOutage() }()
		}
		<-ctx.Done()
	})
	endOutage = sync.OnceFunc(endOutage)
	defer time.AfterFunc(recoveryLimit, endOutage).Stop()
	err := n.revive(victim)
	if err == nil && losesVoter {
		err = n.eventually(func(ctx context.Context) error { return whole(ctx, victim) })
	}
	assert.NoError(n.t, err, "%s after %s", victim.Name, f.name)
	return true
}

// comesBack reports whether a node is ready before ctx ends.
func comesBack(ctx context.Context, n *localcluster.Node) bool {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if n.Client.Ready(ctx) == nil {
			return true
		}
	}
	return false
}

func (n *nemesis) count(b blow, role status.Role) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.strikes[b.Fault] == nil {
		n.strikes[b.Fault] = map[status.Role]int{}
	}
	n.strikes[b.Fault][role]++
	b.At = time.Since(n.began)
	assert.NoError(n.t, n.schedule.Encode(b))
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
