package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

const (
	// maxHeldRefs and maxAliases bound an errand.
	maxHeldRefs = 1024
	maxAliases  = 256
)

var errBadErrand = fmt.Errorf("%w: no statement makes this request", reflog.ErrInvalid)

// Rules are those that the rows and commits of a push must keep.
type Rules struct {
	CheckMoves func(ctx context.Context, chunks chunk.Getter, had func(chunk.Addr) (bool, error), moves []reflog.Update) error
	// CheckEdit is for a root value that is to follow another, in a commit that has yet to be made.
	CheckEdit func(ctx context.Context, committed table.Store, chunks chunk.Getter, base, root chunk.Addr) error
}

// Guest does the errands of a follower's session, on a voter. It trusts the follower no more than a client that pushes.
// Unlike that, a follower can read all data, so it need not bring the chunks that its user may not read.
type Guest struct {
	repo  *Repo
	rules Rules
	// turns last from a hold to the end of the next write.
	turns []heldTurn
}

// NewGuest returns a guest that must be ended.
func (r *Repo) NewGuest(rules Rules) *Guest { return &Guest{repo: r, rules: rules} }

// HoldsTurns reports whether End would let other writers go on.
func (g *Guest) HoldsTurns() bool { return len(g.turns) > 0 }

// End gives up the turns. The guest may be used again.
func (g *Guest) End() {
	release(g.turns)
	g.turns = nil
}

// Answer does an errand. tenure is as Owner gives it.
func (g *Guest) Answer(ctx context.Context, sent access.Errand, tenure uint64) ([]byte, error) {
	var e errand
	if err := decoding.Unmarshal(sent.Body, &e); err != nil {
		return nil, fmt.Errorf("%w: %w", reflog.ErrInvalid, err)
	}
	view, err := g.repo.progress.Applied(ctx, 0)
	if err != nil {
		return nil, err
	}
	// It has its view, and so needs no owner.
	t := guestTx{g.repo.Begin(nil), g.rules, reflog.Fencing{Tenure: tenure, Origin: sent.Origin}, sent.Lags}
	t.mayLackKeys = true // nothing shows that this voter is current
	t.view, t.rights, t.stage, t.turns = view, sent.Rights, &meteredStage{Stage: sent.Stage, limit: g.repo.maxBytes}, g.turns
	t.stage.written.Store(sent.Size)
	defer func() {
		g.turns, t.turns, t.stage = t.turns, nil, nil
		t.Close()
	}()
	said, err := t.do(ctx, e)
	if err != nil {
		return nil, err
	}
	return encoding.Marshal(said)
}

// guestTx is the voter's part of a follower's transaction, for one errand.
type guestTx struct {
	*Tx
	rules   Rules
	fencing reflog.Fencing
	// followerLags is as in access.Errand.
	followerLags bool
}

func (t guestTx) do(ctx context.Context, e errand) (response, error) {
	switch {
	case e.Land != nil || e.Submit != nil:
		return t.write(ctx, e)
	case len(e.Hold) > 0 && len(e.Hold) <= maxHeldRefs:
		return t.hold(ctx, e.Hold)
	case e.Ahead != nil:
		return response{}, t.requireWriter(*e.Ahead)
	case e.Draw != nil && len(e.Draw.Aliases) <= maxAliases && len(e.Draw.FormerNames) <= maxFormerNames:
		if err := t.requireWriter(e.Draw.Database); err != nil {
			return response{}, err
		}
		first, life, err := counters{t.Tx, e.Draw.Database}.lend(ctx, *e.Draw)
		return response{Drawn: &first, Life: life}, err
	case e.Survey != nil:
		if err := t.requireWriter(e.Survey.Database); err != nil {
			return response{}, err
		}
		return counters{t.Tx, e.Survey.Database}.answerSurvey(ctx, *e.Survey)
	case e.PassOn != nil:
		if err := t.requireWriter(e.PassOn.Database); err != nil {
			return response{}, err
		}
		next, err := counters{t.Tx, e.PassOn.Database}.PassOn(ctx, e.PassOn.Table)
		return response{Drawn: &next}, err
	case e.Find != nil:
		present, err := t.view.Has(*e.Find)
		return response{Lacks: !present}, err
	case e.Restart != nil:
		if err := t.requireWriter(e.Restart.Database); err != nil {
			return response{}, err
		}
		return response{}, counters{t.Tx, e.Restart.Database}.Restart(ctx, e.Restart.Table, e.Tag)
	}
	return response{}, errBadErrand
}

// requireWriter fails unless the user may write some branch of a database.
func (t guestTx) requireWriter(database string) error {
	if database == reflog.ClusterDatabase {
		return errBadErrand
	} else if t.rights.Within(database) >= access.ReadWrite {
		return nil
	}
	return t.rights.Require(access.ReadWrite, reflog.Ref{Database: database})
}

// hold takes turns for a writer, which may depend on any branch that it can read.
func (t guestTx) hold(ctx context.Context, refs []reflog.Ref) (response, error) {
	for _, ref := range refs {
		if t.rights.Highest() < access.ReadWrite || t.rights.Within(ref.Database) < access.ReadOnly {
			return response{}, t.rights.Require(access.ReadWrite, ref)
		}
	}
	if t.followerLags { // the others would wait for it in vain
		t.releaseTurns()
		return response{HeldAt: new(t.Position()), Lags: true}, nil
	}
	refs = slices.DeleteFunc(refs, func(ref reflog.Ref) bool { return !t.rights.Reads(ref) })
	t.forFollower = t.fencing.Origin.Voter
	slices.SortFunc(refs, reflog.Ref.Compare)
	if err := t.takeTurns(ctx, slices.Compact(refs)); err != nil {
		t.releaseTurns()
		return response{}, err
	}
	position := max(t.Position(), t.heldAt())
	return response{HeldAt: &position}, nil
}

