// Package machine is the state that the voters replicate, and what each command does to it.
package machine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// ErrNoSecret refuses to make entries that would bear no MAC.
var ErrNoSecret = errors.New("the primary's key file lacks the group's secret, which follows the key: put back the whole file")

// Machine applies committed commands to a store. The same commands give the same bytes on every voter.
// One goroutine drives it; any may call State, Times, Next and CheckAhead.
type Machine struct {
	store  *store.Store
	format chunk.Format
	signer *reflog.Signer
	progress
	state atomic.Pointer[State]
	// dates is the dating, for other goroutines.
	dates    atomic.Pointer[dating]
	policies access.Policies
	// mayLack is set by AllowLoss.
	mayLack bool
}

// Outcome is the result of a command. A write has a position. start is a follower's start number for a join, and the
// first AUTO_INCREMENT value for a reservation. If err is set, the command did nothing.
type Outcome struct {
	Position reflog.Position
	Start    uint64
	Counter  repo.Counter
	Err      error
	// ChunkBytes is the size of the chunks that a write gave the store, which may be far more than its own.
	ChunkBytes int64
	// Joins answers those of an order, in turn.
	Joins []Joined
}

// Joined is a follower's start number, or why it got none.
type Joined struct {
	Start uint64
	Err   error
}

// Load takes up the state in a store's notes.
func Load(st *store.Store, format chunk.Format, secret []byte) (*Machine, error) {
	m := &Machine{store: st, format: format, signer: reflog.NewSigner(secret)}
	return m, m.Reload()
}

// Reload is for after a snapshot has replaced the notes.
func (m *Machine) Reload() error {
	p, state, err := readNotes(m.store)
	if err == nil {
		s := step{progress: p, State: *state}
		s.shutOut()
		m.advance(p)
		m.state.Store(&s.State)
	}
	return err
}

func (m *Machine) advance(p progress) {
	m.progress = p
	m.dates.Store(new(p.dating))
}

// State is safe for concurrent use. Callers must not change the result.
func (m *Machine) State() *State { return m.state.Load() }

// Checkpoint is for the goroutine that drives the machine.
func (m *Machine) Checkpoint() consensus.Checkpoint { return m.checkpoint }

// Store is the one that the machine changes.
func (m *Machine) Store() *store.Store { return m.store }

// CheckAhead is that of access.Policies.
func (m *Machine) CheckAhead(view *store.View, p *reflog.Proposal) (*reflog.Proposal, error) {
	return m.policies.CheckAhead(view, p)
}

// IsAlone reports whether the voter of that name is the only one, and so commits all that it logs.
func (m *Machine) IsAlone(name string) bool {
	return slices.Equal(m.checkpoint.Voters(), []string{name})
}

// Replay applies the committed entries of a Raft log, with no help from the network.
func (m *Machine) Replay(ctx context.Context, t Tail) error {
	for _, e := range t.Entries {
		if e.Index > t.Commit {
			break
		}
		if _, err := m.Apply(ctx, e, Prepared{}); err != nil {
			return err
		}
	}
	return nil
}

// step is the effect of one command, before it is in the store.
type step struct {
	progress
	State
	batch   store.Batch
	outcome Outcome
	// These say that the notes of those names must be written.
	groupChanged, countersChanged bool
}

// Prepared is what the caller has already made of a write's bytes. Either field may be nil. With a Write, the
// caller has leased all that it takes from beyond its old targets.
type Prepared struct {
	*command.Write
	Contents *bundle.Contents
}

// Apply changes nothing if it fails, and may be called again.
func (m *Machine) Apply(ctx context.Context, e consensus.Committed, p Prepared) (_ Outcome, err error) {
	before := m.state.Load()
	s := &step{progress: m.progress, State: *before}
	s.checkpoint.Advance(e)
	switch {
	case e.Membership != nil:
		s.groupChanged, s.Roster = true, s.Roster.Clone()
		s.Fences = s.Fences.afterChange(m.checkpoint.Voters(), s.checkpoint.Voters(), e.Index)
		for _, member := range e.Membership.Members {
			s.Roster.Drop(member.Name)
		}
	case command.IsWrite(e.Data):
		err = m.planWrite(ctx, s, e.Data, p)
	case len(e.Data) > 0:
		err = m.planOrder(s, e.Data)
	}
	if s.groupChanged && s.shutOut() {
		s.Roster.Rules.Version++
	}
	if err == nil {
		err = m.commit(ctx, s, s.Roster != before.Roster)
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("apply Raft entry %d: %w", e.Index, err)
	}
	return s.outcome, nil
}

