package vcs

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

// A replay compares two states, and so misses a row that was changed and changed back, as a lock row is. So a transaction
// is also checked against each move that its branch has made since it was read. The log has those, resets included.
// Nearly all are ruled out by the keys that they touched, without a look at a tree.
//
// A merge needs no such check, nor does a statement that runs again after a clash: on equal rows it would do the same.

// rivalCheck is how far a transaction has been checked on one branch. All tries to land it share one.
type rivalCheck struct {
	// Read is the position at which the branch was read. The moves up to Passed hold no clash.
	Read, Passed reflog.Position
	// UnseenAfter, unless it is zero, is a position after which the log lacked moves, so that only the branch's commits
	// were checked. That is enough only if the branch has not been forced since.
	UnseenAfter reflog.Position `cbor:",omitempty"`
	// ahead are further moves without a clash, which were under way.
	ahead []move
}

// unseenAfter takes a nil c for one that has seen all.
func (c *rivalCheck) unseenAfter() reflog.Position {
	if c == nil {
		return 0
	}
	return c.UnseenAfter
}

// restart is for a footprint that has grown. c may be nil.
func (c *rivalCheck) restart() {
	if c != nil {
		c.Passed, c.ahead = c.Read, nil
	}
}

// rivals checks drafts against the moves of their branches. What it remembers is only for speed.
type rivals struct {
	repo      *Repo
	moves     recentMoves
	touches   latest[move, touch]
	summaries summaries
}

// guard begins the check of a checkout, if it has anything at stake.
func (r *rivals) guard(t *Tx, c *Checkout) {
	mayClash := t.stage != nil || r.repo.takesWrites() || t.HoldsLocks()
	if mayClash && c.Branch != "" && (c.Root.Dirty() || len(c.Root.Footprint()) > 0) {
		position := c.view.Head().Position
		c.rivals = &rivalCheck{Read: position, Passed: position, UnseenAfter: c.unseenAfter}
	}
}

// note remembers the keys of a draft that makes a move, for the transactions that are open.
func (r *rivals) note(d *draft, made move) {
	if d.Touched != nil {
		r.touches.set(made, touch{keys: d.Touched})
	}
}

// areManyElsewhere guesses whether another voter has made many commits since a draft's branch was read. That is usually
// the leader, which then knows their keys, and so checks them much faster.
func (r *rivals) areManyElsewhere(ctx context.Context, d *draft) bool {
	const many = 128
	if d.Rivals == nil {
		return false
	}
	view, err := r.repo.sequencer.Applied(ctx, 0)
	if err != nil {
		return false
	}
	defer view.Release()
	if view.Head().Position < d.Rivals.Passed+many {
		return false
	}
	head, headErr := r.repo.headIn(ctx, view, d)
	read, readErr := r.repo.head(ctx, d.chunks, d.Read.Target)
	if headErr != nil || readErr != nil || head.Height < read.Height+many || len(head.Parents) == 0 {
		return false
	}
	_, known := r.touches.get(move{head.Parents[len(head.Parents)-1], head.Addr})
	return !known
}

// checkBeforeSending is for a draft that may go to another node, which lacks this one's summaries, and may have pruned
// a part of the log that this one has.
func (r *rivals) checkBeforeSending(ctx *sql.Context, d *draft) error {
	if d.Rivals == nil {
		return nil
	}
	mayBePruned := d.Rivals.Passed < r.repo.node.Floor() && !r.repo.MayWait()
	if !mayBePruned && !r.summaries.follow(d.Ref, d.Rivals.Passed) {
		return nil
	}
	c, sawAll := d.Rivals, d.Rivals.UnseenAfter == 0
	err := r.checkApplied(ctx, d)
	if sawAll && c.UnseenAfter != 0 { // the other may know the moves that this one has lost
		c.Passed, c.UnseenAfter = c.UnseenAfter, 0
	}
	return err
}

// checkBeforeTurn leaves only those moves to be checked in the turn that are made while the draft waits for it.
func (r *rivals) checkBeforeTurn(ctx *sql.Context, d *draft) error {
	for range maxRounds {
		began := time.Now()
		if err := r.checkApplied(ctx, d); err != nil || time.Since(began) < quickRound {
			return err
		}
	}
	return nil
}

