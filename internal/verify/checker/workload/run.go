// Package workload drives a running cluster with real SQL clients and change feed consumers, and records all that they
// send and get. It injects no faults and expects any.
package workload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// Options describe a run.
type Options struct {
	// Nodes need a name, a role and their SQL and HTTP addresses. Login must be allowed to write.
	Nodes []localcluster.Listing
	Login httpapi.Login
	// Accepting names the followers that have accept_writes. Half of all writes in SQL then go to them.
	Accepting []string
	// Record is the path of the file to make.
	Record string
	// MaxStaleness is the cluster's setting.
	MaxStaleness time.Duration
	// Branches is how many branches to make before the churn starts.
	Branches int
	// WritesPerSecond and ReadsPerSecond are offered whether or not earlier ones have returned.
	WritesPerSecond, ReadsPerSecond int
	// Consumers follow the change feed from node to node. Each voter has one more, which stays there.
	Consumers int
	// Releases, if set, adds large tables with imports, merges and tags. Login must then be allowed to drop databases.
	Releases *Releases
	// Tellers is how many clients write to one branch at once, with counters, locks and generated keys.
	Tellers int
	// LargestCommit, if set, adds commits of every size up to that many bytes.
	LargestCommit int
	// Undone, if set, adds mistakes that are undone. The largest deletes that many branches. Login must be an admin.
	Undone int
	// OwnBounds adds a tenth as many reads, by sessions that choose their own bound on staleness.
	OwnBounds bool
	// QueriesPerSecond adds plain lookups, as an application sends them, spread evenly over the replicas.
	QueriesPerSecond int
	// Mirror, if set, is written to, and must be followed by the cluster.
	Mirror *Mirror
	// Authority, if set, adds users and protections that come and go. It is the path of the certificate that those
	// users trust. Login must then be an admin.
	Authority string
	// HasOutages has refused reads and writes judged. The caller must then report each fault with Outage.
	HasOutages bool
	Seed       uint64
}

// Run is a workload in progress. It is safe for concurrent use.
type Run struct {
	opts     Options
	header   checker.Header
	recorder *checker.Recorder
	branches *branches
	// lasting is a release that stays for the whole run, if there are any.
	lasting *release
	// lastChecks are made on each node, once the churn has ended.
	lastChecks []nodeCheck

	// mu guards left, and is held to replace nodes.
	mu   sync.Mutex
	left []*node

	nodes   atomic.Pointer[[]*node]
	watched atomic.Pointer[[]string]
	token   atomic.Uint32
	idle    atomic.Bool
	// confirmed is the highest position of any confirmed write.
	confirmed highWater

	traffic, feeds crew
}

type nodeCheck func(context.Context, *node) error

// Start makes a new database and its branches, and starts the clients. A majority of the voters must be up.
func Start(ctx context.Context, opts Options) (_ *Run, err error) {
	r := &Run{opts: opts, traffic: newCrew(ctx), feeds: newCrew(ctx)}
	r.header = checker.Header{Database: "check_" + strings.ToLower(rand.Text()[:8]), MaxStaleness: opts.MaxStaleness}
	r.header.HasOutages = opts.HasOutages
	r.nodes.Store(new([]*node))
	r.Watch()
	defer func() {
		if err != nil {
			err = errors.Join(err, r.Close())
		}
	}()
	for _, listing := range opts.Nodes {
		if _, err := r.connect(listing); err != nil {
			return nil, err
		}
		if listing.Role == status.Primary {
			r.header.Voters = append(r.header.Voters, listing.Name)
		}
	}
	if err := r.createDatabase(ctx); err != nil {
		return nil, err
	}
	if r.recorder, err = checker.NewRecorder(opts.Record, r.header); err != nil {
		return nil, err
	}
	r.branches = newBranches(r.header, max(opts.Branches, minNames))
	for _, voter := range r.voters() {
		r.witness(voter)
	}
	if err := r.createBranches(ctx); err != nil {
		return nil, err
	}
	r.awaitDatabase(ctx)
	if opts.Undone > 0 {
		if err := r.startMistakes(ctx); err != nil {
			return nil, fmt.Errorf("prepare for undo: %w", err)
		}
	}
	if opts.Releases != nil {
		if err := r.startReleases(ctx); err != nil {
			return nil, err
		}
	}
	if opts.Tellers > 0 {
		if err := r.startBank(ctx); err != nil {
			return nil, fmt.Errorf("open the bank: %w", err)
		}
	}
	if opts.LargestCommit > 0 {
		if err := r.startFreight(ctx); err != nil {
			return nil, fmt.Errorf("prepare for big commits: %w", err)
		}
	}
	if opts.Mirror != nil {
		if err := r.startMirror(ctx); err != nil {
			return nil, fmt.Errorf("write to the mirror's source: %w", err)
		}
	}
	if opts.Authority != "" {
		if err := r.startGovernor(ctx); err != nil {
			return nil, fmt.Errorf("prepare for users and protections: %w", err)
		}
	}
	r.startQueries()
	for i := range opts.Consumers {
		r.feeds.start(func(ctx context.Context) { r.roam(ctx, r.random(i)) })
	}
	r.traffic.start(func(ctx context.Context) { r.offerWrites(ctx, r.random(-1)) })
	r.traffic.start(func(ctx context.Context) { r.offerReads(ctx, r.random(-2)) })
	if opts.OwnBounds {
		r.traffic.start(func(ctx context.Context) { r.offerBoundedReads(ctx, r.random(-5)) })
	}
	return r, nil
}