func (m *Machine) commit(ctx context.Context, s *step, rosterChanged bool) (err error) {
	head := m.store.Head().Mark
	if s.batch.Entry != nil {
		m.signer.Sign(s.batch.Entry)
		if head = s.batch.Entry.Mark; head.Position == head.Epoch.Start {
			s.dating = dating{last: s.batch.Entry.Time}
		}
	}
	s.batch.Notes = map[string][]byte{noteApplied: s.appliedNote(head)}
	if s.groupChanged {
		s.batch.Notes[noteGroup], err = s.groupNote(s.checkpoint.Membership)
	}
	if err == nil && rosterChanged {
		s.batch.Notes[noteRoster], err = encodeNote(s.Roster)
	}
	if err == nil && s.countersChanged {
		s.batch.Notes[noteCounters], err = encodeNote(s.Counters)
	}
	if err != nil {
		return err
	}
	err = m.store.Apply(ctx, s.batch)
	if m.mayLack && chunk.IsMissing(err) {
		err = m.store.Apply(ctx, store.Batch{Record: s.batch.Record, Notes: s.batch.Notes, MayLack: true})
	}
	if err != nil {
		return err
	}
	m.advance(s.progress)
	if s.groupChanged || s.countersChanged || rosterChanged {
		m.state.Store(new(s.State))
	}
	return nil
}

func (m *Machine) planWrite(ctx context.Context, s *step, data []byte, p Prepared) (err error) {
	contents, isSecured := p.Contents, p.Write != nil
	if p.Write == nil {
		if p.Write, err = command.DecodeWrite(data); err != nil {
			return err
		}
	}
	if s.outcome.Err = s.checkFences(p.Write, command.HasFencing(data)); s.outcome.Err != nil {
		return nil
	}
	w, dated := m.dated(s, p.Write, data)
	view := m.store.View()
	defer view.Release()
	var entry *reflog.Entry
	if p.Edit != nil {
		entry, err = m.decide(view, s, w)
	} else {
		entry, err = m.Next(view, w)
	}
	if err == nil {
		err = s.Fences.Rewrites.check(w)
	}
	if err == nil && w.ReachedAt == 0 { // a merge of an earlier build must get the verdict that the other voters gave it then
		if err = w.CheckReach(ctx, view, m.format, view); m.mayLack && m.isLost(err) {
			err = nil
		}
	}
	if IsRefusal(err) {
		s.outcome.Err = err
		return nil
	} else if err != nil {
		return err
	}
	record := store.Record{Entry: entry, Bundle: p.Bundle}
	showFirst := isSecured && bundle.IsWorthOpening(p.Bundle) && m.store.CanShowFirst()
	if contents == nil && showFirst {
		contents = new(bundle.Contents)
	} else if contents == nil {
		contents = new(bundle.Contents)
		if *contents, err = bundle.Unpack(ctx, m.format, view, p.Bundle); m.mayLack && m.isLost(err) {
			*contents, err = bundle.Contents{}, nil
		}
	}
	s.batch = store.Batch{Record: record, Chunks: contents.Chunks, Edits: contents.Edits, ShowFirst: showFirst}
	s.outcome.Position, s.outcome.ChunkBytes, s.dating = entry.Position, int64(s.batch.Size()), dated
	s.logBytes += int64(len(entry.Bytes())+len(p.Bundle)) + p.ShippedBytes
	if rewrites, changed := s.Fences.Rewrites.after(entry); changed {
		s.Fences.Rewrites, s.groupChanged = rewrites, true
	}
	return err
}

var errLeaderChanged = fmt.Errorf("%w: the leader has changed", repo.ErrUnavailable)

func (s *step) checkFences(w *command.Write, hasTokens bool) error {
	if hasTokens {
		return s.Fences.check(w.Fencing, s.checkpoint.Voters)
	}
	if w.Term != 0 && w.Term != s.checkpoint.Applied.Term {
		return errLeaderChanged
	}
	return nil
}

// dated returns a copy of a write, which the log has as data, with its time. The dating holds once it has made an entry.
func (m *Machine) dated(s *step, shared *command.Write, data []byte) (*command.Write, dating) {
	var reading clocks.Reading
	head := m.store.Head()
	switch {
	case m.mayLack && head.Epoch.Number != s.checkpoint.Group.Epoch: // it was in doubt, and lands with the promotion
		reading = clocks.Reading{Earliest: s.dating.last, Latest: s.dating.last}
	case command.HasFencing(data):
		reading = command.ReadingOf(data)
	default:
		return shared, s.dating
	}
	w := *shared
	w.Proposal = new(*w.Proposal)
	next, margin := s.dating.next(reading, head.Position+1)
	w.Time, w.Margin, w.OrderedFrom = next.last, margin, next.orderedFrom
	return &w, next
}

