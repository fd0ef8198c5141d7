package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// `dolt clone` of a Dolt server copies its journal, and then deletes every branch, one in each root, before it makes
// its own. So that journal leads on from the cursor. But no user can delete a database's last branch, so a run of deletes
// that ends without one is a clone's. The whole run is on disk before the clone is served, and nothing need be waited for.

var errWiped = fmt.Errorf("%w, or replaced by a clone: its journal goes on by deleting every branch", ErrRestored)

// emptyRoot is the root without any ref, at which a clone's deletes end. A mirror that compares states looks for it among
// the roots that it passes over.
var emptyRoot = serial.Format{}.Hash(serial.EncodeStoreRoot(tree.Source{}.Empty(tree.Addresses()).Root.Bytes()))

// isWipeSince reports whether a root of the journal that begins with first shows a clone that was made after the cursor.
// The source may have begun as a clone itself, which a cursor that knows nothing of its journal cannot rule out.
func (c cursor) isWipeSince(first, root journal.Root) bool {
	return root.Addr == emptyRoot && !c.Last.Addr.IsZero() && (!sameRoot(first, c.First) || root.Offset > c.Last.Offset)
}

// deletesOneBranch reports whether that is all that a root does to the branches and tags.
func deletesOneBranch(ctx context.Context, before, after tree.Tree) (bool, error) {
	moves, err := ingest.Moves(ctx, before, after)
	return len(moves) == 1 && moves[0].To.IsZero() && !refname.IsTag(moves[0].Ref), err
}

// checkWipe refuses the first root of a batch, whose refs are given, if it begins such a run.
func (c *copier) checkWipe(ctx context.Context, b *batch, refs tree.Tree) error {
	roots := b.roots
	if endsJournal := len(roots) == 1 && !b.more; endsJournal || roots[0].Offset <= c.capture.noWipeUpTo {
		return nil
	}
	if deletes, err := deletesOneBranch(ctx, c.synced.refs, refs); !deletes || err != nil {
		return err
	}
	// A long run's maps are not kept, and its chunks must not push out those that the round has yet to use.
	loaded, chunks := maps.Clone(c.refMaps), &recentChunks{store: &c.capture.chunks}
	tail := journal.NewTail(&journalFile{client: c.store.(*client)}, roots[len(roots)-1].Place)
	for roots = roots[1:]; ; roots = roots[1:] {
		for reads := 0; len(roots) == 0 && reads < 2; reads++ { // the last root of a read comes with the next
			var err error
			if roots, err = tail.Next(ctx, chunks.keep); errors.Is(err, journal.ErrReplaced) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if len(roots) == 0 {
			return nil
		}
		next, err := loaded.state(ctx, chunks, roots[0].Addr)
		var deletes bool
		if err == nil {
			deletes, err = deletesOneBranch(ctx, refs, next.refs)
		}
		switch {
		case errors.Is(err, ErrEmptySource):
			return errWiped
		case chunk.IsMissing(err): // it was collected, which must not cost the roots that are here
			return nil
		case err != nil || !deletes:
			return err
		}
		if refs, c.capture.noWipeUpTo = next.refs, roots[0].Offset; len(loaded) > 2*len(c.refMaps)+1024 {
			kept := make(refMaps)
			if refs, err = kept.load(ctx, ingest.Local(loaded.record), next.root); err != nil {
				return err
			}
			loaded = kept
		}
	}
}
