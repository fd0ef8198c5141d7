package primary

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
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// machine applies committed commands to a store. The same commands give the same bytes on every voter.
// One goroutine drives it; any may read state.
type machine struct {
	store  *store.Store
	format chunk.Format
	signer *reflog.Signer
	progress
	state    atomic.Pointer[shared]
	policies access.Policies
	// mayLack lets a write make its entry without its chunks, as on a follower. Only a promotion sets it.
	mayLack bool
}

// outcome is the result of a command. A write has a position. start is a follower's start number for a join, and the
// first AUTO_INCREMENT value for a reservation. If err is set, the command did nothing.
type outcome struct {
	position reflog.Position
	start    uint64
	counter  repo.Counter
	err      error
}

func loadMachine(st *store.Store, format chunk.Format, secret []byte) (*machine, error) {
	m := &machine{store: st, format: format, signer: reflog.NewSigner(secret)}
	return m, m.reload()
}

func (m *machine) reload() error {
	p, state, err := readNotes(m.store)
	if err == nil {
		s := step{progress: p, shared: *state}
		s.shutOut()
		m.progress = p
		m.state.Store(&s.shared)
	}
	return err
}

// replay applies the committed entries of a Raft log, with no help from the network.
func (m *machine) replay(ctx context.Context, t tail) error {
	for _, e := range t.entries {
		if e.Index > t.commit {
			break
		}
		if _, err := m.apply(ctx, e, nil); err != nil {
			return err
		}
	}
	return nil
}

// step is the effect of one command, before it is in the store.
type step struct {
	progress
	shared
	batch   store.Batch
	outcome outcome
	// These say that the notes of those names must be written.
	groupChanged, countersChanged bool
}

// apply changes nothing if it fails, and may be called again. p is the prepared form of a write, or nil.
func (m *machine) apply(ctx context.Context, e consensus.Committed, p *preparedWrite) (_ outcome, err error) {
	before := m.state.Load()
	s := &step{progress: m.progress, shared: *before}
	s.checkpoint.Advance(e)
	switch {
	case e.Membership != nil:
		s.groupChanged, s.roster = true, s.roster.Clone()
		s.fences = s.fences.afterChange(m.checkpoint.Voters(), s.checkpoint.Voters(), e.Index)
		for _, member := range e.Membership.Members {
			s.roster.Drop(member.Name)
		}
	case isWrite(e.Data):
		err = m.planWrite(ctx, s, e.Data, p)
	case len(e.Data) > 0:
		err = m.planOrder(s, e.Data)
	}
	if s.groupChanged && s.shutOut() {
		s.roster.Rules.Version++
	}
	if err == nil {
		err = m.commit(ctx, s, s.roster != before.roster)
	}
	if err != nil {
		return outcome{}, fmt.Errorf("apply Raft entry %d: %w", e.Index, err)
	}
	return s.outcome, nil
}

func (m *machine) commit(ctx context.Context, s *step, rosterChanged bool) (err error) {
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
		s.batch.Notes[noteRoster], err = encodeNote(s.roster)
	}
	if err == nil && s.countersChanged {
		s.batch.Notes[noteCounters], err = encodeNote(s.counters)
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
	m.progress = s.progress
	if s.groupChanged || s.countersChanged || rosterChanged {
		m.state.Store(new(s.shared))
	}
	return nil
}

func (m *machine) planWrite(ctx context.Context, s *step, data []byte, p *preparedWrite) (err error) {
	var contents *bundle.Contents
	if p != nil {
		contents = p.contentsIfUnpacked()
	} else {
		p = &preparedWrite{}
		if p.write, err = decodeWrite(data); err != nil {
			return err
		}
	}
	if s.outcome.err = s.checkFences(p.write, hasFencing(data)); s.outcome.err != nil {
		return nil
	}
	w, dated := m.dated(s, p.write, data)
	view := m.store.View()
	defer view.Release()
	var entry *reflog.Entry
	if p.edit != nil {
		entry, err = m.decide(view, s, w)
	} else {
		entry, err = m.next(view, w)
	}
	if isRefusal(err) {
		s.outcome.err = err
		return nil
	} else if err != nil {
		return err
	}
	if contents == nil {
		contents = new(bundle.Contents)
		if *contents, err = bundle.Unpack(ctx, m.format, view, p.bundle); m.mayLack && m.isLost(err) {
			*contents, err = bundle.Contents{}, nil
		}
	}
	s.batch = store.Batch{
		Record: store.Record{Entry: entry, Bundle: p.bundle}, Chunks: contents.Chunks, Edits: contents.Edits,
	}
	s.outcome.position, s.dating = entry.Position, dated
	s.logBytes += int64(len(entry.Bytes())+len(p.bundle)) + p.shippedBytes
	return err
}

