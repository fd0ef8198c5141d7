package machine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// A decision is a write that carries an edit in place of its updates. Each voter works out the updates when it applies
// the command, so decisions never conflict. The machine keeps a copy of what the refs hold.

// Filler stages the commit at which the cluster's own refs point, and returns its address, which is always the same.
type Filler func(context.Context, chunk.ReadWriter) (chunk.Addr, error)

// PutIn gives a store that commit, so that no user and no decision is lost for the lack of it.
func (f Filler) PutIn(ctx context.Context, st *store.Store) error {
	staged := st.NewStage()
	defer staged.Close()
	addr, err := f(ctx, staged)
	if err != nil {
		return err
	}
	lease, err := staged.Admit(ctx, []chunk.Addr{addr})
	if err == nil {
		lease.Release()
	}
	return err
}

// decide makes the entry that a decision becomes at view. The first also takes into the log what an earlier release had
// kept in the notes.
func (m *Machine) decide(view *store.View, s *step, w *command.Write) (*reflog.Entry, error) {
	var edit decision.Edit
	if err := cbor.Unmarshal(w.Edit, &edit); err != nil {
		return nil, fmt.Errorf("decode a decision: %w", err)
	}
	if edit.AddToken != nil {
		edit.AddToken.Made = view.Head().Position + 1
	}
	next, err := s.edited(edit)
	if err != nil {
		return nil, err
	}
	p, err := next.Propose(view, *w.Proposal)
	if errors.Is(err, reflog.ErrNoChange) && s.Decided.AwaitsLog() {
		p, err = w.Proposal, nil // the edit ends the last fact of the notes, and only an entry can say so
	}
	if err != nil {
		return nil, err
	}
	entry, err := m.Next(view, &command.Write{Proposal: p, Time: w.Time})
	if err == nil {
		next.InLog = true
		s.Decided, s.groupChanged = next, true
	}
	return entry, err
}

func (s *step) edited(edit decision.Edit) (decision.Record, error) {
	if _, member := s.checkpoint.Find(edit.Forget); member && !s.Decided.Forgotten.Lists(edit.Forget) {
		return decision.Record{}, fmt.Errorf("%w: %s is in the primary group: remove it from there first",
			decision.ErrRefused, edit.Forget)
	}
	return s.Decided.With(edit)
}

// shutOut has the roster refuse the forgotten names, and reports whether they have changed. A voter is spared: it can
// have such a name only if an operator has promoted it since.
func (s *step) shutOut() bool {
	names := s.Decided.Forgotten
	for _, voter := range s.checkpoint.Members {
		names = names.Sparing(voter.Name)
	}
	if slices.Equal(names, s.Roster.Rules.Forgotten) {
		return false
	}
	s.Roster = s.Roster.Clone()
	s.Roster.ShutOut(names)
	return true
}

// MayHaveJoined allows for a transient member, whose key still works after it has left the roster.
func MayHaveJoined(r *roster.Roster, formerVoters []string, name string) bool {
	_, joined := r.Member(name)
	return joined || status.Transient(name) || slices.Contains(formerVoters, name)
}

// DecideAlone makes a decision's entry without a group.
func (m *Machine) DecideAlone(ctx context.Context, fill Filler, edit decision.Edit) error {
	staged := m.store.NewStage() // only for the address
	defer staged.Close()
	filler, err := fill(ctx, staged)
	if err = errors.Join(err, fill.PutIn(ctx, m.store)); err != nil {
		return err
	}
	w := &command.Write{Proposal: decision.Blank(filler), Time: time.Now()}
	if w.Edit, err = command.EncodeReadable(edit); err != nil {
		return err
	}
	s, view := &step{progress: m.progress, State: *m.state.Load()}, m.store.View()
	defer view.Release()
	if s.batch.Entry, err = m.decide(view, s, w); err != nil {
		return err
	}
	return m.commit(ctx, s, false)
}