func (t guestTx) write(ctx context.Context, e errand) (_ response, err error) {
	defer t.releaseTurns()
	var landed landing
	if e.Land != nil {
		e.Land.editBytes = e.EditBytes
		landed, err = t.landDraft(ctx, *e.Land)
	} else {
		landed.Position, err = t.submitVetted(ctx, e.Submit)
	}
	t.repo.doubts.note(err)
	if clash, isClash := errors.AsType[*table.ClashError](err); isClash {
		return response{Clash: clash}, nil
	}
	return response{Landed: &landed}, err
}

func (t guestTx) submitVetted(ctx context.Context, sent *reflog.Proposal) (reflog.Position, error) {
	p, err := ingest.Vet(ctx, t.view, t.stage, sent, t.rights)
	if err != nil {
		return 0, err
	}
	// A move to a commit that the cluster has is one that the user could make at this voter, unchecked.
	var moves []reflog.Update
	for _, u := range p.Updates {
		if u.Target.IsZero() || (reflog.Ref{Name: u.Name}).IsProperty() {
			continue
		} else if had, err := t.view.Has(u.Target); err != nil {
			return 0, err
		} else if !had {
			moves = append(moves, u)
		}
	}
	if err := t.checkCommitters(ctx, (&reflog.Proposal{Updates: moves}).Targets()); err != nil {
		return 0, err
	}
	if err := t.rules.CheckMoves(ctx, t.staged(), t.view.Has, moves); err != nil {
		return 0, err
	}
	p.Fencing = t.fencing
	if err := t.awaitTurns(ctx, p); err != nil {
		return 0, err
	}
	return submitStaged(ctx, t.Tx, p)
}

// checkCommitters demands that each new commit under some targets is the user's.
func (t guestTx) checkCommitters(ctx context.Context, todo []chunk.Addr) error {
	for seen := map[chunk.Addr]bool{}; len(todo) > 0; todo = todo[1:] {
		c, err := commit.Peel(ctx, t.staged(), todo[0])
		if err != nil {
			return err
		}
		if had, err := t.view.Has(c.Addr); err != nil {
			return err
		} else if had || seen[c.Addr] {
			continue
		}
		if err := t.checkCommitter(c.Committer.Name); err != nil {
			return err
		}
		seen[c.Addr], todo = true, append(todo, c.Parents...)
	}
	return nil
}

func (t guestTx) checkCommitter(name string) error {
	if name != t.rights.Name {
		return fmt.Errorf("%w: user '%s' cannot commit as '%s'", access.ErrDenied, t.rights.Name, name)
	}
	return nil
}

func (t guestTx) landDraft(ctx context.Context, d draft) (landed landing, err error) {
	d.Author, d.Fencing, d.stage, d.chunks = t.rights.Author, t.fencing, t.stage, t.staged()
	d.summaries = &t.repo.rivals.summaries
	if err = t.checkDraft(ctx, &d); err == nil {
		t.repo.rivals.moves.follow(t.view)
		replayCtx, done := replayContext(ctx)
		defer done()
		landed, err = lander{t.Tx}.land(replayCtx, &Checkout{}, d)
	}
	if chunk.IsMissing(err) && !errors.Is(err, repo.ErrUnknownOutcome) {
		err = &table.ClashError{Clashes: []string{"the primaries no longer have the commit that it began on"}}
	}
	return landed, err
}

func (t guestTx) checkDraft(ctx context.Context, d *draft) error {
	if !strings.HasPrefix(d.Ref.Name, refname.BranchPrefix) || !d.Read.Exists() {
		return errBadErrand
	}
	if err := cmp.Or(t.rights.Require(access.ReadWrite, d.Ref), t.checkCommitter(d.Meta.Committer.Name)); err != nil {
		return err
	}
	if _, err := t.repo.headIn(ctx, t.view, d); err != nil {
		return err
	}
	// The voter writes the commit. Its other parents, and the base, must be ones that the cluster has had.
	known := []chunk.Addr{d.Base}
	if d.Merge != nil {
		known = append(known, d.Merge.Ours, d.Merge.Theirs)
	}
	if d.Adoption != nil {
		known = append(known, d.Adoption.Start)
	}
	for _, addr := range known {
		if had, err := t.view.Has(addr); !had {
			return cmp.Or(err, chunk.Missing(addr))
		}
	}
	if d.Merge != nil && d.Merge.Source.Read.Exists() {
		if err := t.checkSource(ctx, d.Merge); err != nil {
			return err
		}
	}
	return t.rules.CheckEdit(ctx, table.Store{Cache: t.repo.tables, Chunks: t.view}, d.chunks, d.Base, d.Root)
}

// checkSource demands that the source reached the merged commit, since other nodes get the new chunks as edits of that one's.
func (t guestTx) checkSource(ctx context.Context, m *mergeDraft) error {
	m.Source.Latest = m.Source.Read.Target
	read, readErr := commit.Peel(ctx, t.view, m.Source.Read.Target)
	theirs, theirsErr := commit.Load(ctx, t.view, m.Theirs)
	if err := cmp.Or(readErr, theirsErr); err != nil {
		return err
	}
	if reaches, err := commit.IsAncestor(ctx, t.History(), theirs, read); !reaches {
		return cmp.Or(err, errBadErrand)
	}
	return nil
}