func (s *step) checkFences(w *write, hasTokens bool) error {
	if hasTokens {
		return s.fences.check(w.Fencing, s.checkpoint.Voters)
	}
	if w.term != 0 && w.term != s.checkpoint.Applied.Term {
		return fmt.Errorf("%w: the leader has changed", repo.ErrUnavailable)
	}
	return nil
}

// dated returns a copy of a write, which the log has as data, with its time. The dating holds once it has made an entry.
func (m *machine) dated(s *step, shared *write, data []byte) (*write, dating) {
	var reading clocks.Reading
	head := m.store.Head()
	switch {
	case m.mayLack && head.Epoch.Number != s.checkpoint.Group.Epoch: // it was in doubt, and lands with the promotion
		reading = clocks.Reading{Earliest: s.dating.last, Latest: s.dating.last}
	case hasFencing(data):
		reading = readingOf(data)
	default:
		return shared, s.dating
	}
	w := *shared
	w.Proposal = new(*w.Proposal)
	next, margin := s.dating.next(reading, head.Position+1)
	w.time, w.Margin, w.OrderedFrom = next.last, margin, next.orderedFrom
	return &w, next
}

// isLost reports whether a bundle builds on a chunk that is absent, or damaged in a store that is otherwise sound.
func (m *machine) isLost(err error) bool {
	return chunk.IsMissing(err) || errors.Is(err, store.ErrCorrupt) && m.store.Stats().Damage == nil
}

// next makes the entry that w becomes at view.
func (m *machine) next(view *store.View, w *write) (*reflog.Entry, error) {
	s := m.state.Load()
	if s.halted != "" {
		return nil, fmt.Errorf("%w: %s", repo.ErrUnavailable, s.halted)
	}
	if w.Mirror != s.decided.Mirrors[w.Database] && (w.Mirror != "" || !w.OnlyProperties()) {
		// the source may hold a password, so it is not named
		return nil, fmt.Errorf("%w, or its source has changed: %s", repo.ErrMirrored, w.Database)
	}
	policy, err := m.policies.At(view)
	if err != nil {
		return nil, err
	}
	return policy.Next(view.Head(), view, w.Proposal, w.time)
}

// isRefusal reports whether every voter gets this error for the command. Any other error is this voter's own.
func isRefusal(err error) bool {
	_, conflict := errors.AsType[*reflog.ConflictError](err)
	return conflict || err != nil && slices.ContainsFunc([]error{
		reflog.ErrNoChange, reflog.ErrNoDatabase, reflog.ErrDatabaseExists, reflog.ErrTombstoneSince, reflog.ErrInvalid,
		repo.ErrUnavailable, repo.ErrMirrored, access.ErrDenied, decision.ErrRefused,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (m *machine) planOrder(s *step, data []byte) error {
	o, err := decodeOrder(data)
	if err != nil {
		return err
	}
	if s.halted != "" {
		s.outcome.err = fmt.Errorf("%w: %s", repo.ErrUnavailable, s.halted)
		return nil
	}
	switch edit, old := o.oldEdit(); {
	case o.Halt != "":
		s.halted, s.groupChanged = o.Halt, true
	case old:
		s.outcome.err = s.applyOldEdit(edit)
	case o.Fence != nil:
		s.fences, s.groupChanged, s.outcome.err = s.fences.after(*o.Fence, s.checkpoint.Applied.Index)
	case o.Reserve != nil:
		s.reserve(*o.Reserve)
	case o.DropCounter != nil:
		s.counters, s.countersChanged = s.counters.Without(*o.DropCounter), true
	case o.Join != nil:
		s.roster = s.roster.Clone()
		s.outcome.start, s.outcome.err = s.roster.Join(o.Join.Join, o.Join.AtLeast)
	case o.Progress != nil:
		s.roster = s.roster.Clone()
		// The leader may have heard a follower that has since become a voter.
		o.Progress.Advances = slices.DeleteFunc(o.Progress.Advances, func(a roster.Advance) bool {
			_, voter := s.checkpoint.Find(a.Name)
			return voter
		})
		s.roster.Advance(*o.Progress, roster.Log{Head: m.store.Head().Position, Bytes: s.logBytes})
	default:
		return errLaterRelease
	}
	return nil
}
