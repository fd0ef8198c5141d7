package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A voter that runs a statement again must borrow the leader's turn, and so keeps the whole branch waiting for several round
// trips. So a draft may bring its statement along. If it clashes, a deputy of its session runs that in the leader's queue.
// The commit is the draft's own in all but its rows, so the voter learns of it, or fences it off, in the same way.

// Deputy runs a statement that CommitOptions.Describe has described, in a transaction that begins with Tx.Deputize.
type Deputy func(ctx context.Context, statement []byte, m *Mandate)

// ErrOtherResult comes with a clash after which a deputy has run the statement, and found that it no longer does what it did.
var ErrOtherResult = errors.New("the statement now has another result")

// Mandate is the right to make one commit in place of a draft that has clashed.
type Mandate struct {
	clashed *draft
	clash   error
	// landed and err are the outcome so far.
	landed landing
	err    error
}

// UseDeputy lets the Repo, while its voter leads, run the statements of other voters again.
func (r *Repo) UseDeputy(deputy Deputy) { r.deputy.Store(&deputy) }

// runAgain returns the clash unless a deputy has made a commit, or may have. A draft with a premise may have read an old
// state, and is left to its own voter.
func (r *Repo) runAgain(ctx context.Context, d *draft, statement []byte, clash error) (landing, error) {
	m := Mandate{clashed: d, clash: clash, err: clash}
	if deputy := r.deputy.Load(); deputy != nil && statement != nil && d.Fencing.Premise == (reflog.Premise{}) {
		(*deputy)(ctx, statement, &m)
	}
	return m.landed, m.err
}

// Deputize starts a transaction in its turn on the mandate's branch, as Requeue does.
func (t *Tx) Deputize(ctx context.Context, m *Mandate) error {
	t.mandate, t.need = m, t.owner.Need()
	t.clashed = reflog.LiveRef{Ref: m.clashed.Ref, State: m.clashed.Read}
	if err := t.StartWriting(); err != nil {
		return err
	}
	if err := t.takePlace(ctx); err != nil {
		return err
	}
	m.err = errors.Join(m.clash, ErrOtherResult) // unless it gets as far as a commit
	return nil
}

// land is Tx.land under the mandate.
func (m *Mandate) land(ctx *sql.Context, t *Tx, c *Checkout, d draft) (landing, error) {
	if d.Ref != m.clashed.Ref || len(t.checkouts) > 1 { // the session's rights to any other are not known here
		m.err = m.clash
		return landing{}, errBaseless
	}
	d.Request, d.Author, d.Fencing, d.Meta = m.clashed.Request, m.clashed.Author, m.clashed.Fencing, m.clashed.Meta
	m.err = fmt.Errorf("%w: the statement panicked", repo.ErrUnknownOutcome)
	landed, err := t.land(ctx, c, d)
	if m.landed, m.err = landed, err; err != nil && !errors.Is(err, repo.ErrUnknownOutcome) {
		m.err = m.clash
	}
	return landed, err
}
