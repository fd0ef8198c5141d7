package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// JobKind is a piece of work that takes more than one message. At most one job of each kind runs at a time.
type JobKind int

// The kinds of job.
const (
	// JoinCluster gets a start number.
	JoinCluster JobKind = iota
	// Snapshot replaces the node's refs with an upstream's, if AcceptSnapshot agrees. The chunks are fetched
	// afterwards.
	Snapshot
	// Backfill extends the node's log back to the floor.
	Backfill
	// JobKinds counts the kinds.
	JobKinds
)

func (k JobKind) String() string { return [...]string{"join", "snapshot", "backfill"}[k] }

const retryJobAfter = 500 * time.Millisecond

// Job is work for the host to do with one upstream.
type Job struct {
	Kind    JobKind
	Address string
	Join    Join
	Floor   reflog.Position
	// From is the node's position when the job began.
	From reflog.Position
}

type jobState struct {
	running   bool
	notBefore time.Duration
	// with is the upstream of the running job, until that is called off.
	with *upstream
	// calledOff counts such jobs in a row.
	calledOff uint
}

// callOffJobs ends the jobs whose upstream has fallen silent, if another can do them. Each in a row is borne twice as long,
// since a job's own bytes may be what delays the offers.
func (f *Follower) callOffJobs() {
	for kind := range JobKinds {
		state, parent := &f.jobs[kind], f.wayUp()
		if u := state.with; u != nil && parent != nil && u != parent && u.heard() && slices.Contains(f.upstreams, u) &&
			f.now-u.heardAt >= silentAfter<<state.calledOff && f.isSound(parent) {
			state.with = nil
			state.calledOff++
			f.host.CallOff(kind)
		}
	}
}

func (f *Follower) startJobs() {
	// An entry may land at any moment. The head is read first, so that no job names a later one than was judged.
	head := f.host.Head()
	u := f.wayUp()
	if u == nil || f.outlived != nil {
		if forked := f.forkedUpstream(); forked != nil && f.start == 0 && f.outlived == nil {
			// This is only so that a primary restored from a backup learns of this node's head.
			f.startJob(JoinCluster, forked, head)
		}
		return
	}
	switch {
	case f.start == 0:
		f.startJob(JoinCluster, u, head)
	case f.useOf(u) == forSnapshot:
		f.startJob(Snapshot, u, head)
	case !f.jobs[Snapshot].running && f.host.Oldest() > f.rules.Floor:
		oldest := f.host.Oldest()
		for _, source := range append([]*upstream{u}, f.upstreams...) {
			if f.useOf(source) != useless && source.offer.Oldest < oldest && source.offer.Head.Position >= oldest {
				f.startJob(Backfill, source, head)
				break
			}
		}
	}
}

func (f *Follower) startJob(kind JobKind, u *upstream, head reflog.Head) {
	state := &f.jobs[kind]
	if state.running || f.now < state.notBefore {
		return
	}
	state.running, state.with = true, u
	self := f.config.Self
	var described status.Node
	if kind == JoinCluster {
		f.host.Describe(&described)
	}
	f.host.Start(Job{
		Kind: kind, Address: u.address, Floor: f.rules.Floor, From: head.Position,
		Join: Join{
			Name: self.Name, Role: self.Role, Instance: f.config.Instance, Place: f.config.Place, Began: f.began,
			Refused: f.refusal != nil && f.refusal.Kind == status.Duplicate, Shown: head.Mark, MAC: head.MAC,
			StalenessLimit: described.StalenessLimit, Unbounded: described.Unbounded,
		},
	})
}

// AcceptSnapshot refuses a snapshot that would not move log forward in its own history. It also refuses one that
// was wanted at another position: an entry that was on its way then may have brought the node back to the log.
func AcceptSnapshot(log Log, wantedAt reflog.Position, snapshot reflog.Head) error {
	head := log.Head()
	if head.Position != wantedAt {
		return fmt.Errorf("a snapshot was wanted at position %d, and the node has reached %d", wantedAt, head.Position)
	}
	if snapshot.Position <= head.Position {
		return fmt.Errorf("a snapshot at position %d is not ahead of %d", snapshot.Position, head.Position)
	}
	// After two promotions by an earlier release the epochs cannot tell, and then the node may have had more.
	continues := head.Position == 0 || snapshot.Includes(head.Epoch.Number, head.Position)
	if !continues || Diverged(log, snapshot.Mark, snapshot.Earlier...) {
		return fmt.Errorf("a snapshot of epoch %d: %w", snapshot.Epoch.Number, reflog.ErrFork)
	}
	return nil
}

// Finished says how a job ended. start is the result of a JoinCluster.
func (f *Follower) Finished(now time.Duration, job Job, start uint64, err error) {
	defer f.step(now)()
	f.jobs[job.Kind] = jobState{calledOff: f.jobs[job.Kind].calledOff}
	if err == nil {
		f.jobs[job.Kind].calledOff = 0
	}
	if err != nil || job.Kind == Backfill {
		f.jobs[job.Kind].notBefore = now + retryJobAfter
	}
	if u := f.parent.upstream; u != nil && u.address == job.Address && job.Kind != Backfill {
		f.parent.failedJob = err != nil && !slices.ContainsFunc(JoinRefusals, func(refusal error) bool {
			return errors.Is(err, refusal)
		})
	}
	switch {
	case errors.Is(err, ErrDuplicate), errors.Is(err, ErrForgotten):
		f.refuse(err)
	case job.Kind == Snapshot && errors.Is(err, reflog.ErrFork):
		if u := f.parent.upstream; u != nil && u.address == job.Address {
			f.forked(u, u.offer.Head.Epoch, f.position())
		}
	case err != nil:
	case job.Kind == JoinCluster:
		f.start, f.refusal, f.reports.due = start, nil, now
	case job.Kind == Snapshot:
		f.settleProofs()
		if job.From > 0 {
			f.resyncAt, f.resync = now, &status.Problem{Kind: status.Resynced, Detail: fmt.Sprintf(
				"%s was at position %d, whose log no upstream has (the floor is %d), and was resynced to %d",
				f.config.Self.Name, job.From, job.Floor, f.position())}
		}
	}
}

// refuse records that the primary has turned the node away, and drops its start number. The node keeps trying to join.
func (f *Follower) refuse(err error) {
	problem := status.Problem{Kind: status.Forgotten, Detail: fmt.Sprintf("%s: %v", f.config.Self.Name, ErrForgotten)}
	if errors.Is(err, ErrDuplicate) {
		problem = status.Problem{Kind: status.Duplicate, Detail: fmt.Sprintf(
			"%s: %v; stop one, or give it a name and certificate of its own", f.config.Self.Name, ErrDuplicate)}
	}
	f.start, f.refusal = 0, &problem
}
