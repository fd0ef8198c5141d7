package primary

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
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

// Decide puts an edit in the log, unless it changes nothing. The author is zero for the cluster itself.
func (g *Group) Decide(ctx context.Context, author reflog.Author, edit decision.Edit) error {
	return g.writer.decide(ctx, author, edit)
}

func (wr *writer) decide(ctx context.Context, author reflog.Author, edit decision.Edit) error {
	staged := wr.newStage()
	defer staged.Close()
	filler, err := wr.opts.Filler(ctx, staged)
	if err != nil {
		return err
	}
	w := &write{Proposal: decision.Blank(filler)}
	w.Author = author
	_, _ = rand.Read(w.Request[:]) // it never fails
	if w.edit, err = encodeReadable(edit); err != nil {
		return err
	}
	if w.bundle, err = staged.bundleFor(ctx, w.Proposal); err != nil {
		return err
	}
	if _, err = wr.submitWrite(ctx, w, func() {}); errors.Is(err, reflog.ErrNoChange) {
		return nil
	}
	return err
}

// Forget shuts out a follower or a former voter, and stops keeping the log for it. It also takes a token's ID, or a
// decision.Sweep.
func (g *Group) Forget(ctx context.Context, author reflog.Author, name string) error {
	if err := roster.CheckName(name); err != nil {
		return err
	}
	if err := g.seat.barrier(ctx); err != nil {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	_, _, isSweep := decision.ParseSweep(name)
	// After a promotion the roster has only those that have reported since.
	known := isSweep || g.store.Head().Epoch.Number > 0 || g.Decided().Forgotten.Has(name) ||
		mayHaveJoined(g.seat.roster(), g.seat.standing().Former, name)
	_, isMember := g.seat.roster().Member(name)
	noToken := !isSweep && !isMember && g.Decided().LacksToken(name)
	switch err := g.Decide(ctx, author, decision.Edit{Forget: name}); {
	case err == nil && noToken:
		return fmt.Errorf("no valid token has the ID %q; `relaychain token --list` shows those that do", name)
	case err != nil || known:
		return err
	}
	return fmt.Errorf("%q has never joined, as far as the cluster knows. It is shut out all the same; "+
		"if it is a typo, --undo takes it back", name)
}

// mayHaveJoined allows for a transient member, whose key still works after it has left the roster.
func mayHaveJoined(r *roster.Roster, formerVoters []string, name string) bool {
	_, joined := r.Member(name)
	return joined || status.Transient(name) || slices.Contains(formerVoters, name)
}

// Readmit undoes Forget.
func (g *Group) Readmit(ctx context.Context, author reflog.Author, name string) error {
	if err := roster.CheckName(name); err != nil {
		return err
	}
	return g.Decide(ctx, author, decision.Edit{Readmit: name})
}

// Decided returns the decisions that this voter has applied.
func (g *Group) Decided() decision.Record { return g.seat.decided() }

// decide makes the entry that a decision becomes at view. The first also takes into the log what an earlier release had
// kept in the notes.
func (m *machine) decide(view *store.View, s *step, w *write) (*reflog.Entry, error) {
	var edit decision.Edit
	if err := cbor.Unmarshal(w.edit, &edit); err != nil {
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
	if errors.Is(err, reflog.ErrNoChange) && s.decided.AwaitsLog() {
		p, err = w.Proposal, nil // the edit ends the last fact of the notes, and only an entry can say so
	}
	if err != nil {
		return nil, err
	}
	entry, err := m.next(view, &write{Proposal: p, time: w.time})
	if err == nil {
		next.InLog = true
		s.decided, s.groupChanged = next, true
	}
	return entry, err
}

func (s *step) edited(edit decision.Edit) (decision.Record, error) {
	if _, member := s.checkpoint.Find(edit.Forget); member && !s.decided.Forgotten.Lists(edit.Forget) {
		return decision.Record{}, fmt.Errorf("%w: %s is in the primary group: remove it from there first",
			decision.ErrRefused, edit.Forget)
	}
	return s.decided.With(edit)
}

// shutOut has the roster refuse the forgotten names, and reports whether they have changed. A voter is spared: it can
// have such a name only if an operator has promoted it since.
func (s *step) shutOut() bool {
	names := s.decided.Forgotten
	for _, voter := range s.checkpoint.Members {
		names = names.Sparing(voter.Name)
	}
	if slices.Equal(names, s.roster.Rules.Forgotten) {
		return false
	}
	s.roster = s.roster.Clone()
	s.roster.ShutOut(names)
	return true
}
