package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// compare makes the database equal to one state of the source. The cause is why the journal is not replayed instead.
func (c *copier) compare(ctx context.Context, cause error) (Round, error) {
	// The view comes before the root, so that a slow round cannot undo what a later look at the source has brought.
	view, err := c.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Round{}, err
	}
	defer view.Release()
	was, err := readJSON[cursor](ctx, view, c.database, property.Cursor)
	if err != nil {
		return Round{}, err
	}
	next, err := c.look(ctx)
	var at cursor
	if err == nil && c.lasting {
		next, at, err = c.landing(ctx, was, next)
	}
	if err != nil {
		return Round{}, err
	}
	at.Original = next.original
	if c.lasting && (c.caution == refuseRestores || c.moved) && at.isBehind(was) {
		return Round{}, fmt.Errorf("%w: at position %d, not %d", errBehind, at.Mark.Position, was.Mark.Position)
	}
	// No leader follows a source backwards, so that is left to the command.
	further := sameRoot(at.First, was.First) && at.Last.Offset >= was.Last.Offset
	if at.Cluster != "" && !at.isBehind(was) || at.hasPlace() && further && !c.landedEarly {
		c.noteAim(at)
	}
	write, err := c.plan(ctx, view, next, was, at)
	if err != nil {
		return Round{}, err
	}
	last, err := readJSON[Gap](ctx, view, c.database, property.Gap)
	if err != nil {
		return Round{}, err
	}
	var gap Gap
	if c.lasting {
		skipped, err := c.skipped(ctx, view, next, was, at)
		if err == nil {
			err = c.checkHidden(write.Moves, next, was, at, skipped.deleted)
		}
		if was.Gap != last.After { // some of those deletes may have been copied, and none may be repeated
			skipped.deleted = nil
		}
		if err == nil {
			err = c.renew(ctx, view, &write, next, skipped.deleted)
		}
		if err == nil {
			gap, err = c.mark(view, &write, was, at, last, skipped, cause)
		}
		if err != nil {
			return Round{}, err
		}
	}
	round, err := c.finish(ctx, view, write, next)
	if err == nil {
		c.noteRoot(next.root)
		c.gap, round.Exact = cmp.Or(gap, last), at.hasPlace()
	}
	return round, err
}

// differences returns the write that would give the database the refs of next. It lists in next the changes that it has
// to leave out.
func (c *copier) differences(ctx context.Context, view repo.View, next *synced) (ingest.Write, error) {
	write := ingest.Write{Source: c.store, Properties: make(map[property.Property]string)}
	next.position = view.Head().Position
	moves, err := c.moves(ctx, view, next.refs)
	if err == nil {
		write.Moves, next.withheld, err = c.withhold(ctx, view, moves)
	}
	return write, err
}

// plan is differences for a state that was not reached through the journal. Such a state may be that of a wrong or a
// restored source, so plan adds the checks for those.
func (c *copier) plan(
	ctx context.Context, view repo.View, next *synced, was, at cursor,
) (write ingest.Write, _ error) {
	origins, err := c.originsBehind(next.stamp)
	if err != nil {
		return write, err
	}
	if write, err = c.differences(ctx, view, next); err != nil {
		return write, err
	}
	if recorded, err := property.Origins.Read(ctx, view, c.database); err != nil {
		return write, err
	} else if recorded.Text != origins {
		write.Properties[property.Origins] = origins
	}
	var putOff []reflog.Update
	if judged := c.synced != nil && c.synced.root == next.root; c.lasting && !judged {
		putOff = putOffDeletes(next.withheld)
	}
	approve := func(updates []reflog.Update) error {
		switch updates = slices.Concat(updates, putOff); c.caution {
		case refuseRestores:
			if err := c.checkRestored(ctx, view, next, was, at, updates); err != nil {
				return err
			}
			return c.checkEchoInGap(ctx, view, next, was, write.Moves)
		case refuseLosses:
			if c.moved {
				if same, err := c.isSameSource(ctx, view, next, was, at, updates); err != nil {
					return err
				} else if same {
					return c.checkRestored(ctx, view, next, was, at, updates)
				}
			}
			return checkLosses(view, c.database, updates)
		}
		return nil
	}
	if len(write.Moves) == 0 {
		return write, approve(nil)
	}
	write.Approve = approve
	return write, checkRelated(ctx, view, c.database, c.store, write.Moves, next.withheld)
}

// isSameSource reports whether a new URL leads to a source that is to be judged like the one that was followed. A clone of
// that has its last state and its journal too, so one that may be a clone must also take nothing away.
func (c *copier) isSameSource(
	ctx context.Context, view repo.View, next *synced, was, at cursor, updates []reflog.Update,
) (bool, error) {
	if at.Cluster != "" {
		if same, err := c.wasCopiedFrom(ctx, view, next.stamp); !same || err != nil {
			return false, err
		}
	} else if !at.Original && slices.ContainsFunc(updates, drops) {
		return false, nil
	}
	shown, err := c.lineageOf(ctx, next, was, at)
	return shown == later || shown == hasRoot, err
}

// look reads the source's present refs.
func (c *copier) look(ctx context.Context) (*synced, error) {
	done := c.contact.await()
	root, err := c.store.Root(ctx)
	done(&err)
	if err != nil {
		return nil, err
	}
	next, err := c.load(ctx, c.store, root)
	if err != nil {
		return nil, err
	}
	if server, isServer := c.store.(*client); isServer { // a backup may have a node's root, but it is no node
		next.stamp, _ = ingest.StampOf(c.refMaps[root])
		if server.isNode = next.stamp.Version != 0; server.isNode {
			server.witness.dismiss() // a node's position tells of a restore
		}
	}
	return next, nil
}

// moves compares just the refs that changed on either side since the last round, or all if that is not known.
func (c *copier) moves(ctx context.Context, view repo.View, theirs tree.Tree) (moves []ingest.Move, err error) {
	suspects, before, err := c.changedHere(view)
	if err != nil {
		return nil, err
	}
	changedThere, err := ingest.Moves(ctx, before, theirs)
	if err != nil {
		return nil, err
	}
	for _, move := range changedThere {
		suspects[move.Ref] = true
	}
	for _, name := range slices.Sorted(maps.Keys(suspects)) {
		ours, err := view.Ref(reflog.Ref{Database: c.database, Name: name})
		if err != nil {
			return nil, err
		}
		if target, err := theirs.Addr(ctx, name); err != nil {
			return nil, err
		} else if target != ours.Target {
			moves = append(moves, ingest.Move{Ref: name, From: ours.Target, To: target})
		}
	}
	return moves, nil
}

// changedHere returns the names of the refs that may have changed here since the last round, and that round's refs. If
// the log cannot tell, it returns all names and no refs.
func (c *copier) changedHere(view repo.View) (map[string]bool, tree.Tree, error) {
	names := make(map[string]bool)
	if c.synced != nil {
		for _, held := range c.synced.withheld {
			names[held.ref] = true
		}
		var failure error
		for event, err := range ingest.Entries(view, c.synced.position) {
			failure = err
			for _, change := range event.Changes {
				if change.Ref.Database == c.database && !change.Ref.IsProperty() {
					names[change.Ref.Name] = true
				}
			}
		}
		if !errors.Is(failure, ingest.ErrUnseen) {
			return names, c.synced.refs, failure
		}
	}
	for ref, err := range view.Refs(c.database, "") {
		if err != nil {
			return nil, tree.Tree{}, err
		}
		if !ref.IsProperty() {
			names[ref.Name] = true
		}
	}
	return names, tree.Source{}.Empty(tree.Addresses()), nil
}
