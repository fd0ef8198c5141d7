// Package repotest is a repo.Node in memory, for testing what is built on the replication core.
package repotest

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Node is a whole cluster in one value. It never collects chunks, and having a chunk means having all under it.
type Node struct {
	format chunk.Format
	chunks sync.Map // chunk.Addr to []byte
	open   atomic.Int64

	counters counters
	fences   fences
	locks    lockBoard

	mu sync.Mutex // orders writers
	// forced has the position at which each ref was last forced.
	forced map[reflog.Ref]reflog.Position
	latest atomic.Pointer[snapshot]
	faults atomic.Pointer[Faults]
	// changed is raised after latest is replaced.
	changed parallel.Signal
}

var _ repo.Node = (*Node)(nil)

// Faults makes a Node act like a follower, or like a node in trouble. The zero Faults is a healthy primary.
type Faults struct {
	// ReadOnly, if not empty, refuses writes and names this primary.
	ReadOnly string
	// Stale refuses reads.
	Stale bool
	// Skew is added to the times of new entries, as by a wrong clock under an earlier release.
	Skew time.Duration
	// Unproven marks new views.
	Unproven bool
	// BeforeSubmit runs before each proposal is judged, and may call the node. Its error refuses the proposal.
	BeforeSubmit func(*reflog.Proposal) error
	// AfterSubmit is returned by each Submit that made an entry.
	AfterSubmit error
	// Fence stands for the landing of the writes whose outcome was unknown.
	Fence func() error
	// HoldDeletes is told of each such request.
	HoldDeletes func()
	// Spread stands for the other voters' fetching what a write builds on.
	Spread func(context.Context, []chunk.Addr) error
}

// New returns an empty node.
func New(format chunk.Format) *Node {
	n := &Node{format: format, forced: map[reflog.Ref]reflog.Position{}}
	byRef := func(a, b reflog.LiveRef) bool { return a.Compare(b.Ref) < 0 }
	n.latest.Store(&snapshot{refs: btree.NewG(16, byRef)})
	n.faults.Store(&Faults{})
	return n
}

func (n *Node) publish(next *snapshot) {
	n.latest.Store(next)
	n.changed.Raise()
}

// SetFaults replaces the node's faults.
func (n *Node) SetFaults(f Faults) { n.faults.Store(&f) }

// Open counts the views and stages that were not yet released.
func (n *Node) Open() int { return int(n.open.Load()) }

// Read implements repo.Node. It does not wait for a position that the node has not reached.
func (n *Node) Read(_ context.Context, need repo.Need) (repo.View, error) {
	faults, latest := n.faults.Load(), n.latest.Load()
	if faults.Stale {
		return nil, fmt.Errorf("%w: no proof has arrived", repo.ErrStale)
	}
	if need.MinPosition > latest.head.Position {
		return nil, fmt.Errorf("%w: it is at position %d, not %d", repo.ErrStale, latest.head.Position,
			need.MinPosition)
	}
	n.open.Add(1)
	return &view{snapshot: latest, node: n, unproven: faults.Unproven}, nil
}

// NewStage implements repo.Node.
func (n *Node) NewStage() (repo.Stage, error) {
	if primary := n.faults.Load().ReadOnly; primary != "" {
		return nil, &repo.ReadOnlyError{Primary: primary}
	}
	n.open.Add(1)
	return &stage{node: n}, nil
}

// Submit implements repo.Node.
func (n *Node) Submit(ctx context.Context, p *reflog.Proposal, staged repo.Stage) (reflog.Position, error) {
	faults := n.faults.Load()
	if faults.ReadOnly != "" {
		return 0, &repo.ReadOnlyError{Primary: faults.ReadOnly}
	}
	if faults.BeforeSubmit != nil {
		if err := faults.BeforeSubmit(p); err != nil {
			return 0, err
		}
	}
	var source chunk.Getter = n
	if staged != nil {
		source = staged
	}
	position, err := n.commit(ctx, p, source)
	if err == nil && faults.AfterSubmit != nil {
		return 0, faults.AfterSubmit
	}
	return position, err
}

// Load creates refs, named as in the log, and copies from source what they reach. It ignores the node's faults,
// and allows twins, as a store of an earlier release may have them.
func (n *Node) Load(ctx context.Context, source chunk.Getter, database string, refs map[string]chunk.Addr) error {
	p := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase, AllowTwins: true}
	for name, target := range refs {
		p.Updates = append(p.Updates, reflog.Update{Name: name, Target: target})
	}
	_, err := n.commit(ctx, p, source)
	return err
}

// Prune drops all events.
func (n *Node) Prune() {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := *n.latest.Load()
	next.events, next.oldest, next.prunedUntil = nil, next.head.Position, next.events[len(next.events)-1].Time
	n.publish(&next)
}

