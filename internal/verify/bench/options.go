package bench

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

// Options are the flags of `relaychain-check bench`. The defaults are Ferngate Atlas, and want about 32 cores.
type Options struct {
	Scenario string        `default:"mixed" help:"What to measure; see the list above."`
	System   string        `default:"both" enum:"both,relaychain,dolt,postgresql,mariadb" help:"What to measure it on: ${enum}. Dolt is part of \"both\" only if it is on PATH and has such a scenario. The last two must be on PATH."`
	Duration time.Duration `default:"5m" help:"How long the timed load runs."`
	Warmup   time.Duration `default:"10s" help:"How long queries run before that."`
	Seed     uint64        `default:"1" help:"Decides the data, the changes and the queries."`
	Dir      string        `type:"path" help:"Keep the prepared data here, for later runs with the same seed, data, history, branches and primaries. The default is a temporary directory."`
	Trace    string        `type:"path" placeholder:"FILE" help:"Write a line of JSON for each changeset, with its stages and when each replica gave its rows."`
	Audit    bool          `help:"Read each change's own row on every replica, however far behind, and at the end compare every replica's whole log and list of branches with the primary's."`

	Cluster      string           `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"Drive the running cluster in this cluster.json, in a new database called atlas, instead of starting one."`
	Binary       string           `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"The nodes' program, if not the relaychain beside this one. It lets one generator compare versions."`
	Primaries    int              `group:"Cluster" default:"3" help:"Voters."`
	Relays       int              `group:"Cluster" default:"6" help:"Half of them feed from other relays."`
	Replicas     int              `group:"Cluster" default:"240" help:"Each is a process. The changesets scenario may have none, and its lag is then the time to confirm."`
	TwoUpstreams float64          `group:"Cluster" default:"0.25" help:"The share of replicas with a second relay."`
	Hops         int              `group:"Cluster" help:"In place of --relays: a chain with so many links from the primaries to each replica, and every node in a region of its own."`
	Set          config.Overrides `group:"Cluster" placeholder:"KEY=VALUE" mapsep:"none" help:"A setting for every node. May be repeated."`

	RoundTrip  time.Duration `group:"Links" help:"Between regions. The primaries have one, and each relay with its replicas. Links carry real packets, and need root or 'unshare -r'."`
	LinkRate   BitRate       `group:"Links" placeholder:"RATE" help:"Caps each link between regions, each way, as in 100Mbit or 1Gbit."`
	NodeRate   BitRate       `group:"Links" placeholder:"RATE" help:"Caps all that one node sends, and all that it receives. The primaries count as one."`
	Queue      time.Duration `group:"Links" default:"100ms" help:"How long packets may wait at a cap before they are dropped."`
	Loss       float64       `group:"Links" placeholder:"PERCENT" help:"Packets lost between regions, each way."`
	Burst      time.Duration `group:"Links" help:"Lose them in outages of this length, not one by one."`
	Jitter     time.Duration `group:"Links" help:"Delay each packet between regions by a random extra of up to this much."`
	Rival      bool          `group:"Links" help:"Run an endless TCP flow on each link that feeds a follower. It needs --link-rate."`
	Congestion string        `group:"Links" placeholder:"NAME" help:"TCP's default congestion control, such as reno or bbr, if not this machine's."`
	Pause      time.Duration `group:"Links" help:"Stop the first relay for this long, once in 3 s."`
	PlainTCP   bool          `group:"Links" name:"plain-tcp" help:"After a timed copy, send as many bytes over one plain TCP connection, as a yardstick."`

	Data           config.Size `group:"Data" default:"2GB" help:"The size of the rows, as text."`
	Branches       int         `group:"Data" default:"40000" help:"Live branches."`
	EditedBranches int         `group:"Data" default:"40000" help:"At most this many have commits of their own."`
	History        int         `group:"Data" help:"One-row commits in the line that all branches descend from, rounded down to an even number."`
	Features       int64       `group:"Data" default:"1000000" help:"Points in the map of the changesets scenario, which has an eighth as many ways."`
	Import         config.Size `group:"Data" default:"500MB" help:"The biggest commit, as text. Every node stores it."`

	Changes     Rate    `group:"Load" default:"3000/h" help:"Changes to branches, per s, m or h."`
	Commits     Rate    `group:"Load" default:"5/s" help:"The scenario's own transactions, where it has such, per s, m or h."`
	Rows        int64   `group:"Load" default:"300" help:"Rows in each transaction of the scattered and catch-up-big scenarios."`
	OnlyEdits   bool    `group:"Load" help:"Make every change a one-row commit."`
	NoMerges    bool    `group:"Load" help:"Make the same changesets, and merge none."`
	OneBranch   bool    `group:"Load" help:"Make the same changesets, all on one branch."`
	Backlog     int     `group:"Load" default:"216000" help:"Changes in the writes, branch-writes and catch-up scenarios."`
	Writers     int     `group:"Load" default:"64" help:"Connections that make changes."`
	Queries     float64 `group:"Load" default:"50000" help:"Queries a second over all replicas, open loop."`
	Readers     int     `group:"Load" default:"4" help:"Connections that query each replica."`
	Ranges      float64 `group:"Load" default:"0.1" help:"The share of queries that are ranges."`
	Windows     float64 `group:"Load" default:"0.1" help:"The share that are windows of a map, with about ten streets each. The rest are points."`
	RangeLength int64   `group:"Load" default:"20" help:"Rows in a range."`
	Skew        float64 `group:"Load" default:"1.01" help:"The exponent of Zipf's law, above 1. The higher, the smaller the hot set."`
	Uniform     bool    `group:"Load" help:"Pick branches and keys evenly, not by Zipf's law."`

	DoltData     config.Size `group:"Dolt" default:"200MB" help:"The most data that Dolt is given."`
	DoltBranches int         `group:"Dolt" default:"4000" help:"The most branches."`
	DoltReplicas int         `group:"Dolt" default:"2" help:"The most replicas."`
	DoltQueries  float64     `group:"Dolt" default:"10" help:"The most queries a second."`
	DoltBacklog  int         `group:"Dolt" default:"2000" help:"The largest backlog."`

	// Login is for Cluster.
	Login httpapi.Login `kong:"-"`
}