func (r *rivals) checkApplied(ctx *sql.Context, d *draft) error {
	if d.Rivals == nil {
		return nil
	}
	view, err := r.repo.progress.Applied(ctx, d.Position)
	if err != nil {
		return err
	}
	defer view.Release()
	defer func(own chunk.Getter) { d.chunks = own }(d.chunks)
	d.chunks = chunk.Either(d.chunks, view)
	d.meetLocks(view)
	return r.check(ctx, view, d)
}

// check fails with a clash if a move up to the view's position has changed what a draft wrote, or its footprint.
func (r *rivals) check(ctx *sql.Context, view repo.View, d *draft) error {
	c := d.Rivals
	if c == nil || c.Passed >= view.Head().Position {
		return nil
	}
	found, err := view.Ref(d.Ref)
	if err = cmp.Or(err, checkIncarnation(d.Ref, d.Read, found)); err != nil {
		return err
	}
	if view.Head().CheckKept(c.Passed) != nil {
		return d.changedSince(&table.ClashError{Clashes: []string{"a promotion has undone what it read"}})
	}
	isUnrelated := func(s summary) bool {
		return r.listOwnKeys(ctx, d) == nil && !s.mayLieIn(d.Footprint) && !s.keys.MayMeet(d.Touched)
	}
	gap := false
	for doubted := range r.summaries.inDoubtUpTo(view.Head(), d.Ref, c.Passed, isUnrelated) {
		if gap, err = r.checkStretch(ctx, view, d, doubted, gap); err != nil {
			return err
		}
	}
	if gap {
		c.UnseenAfter = earliest(c.UnseenAfter, c.Passed)
		if err := r.checkCommits(ctx, d, found.Target); err != nil {
			return err
		}
	}
	c.Passed = view.Head().Position
	return nil
}

// checkStretch reports whether there has been a gap in the log, in the stretch or before it.
func (r *rivals) checkStretch(ctx *sql.Context, view repo.View, d *draft, s stretch, gap bool) (bool, error) {
	c := d.Rivals
	moves, err := r.moves.within(view, d.Ref, s)
	if errors.Is(err, errLogGap) {
		gap = true
	} else if err != nil {
		return gap, err
	}
	for _, moved := range moves {
		if len(c.ahead) > 0 && c.ahead[0] == moved.move {
			c.ahead = c.ahead[1:]
		} else if err := r.checkMove(ctx, d, moved.move); chunk.IsMissing(err) {
			gap = true // a move is remembered for longer than a commit that was reset away is kept
		} else if err != nil {
			return gap, err
		}
		if !gap {
			c.Passed = moved.position
		}
	}
	return gap, nil
}

// checkCommits stands in for a log with a gap. It misses only commits that a reset has taken off the branch, with all
// that they did: see UnseenAfter.
func (r *rivals) checkCommits(ctx *sql.Context, d *draft, head chunk.Addr) error {
	first, firstErr := r.repo.head(ctx, d.chunks, d.Read.Target)
	last, lastErr := r.repo.head(ctx, d.chunks, head)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	history := tree.Source{Chunks: d.chunks, Cache: r.repo.nodes}
	for c, err := range commit.LogExcept(ctx, history, []*commit.Commit{last}, []*commit.Commit{first}) {
		if err == nil && len(c.Parents) == 1 { // what a merge brings is in the commits before it
			err = r.checkMove(ctx, d, move{c.Parents[0], c.Addr})
		}
		if err != nil {
			return err
		}
	}
	return r.checkMove(ctx, d, move{first.Addr, last.Addr})
}

// checkInTurn is check, which goes on through the commits under way. It gives up with errSlowCheck if that takes long.
func (r *rivals) checkInTurn(ctx *sql.Context, view repo.View, d *draft, chain []*queuedCommit) error {
	c := d.Rivals
	if c == nil || len(chain) == 0 && c.Passed >= view.Head().Position {
		return nil
	}
	return briefly(ctx, errSlowCheck, func(ctx *sql.Context) error {
		if err := r.check(ctx, view, d); err != nil {
			return err
		}
		passed := c.ahead
		c.ahead = make([]move, 0, len(chain))
		for _, queued := range chain {
			next := move{queued.before, queued.Addr}
			if i := len(c.ahead); i >= len(passed) || passed[i] != next {
				if err := r.checkMove(ctx, d, next); err != nil {
					return err
				}
			}
			c.ahead = append(c.ahead, next)
		}
		return nil
	})
}