// Database is the name of the run's database.
func (r *Run) Database() string { return r.header.Database }

// LastingRelease is the database of the release that stays for the whole run. It needs Options.Releases.
func (r *Run) LastingRelease() string { return r.lasting.database }

// Root is the first commit with all rows, which is never pruned.
func (r *Run) Root() string { return r.header.Root }

// Confirmed is the highest position of any confirmed write.
func (r *Run) Confirmed() checker.Position { return r.confirmed.get() }

// Watch sends half of all reads to these nodes.
func (r *Run) Watch(names ...string) { r.watched.Store(&names) }

// Idle holds back new reads and writes, or lets them go on. The change feed consumers stay.
func (r *Run) Idle(idle bool) { r.idle.Store(idle) }

// Quiet reports whether no offered read or write is under way.
func (r *Run) Quiet() bool {
	return !slices.ContainsFunc(*r.nodes.Load(), func(n *node) bool { return len(n.reading)+len(n.writing) > 0 })
}

// Fault notes what was done to a node.
func (r *Run) Fault(node string, fault checker.Fault) {
	r.recorder.Add(checker.Event{Node: node, Call: r.recorder.Now(), Fault: &fault})
}

// Outage notes that a node is struck, until end is called.
func (r *Run) Outage(node, cause string) (end func()) {
	return r.OutageOfKind(node, checker.Outage{Cause: cause})
}

// OutageOfKind is Outage for one that excuses more or less than usual.
func (r *Run) OutageOfKind(node string, outage checker.Outage) (end func()) {
	call := r.recorder.Now()
	return func() { r.recorder.Add(checker.Event{Node: node, Call: call, Outage: &outage}) }
}

// Note records a check that the caller has made by itself. violation is nil if the promise held.
func (r *Run) Note(node, name string, promise checker.Promise, violation error) {
	s := &checker.Step{Name: name, Promise: promise}
	if violation != nil {
		s.Violation = violation.Error()
	}
	r.recorder.Add(checker.Event{Node: node, Call: r.recorder.Now(), Step: s})
}

// Handover notes that a node is being asked to have heir lead. The caller passes its answer to ended.
func (r *Run) Handover(node, heir string) (ended func(failure error)) {
	call := r.recorder.Now()
	return func(failure error) {
		h := &checker.Handover{Heir: heir}
		if failure != nil {
			h.Failure = failure.Error()
		}
		r.recorder.Add(checker.Event{Node: node, Call: call, Handover: h})
	}
}

// Waited notes that the command wait has just succeeded for a position, at a node.
func (r *Run) Waited(node string, at checker.Position) {
	r.recorder.Add(checker.Event{Node: node, Call: r.recorder.Now(), Waited: at})
}

// DamageFound notes that a node has said, at some time in the last span, that it must copy its data afresh.
func (r *Run) DamageFound(node string, span time.Duration) {
	finding := &checker.Fault{Kind: "(damage found)", FindsDamage: true}
	r.recorder.Add(checker.Event{Node: node, Call: r.recorder.Now() - span, Fault: finding})
}

// Add lets the clients use one more node.
func (r *Run) Add(listing localcluster.Listing) error {
	n, err := r.connect(listing)
	if err == nil && n.Role == status.Primary {
		r.witness(n)
	}
	return err
}

// Remove reads a follower's branches once more, and sends it no more clients. Those that it has are owed no answer.
func (r *Run) Remove(ctx context.Context, name string) {
	n := r.node(name)
	r.audit(ctx, n, r.Confirmed(), nil)
	r.OutageOfKind(name, checker.Outage{Cause: "it leaves", ForGood: true})()
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes := slices.DeleteFunc(slices.Clone(*r.nodes.Load()), func(other *node) bool { return other == n })
	r.nodes.Store(&nodes)
	r.left = append(r.left, n)
}