// Rate is a number of events a second, written as in "200/s" or "3000/h".
type Rate float64

// UnmarshalText takes a count per s, m or h.
func (r *Rate) UnmarshalText(text []byte) error {
	count, unit, _ := strings.Cut(strings.ToLower(string(text)), "/")
	n, err := strconv.ParseFloat(count, 64)
	seconds := map[string]float64{"s": 1, "m": 60, "h": 3600}[unit]
	if err != nil || seconds == 0 {
		return fmt.Errorf(`%q is not a rate: write one such as "200/s" or "3000/h"`, text)
	}
	*r = Rate(n / seconds)
	return nil
}

// BitRate is a number of bits a second, written as in "100Mbit".
type BitRate float64

// UnmarshalText takes a number of bit, kbit, Mbit or Gbit.
func (r *BitRate) UnmarshalText(text []byte) error {
	n, unit, err := humanize.ParseSI(strings.TrimSuffix(string(text), "/s"))
	if err != nil || unit != "bit" || n < 8 {
		return fmt.Errorf(`%q is not a link's rate: write one such as "100Mbit" or "1Gbit"`, text)
	}
	*r = BitRate(n)
	return nil
}

func (r BitRate) bytesPerSecond() int64 { return int64(r / 8) }

// mostChanges bounds a plan, which is held in memory.
const mostChanges = 10_000_000

func (o Options) changeCount() float64 { return float64(o.Changes) * o.Duration.Seconds() }

func (o Options) commitCount() int { return int(math.Ceil(float64(o.Commits) * o.Duration.Seconds())) }

func (o Options) links() testbed.Links {
	return testbed.Links{
		Conditions: packetnet.Conditions{
			Delay: o.RoundTrip / 2, Jitter: o.Jitter, BytesPerSecond: o.LinkRate.bytesPerSecond(), Queue: o.Queue,
			Loss: o.Loss / 100, Burst: o.Burst,
		},
		NodeRate: o.NodeRate.bytesPerSecond(), Rival: o.Rival, Congestion: o.Congestion,
	}
}