// Collect removes a chunk, which nothing may reach.
func (n *Node) Collect(addr chunk.Addr) { n.chunks.Delete(addr) }

// Resync rewrites the log so that one resync stands for all that follows after, and drops the events up to pruned.
func (n *Node) Resync(pruned, after reflog.Position) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := *n.latest.Load()
	jump := reflog.Event{After: after, Position: next.head.Position, Resync: true, Time: time.Now()}
	var kept []reflog.Event
	for _, event := range next.events {
		if event.Position > after {
			jump.Changes = append(jump.Changes, event.Changes...)
		} else if event.Position > pruned {
			kept = append(kept, event)
		}
	}
	next.events, next.oldest = append(kept, jump), pruned
	n.publish(&next)
}

// Promote begins a new epoch, which deletes the refs whose commits are said to be lost.
func (n *Node) Promote(lost ...reflog.LiveRef) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := *n.latest.Load()
	number := reflog.NextEpoch(uint64(next.head.Position), time.Now())
	var loss reflog.Loss
	for _, live := range lost {
		loss.Since = min(cmp.Or(loss.Since, live.Incarnation), live.Incarnation)
		loss.Changes = append(loss.Changes,
			reflog.Change{Ref: live.Ref, Incarnation: live.Incarnation, Kind: reflog.Delete, Old: live.Target})
	}
	entry := reflog.BeginEpoch(next.head, number, loss, time.Now())
	head, err := next.head.Extend(entry, &next)
	if err == nil {
		next.refs = next.refs.Clone()
		for _, live := range lost {
			next.refs.Delete(live)
		}
		next.head, next.events = head, append(next.events, entry.Event())
		n.publish(&next)
	}
	return err
}

func (n *Node) commit(ctx context.Context, p *reflog.Proposal, source chunk.Getter) (reflog.Position, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.fences.check(p.Fencing); err != nil {
		return 0, err
	}
	latest := n.latest.Load()
	entry, err := reflog.Next(latest.head, latest, p, time.Now().Add(n.faults.Load().Skew))
	if err == nil {
		err = p.CheckReach(ctx, latest, n.format, n)
	}
	if err != nil {
		return 0, err
	}
	for ref := range p.Expected() {
		if p.CheckedAt != 0 && n.forced[ref] > p.CheckedAt {
			return 0, &reflog.ConflictError{Ref: ref, Forced: true}
		}
	}
	for _, target := range entry.Targets() {
		if err := n.copyClosure(ctx, source, target); err != nil {
			return 0, err
		}
	}
	head, err := latest.head.Extend(entry, latest)
	if err != nil {
		return 0, err
	}
	next := &snapshot{head: head, refs: latest.refs.Clone(), events: append(latest.events, entry.Event())}
	next.oldest, next.prunedUntil = latest.oldest, latest.prunedUntil
	for _, c := range entry.Changes {
		if c.Kind == reflog.Force {
			n.forced[c.Ref] = entry.Position
		}
		if c.Kind == reflog.Delete {
			next.refs.Delete(reflog.LiveRef{Ref: c.Ref})
		} else {
			next.refs.ReplaceOrInsert(reflog.LiveRef{Ref: c.Ref, State: c.After()})
		}
	}
	n.publish(next)
	return head.Position, nil
}

// copyClosure stores children before their parent.
func (n *Node) copyClosure(ctx context.Context, source chunk.Getter, addr chunk.Addr) error {
	if _, present := n.chunks.Load(addr); present {
		return nil
	}
	data, err := source.Get(ctx, addr)
	if err != nil {
		return err
	}
	if _, err := chunk.Verify(n.format, addr, data); err != nil {
		return err
	}
	children, err := n.format.Children(nil, data)
	if err != nil {
		return fmt.Errorf("chunk %s: %w", addr, err)
	}
	for _, child := range children {
		if err := n.copyClosure(ctx, source, child); err != nil {
			return err
		}
	}
	n.chunks.Store(addr, data)
	return nil
}

// Get reads a chunk without a view.
func (n *Node) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	data, present := n.chunks.Load(addr)
	if !present {
		return nil, chunk.Missing(addr)
	}
	return data.([]byte), nil
}

// Floor implements repo.Node.
func (n *Node) Floor() reflog.Position { return n.latest.Load().oldest }

// Caching implements repo.Node. A primary has all the data.
func (*Node) Caching() repo.Caching { return nil }

// Coordinates implements repo.Node.
func (n *Node) Coordinates() error {
	if primary := n.faults.Load().ReadOnly; primary != "" {
		return &repo.ReadOnlyError{Primary: primary}
	}
	return nil
}