// checkMove heeds the end of ctx only before it looks at trees. Known keys are compared in far less time than it takes to
// give up a turn, and a check that is late because the cores are busy should not make everybody wait longer.
func (r *rivals) checkMove(ctx *sql.Context, d *draft, moved move) error {
	theirs, err := r.touchedBy(ctx, d, moved)
	if err = cmp.Or(err, r.listOwnKeys(ctx, d)); err != nil {
		return err
	}
	inFootprint, inEdits := theirs.mayLieIn(d.Footprint), theirs.keys.MayMeet(d.Touched)
	if inFootprint {
		if theirs, err = r.withWhereabouts(ctx, d, moved, theirs); err != nil {
			return err
		}
		inFootprint = theirs.mayLieIn(d.Footprint)
	}
	if !inFootprint && !inEdits {
		return nil
	}
	step, err := r.stepOf(ctx, d, moved)
	if err == nil && inFootprint {
		err = overlap.CheckFootprint(ctx, d.Footprint, r.storeOf(d), step.From, step.To)
	}
	if err == nil && inEdits {
		if err = d.build(ctx); err == nil {
			err = overlap.Check(ctx, r.storeOf(d), table.Step{From: d.Base, To: d.Root}, step)
		}
	}
	if isRowClash(err) {
		return d.changedSince(err)
	}
	return err
}

// listOwnKeys is for a draft whose edits were in trees before it was made.
func (r *rivals) listOwnKeys(ctx context.Context, d *draft) (err error) {
	if d.Touched == nil && d.Base != d.Root {
		d.Touched, err = overlap.TouchedBy(ctx, r.storeOf(d), table.Step{From: d.Base, To: d.Root})
	}
	return err
}

func (r *rivals) touchedBy(ctx context.Context, d *draft, moved move) (touch, error) {
	if known, found := r.touches.get(moved); found {
		return known, nil
	}
	var t touch
	step, err := r.stepOf(ctx, d, moved)
	if err != nil {
		return t, err
	}
	if t.keys, err = overlap.TouchedBy(ctx, r.storeOf(d), step); err == nil {
		r.touches.set(moved, t)
	}
	return t, err
}

func (r *rivals) withWhereabouts(ctx *sql.Context, d *draft, moved move, t touch) (touch, error) {
	if t.whereabouts != nil {
		return t, nil
	}
	step, err := r.stepOf(ctx, d, moved)
	if err != nil {
		return t, err
	}
	if t.whereabouts, err = overlap.WhereaboutsOf(ctx, r.storeOf(d), step); err == nil {
		r.touches.set(moved, t)
	}
	return t, err
}

func (r *rivals) stepOf(ctx context.Context, d *draft, moved move) (table.Step, error) {
	if err := ctx.Err(); err != nil {
		return table.Step{}, err
	}
	from, fromErr := r.repo.head(ctx, d.chunks, moved.from)
	to, toErr := r.repo.head(ctx, d.chunks, moved.to)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return table.Step{}, err
	}
	return table.Step{From: from.Root, To: to.Root}, nil
}

func (r *rivals) storeOf(d *draft) table.Store {
	return table.Store{Cache: r.repo.tables, Chunks: d.chunks}
}

// checkFootprint is for a branch that a transaction has not written, whose head in the view has a root value.
func (r *rivals) checkFootprint(ctx *sql.Context, view repo.View, c *Checkout, head chunk.Addr) error {
	d := draft{
		Ref: c.Source.Ref, Branch: c.Branch, Read: c.Source.State, Footprint: c.Root.Footprint(), Rivals: c.rivals,
		chunks: chunk.Either(view, c.view),
	}
	if d.Rivals != nil {
		return r.check(ctx, view, &d)
	} else if err := overlap.CheckFootprint(ctx, d.Footprint, r.storeOf(&d), c.Commit.Root, head); err != nil {
		return d.changedSince(err)
	}
	return nil
}