// Finish stops the churn and judges the record. Each node but those that are gone must reach the end of the log, and
// serve it, before ctx ends.
func (r *Run) Finish(ctx context.Context, gone ...string) (*checker.Report, error) {
	stopped := r.Outage(checker.Clients, "the churn ends")
	r.traffic.stop()
	stopped()
	last, err := r.mark(ctx)
	if err != nil {
		r.recorder.Add(checker.Event{Node: "the primary group", Final: &checker.Final{Error: err.Error()}})
	}
	var audits errgroup.Group
	audits.SetLimit(16)
	for _, n := range *r.nodes.Load() {
		if !slices.Contains(gone, n.Name) {
			audits.Go(func() error { r.audit(ctx, n, last, r.lastChecks); return nil })
		}
	}
	_ = audits.Wait()
	// An unanswered write, or another program's, may have landed meanwhile, and the record must cover all that was
	// read.
	ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	_, _ = r.mark(ending)
	return r.judge()
}

// Abandon calls lose, which must end all voters for good, and judges what the clients had seen until then.
func (r *Run) Abandon(lose func()) (*checker.Report, error) {
	stopped := r.Outage(checker.Clients, "the voters are lost")
	r.Fault("the primary group", checker.Fault{Kind: "lost for good", EndsHistory: true})
	lose()
	r.traffic.stop()
	stopped()
	return r.judge()
}

func (r *Run) judge() (*checker.Report, error) {
	if err := r.Close(); err != nil {
		return nil, err
	}
	return checker.JudgeFile(r.opts.Record, nil)
}

// Close stops all clients and completes the record. It may be called again.
func (r *Run) Close() error {
	r.traffic.stop()
	r.feeds.stop()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range slices.Concat(*r.nodes.Load(), r.left) {
		n.close()
	}
	if r.recorder == nil {
		return nil
	}
	return r.recorder.Close()
}

// mark makes one more entry, and waits until a change feed has shown it.
func (r *Run) mark(ctx context.Context) (last checker.Position, err error) {
	err = retry(ctx, func(attempt int) error {
		name := fmt.Sprint("end-", r.token.Add(1))
		w := r.writeAnywhere(ctx, attempt, checker.Write{Op: checker.Create, Branch: name, Target: r.Root()})
		last = w.Position
		if last == 0 {
			return fmt.Errorf("no write is confirmed: %s", w.Error)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return last, retry(ctx, func(int) error {
		if seen := r.branches.position(); seen < last {
			return fmt.Errorf("the voters' feeds stop at %d of %d", seen, last)
		}
		return nil
	})
}

// audit reads the list of branches, a sample of them in full, and the log from one node, and makes further checks.
func (r *Run) audit(ctx context.Context, n *node, last checker.Position, checks []nodeCheck) {
	var final checker.Final
	reads := []checker.Read{{MinPosition: last}}
	for _, branch := range r.branches.sample() {
		reads = append(reads, checker.Read{Branch: branch, Count: checker.Cells, MinPosition: last})
	}
	for _, read := range reads {
		err := retry(ctx, func(int) error {
			// A node that comes to its turn late still gets one whole attempt.
			if got := r.read(context.WithoutCancel(ctx), n, read, style{}); !answered(got) {
				return fmt.Errorf("at position %d: %s", last, got.Error)
			}
			return nil
		})
		if err != nil {
			final.Error = err.Error()
			break
		}
	}
	for _, check := range checks {
		if final.Error != "" {
			break
		}
		err := retry(ctx, func(int) error {
			if err := check(context.WithoutCancel(ctx), n); !errors.Is(err, errWrong) {
				return err
			}
			return nil // it is in the record
		})
		if err != nil {
			final.Error = err.Error()
		}
	}
	r.readLogTable(ctx, n, 1000)
	r.recorder.Add(checker.Event{Node: n.Name, Call: r.recorder.Now(), Final: &final})
}

// retry calls try until it succeeds. If ctx ends first, it returns the last error that was not due to that.
func retry(ctx context.Context, try func(attempt int) error) error {
	err := try(0)
	for attempt := 1; err != nil && sleep(ctx, 50*time.Millisecond); attempt++ {
		if again := try(attempt); again == nil || ctx.Err() == nil {
			err = again
		}
	}
	return err
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// crew is a group of goroutines that stop together.
type crew struct {
	start func(func(context.Context))
	stop  func()
}

func newCrew(ctx context.Context) crew {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	return crew{
		start: func(work func(context.Context)) { running.Go(func() { work(ctx) }) },
		stop:  func() { cancel(); running.Wait() },
	}
}

// highWater is a position that only rises.
type highWater struct{ value atomic.Uint64 }

func (h *highWater) get() checker.Position { return checker.Position(h.value.Load()) }

func (h *highWater) raise(p checker.Position) {
	for old := h.value.Load(); old < uint64(p) && !h.value.CompareAndSwap(old, uint64(p)); {
		old = h.value.Load()
	}
}