// isLost reports whether a bundle builds on a chunk that is absent, or damaged in a store that is otherwise sound.
func (m *Machine) isLost(err error) bool {
	return chunk.IsMissing(err) || errors.Is(err, store.ErrCorrupt) && m.store.Stats().Damage == nil
}

// Next makes the entry that w becomes at view.
func (m *Machine) Next(view *store.View, w *command.Write) (*reflog.Entry, error) {
	s := m.state.Load()
	if s.Halted != "" {
		return nil, fmt.Errorf("%w: %s", repo.ErrUnavailable, s.Halted)
	}
	if w.Mirror != s.Decided.Mirrors[w.Database] && (w.Mirror != "" || !w.OnlyProperties()) {
		// the source may hold a password, so it is not named
		return nil, fmt.Errorf("%w, or its source has changed: %s", repo.ErrMirrored, w.Database)
	}
	policy, err := m.policies.At(view)
	if err != nil {
		return nil, err
	}
	proposal := *w.Proposal
	proposal.BundleSum = bundle.Sum(w.Bundle)
	return policy.Next(view.Head(), view, &proposal, w.Time)
}

// IsRefusal reports whether every voter gets this error for the command. Any other error is this voter's own.
func IsRefusal(err error) bool {
	_, conflict := errors.AsType[*reflog.ConflictError](err)
	return conflict || err != nil && slices.ContainsFunc([]error{
		reflog.ErrNoChange, reflog.ErrNoDatabase, reflog.ErrDatabaseExists, reflog.ErrTombstoneSince, reflog.ErrInvalid,
		repo.ErrUnavailable, repo.ErrMirrored, access.ErrDenied, decision.ErrRefused,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (m *Machine) planOrder(s *step, data []byte) error {
	o, err := command.DecodeOrder(data)
	if err != nil {
		return err
	}
	if s.Halted != "" {
		s.outcome.Err = fmt.Errorf("%w: %s", repo.ErrUnavailable, s.Halted)
		return nil
	}
	switch edit, old := oldEdit(o); {
	case o.Halt != "":
		s.Halted, s.groupChanged = o.Halt, true
	case old:
		s.outcome.Err = s.applyOldEdit(edit)
	case o.FenceOrigin != nil:
		s.Fences.Origins, s.groupChanged = s.Fences.Origins.after(*o.FenceOrigin)
	case o.Fence != nil:
		s.Fences, s.groupChanged, s.outcome.Err = s.Fences.after(*o.Fence, s.checkpoint.Applied.Index)
		if o.Fence.ManyRewrites && !s.Fences.Rewrites.Many && s.outcome.Err == nil {
			s.Fences.Rewrites, s.groupChanged = withRoomForMany(m.store.Head().Position), true
		}
	case o.Reserve != nil:
		s.reserve(*o.Reserve)
	case o.DropCounter != nil:
		s.Counters, s.countersChanged = s.Counters.Without(*o.DropCounter), true
	case o.Join != nil:
		s.Roster = s.Roster.Clone()
		s.outcome.Start, s.outcome.Err = s.Roster.Join(o.Join.Join, o.Join.AtLeast)
	case len(o.Joins) > 0:
		s.Roster = s.Roster.Clone()
		for _, join := range o.Joins {
			start, err := s.Roster.Join(join.Join, join.AtLeast)
			s.outcome.Joins = append(s.outcome.Joins, Joined{start, err})
		}
	case o.Progress != nil && o.Progress.Term != 0 && o.Progress.Term != s.checkpoint.Applied.Term:
		s.outcome.Err = errLeaderChanged
	case o.Progress != nil:
		s.Roster = s.Roster.Clone()
		// The leader may have heard a follower that has since become a voter.
		o.Progress.Advances = slices.DeleteFunc(o.Progress.Advances, func(a roster.Advance) bool {
			_, voter := s.checkpoint.Find(a.Name)
			return voter
		})
		s.Roster.Advance(*o.Progress, roster.Log{Head: m.store.Head().Position, Bytes: s.logBytes})
	default:
		return command.ErrLaterRelease
	}
	return nil
}

// reserve uses the index of its Raft entry as the counter's era. Indexes are reused only in a new group, where every
// voter starts afresh.
func (s *step) reserve(r repo.Reservation) {
	s.Counters, s.outcome.Start = s.Counters.Reserve(r, s.checkpoint.Applied.Index)
	s.outcome.Counter, s.countersChanged = s.Counters.Counter(r.CounterName), true
}