func (o Options) check() error {
	switch {
	case o.Rival && o.LinkRate == 0:
		return errors.New("--rival needs --link-rate")
	case o.Burst > 0 && o.Loss == 0:
		return errors.New("--burst needs --loss")
	case o.Cluster != "" && (o.Loss > 0 || o.Jitter > 0 || o.Rival || o.PlainTCP):
		return errors.New("--loss, --jitter, --rival and --plain-tcp do not work with --cluster")
	case (o.NoMerges || o.OneBranch || o.Trace != "" || o.Replicas == 0) && !strings.EqualFold(o.Scenario, changesetsScenario):
		return errors.New("--no-merges, --one-branch, --trace and --replicas 0 need --scenario changesets")
	case o.Replicas == 0 && (o.Relays > 0 || o.Queries > 0):
		return errors.New("--replicas 0 needs --relays 0 and --queries 0")
	case o.Replicas == 0 && (o.Cluster != "" || o.Hops > 0 || o.links().Exist()):
		return errors.New("--replicas 0 does not work with --cluster, --hops or slow links")
	}
	settings := config.DefaultSettings()
	return errors.Join(
		settings.Apply(o.Set),
		within("duration", o.Duration, 100*time.Millisecond, 7*24*time.Hour),
		within("warmup", o.Warmup, 0, time.Hour),
		within("primaries", o.Primaries, 1, config.MaxVoters),
		within("relays", o.Relays, 0, 1000),
		within("replicas", o.Replicas, 0, 5000),
		within("two-upstreams", o.TwoUpstreams, 0, 1),
		within("round-trip", o.RoundTrip, 0, 5*time.Second),
		within("hops", o.Hops, 0, 100),
		within("link-rate", o.LinkRate, 0, 1e12),
		within("node-rate", o.NodeRate, 0, 1e12),
		within("queue", o.Queue, time.Millisecond, 5*time.Second),
		within("loss", o.Loss, 0, 50),
		within("burst", o.Burst, 0, time.Minute),
		within("jitter", o.Jitter, 0, time.Second),
		within("pause", o.Pause, 0, pauseEvery/2),
		within("data", o.Data.Bytes, 1, 500e9),
		within("branches", o.Branches, 1, 100_000_000),
		within("edited-branches", o.EditedBranches, 0, 100_000_000),
		within("history", o.History, 0, 100_000_000),
		within("features", o.Features, 32, 500_000_000),
		within("import", o.Import.Bytes, 1, 500e9),
		within("changes times --duration", o.changeCount(), 0, mostChanges),
		within("commits times --duration", float64(o.Commits)*o.Duration.Seconds(), 0, mostChanges/10),
		within("rows", o.Rows, 1, 10_000_000),
		within("backlog", o.Backlog, 1, mostChanges),
		within("writers", o.Writers, 1, 1000),
		within("queries", o.Queries, 0, 1e8),
		within("readers", o.Readers, 1, 1000),
		within("ranges", o.Ranges, 0, 1),
		within("windows", o.Windows, 0, 1),
		within("range-length", o.RangeLength, 1, 1_000_000),
		within("dolt-data", o.DoltData.Bytes, 1, 500e9),
		within("dolt-branches", o.DoltBranches, 1, 100_000_000),
		within("dolt-replicas", o.DoltReplicas, 1, 5000),
		within("dolt-queries", o.DoltQueries, 0, 1e8),
		within("dolt-backlog", o.DoltBacklog, 1, mostChanges),
	)
}

func within[T ~int | ~int64 | ~float64](flag string, value, least, most T) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("--%s must be from %v to %v, not %v", flag, least, most, value)
}

// forDolt is the same work at a size that Dolt can bear.
func (o Options) forDolt() Options {
	o.Primaries, o.Relays, o.Windows = 1, 0, 0
	o.Data.Bytes = min(o.Data.Bytes, o.DoltData.Bytes)
	o.Branches = min(o.Branches, o.DoltBranches)
	o.Replicas = min(o.Replicas, o.DoltReplicas)
	o.Queries = min(o.Queries, o.DoltQueries)
	o.Backlog = min(o.Backlog, o.DoltBacklog)
	return o
}
