package primary

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// Decide puts an edit in the log, unless it changes nothing. The author is zero for the cluster itself.
func (g *Group) Decide(ctx context.Context, author reflog.Author, edit decision.Edit) error {
	if edit.AddToken != nil {
		limit := g.Status().StalenessLimit
		recorded, _, err := recordedLimit(g.store)
		if err == nil && recorded < limit {
			err = g.writer.recordLimit(ctx, limit)
		}
		if err != nil {
			return err
		}
	}
	return g.writer.decide(ctx, author, edit)
}

func (wr *writer) decide(ctx context.Context, author reflog.Author, edit decision.Edit) error {
	staged := wr.newStage()
	defer staged.Close()
	filler, err := wr.opts.Filler(ctx, staged)
	if err != nil {
		return err
	}
	w := &command.Write{Proposal: decision.Blank(filler)}
	w.Author = author
	_, _ = rand.Read(w.Request[:]) // it never fails
	if w.Edit, err = command.EncodeReadable(edit); err != nil {
		return err
	}
	if err = staged.pack(ctx, w); err != nil {
		return err
	}
	if _, err = wr.submitWrite(ctx, w, order{}); errors.Is(err, reflog.ErrNoChange) {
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
		machine.MayHaveJoined(g.seat.roster(), g.seat.standing().Former, name)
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

// Readmit undoes Forget.
func (g *Group) Readmit(ctx context.Context, author reflog.Author, name string) error {
	if err := roster.CheckName(name); err != nil {
		return err
	}
	return g.Decide(ctx, author, decision.Edit{Readmit: name})
}

// Decided returns the decisions that this voter has applied.
func (g *Group) Decided() decision.Record { return g.seat.decided() }
