package vcs

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

// draft is a transaction that is ready to become a commit. Its exported fields are all that another voter needs to
// land it, besides the new chunks.
type draft struct {
	Request reflog.RequestID
	Author  reflog.Author
	Fencing reflog.Fencing
	// Locks goes into the entry, for the drafts that are replayed over it.
	Locks  table.LockMark
	Ref    reflog.Ref
	Branch string
	// Read is the branch as the transaction found it, at Position or before.
	Read     reflog.State
	Position reflog.Position
	// The edits lead from the root value Base to Root. A replay moves both.
	Base, Root chunk.Addr
	Footprint  table.Footprint
	Meta       commit.Meta
	// Exposure may be nil. The entries up to ExposedAfter hold no lock that it meets.
	Exposure     *table.Exposure `cbor:",omitempty"`
	ExposedAfter reflog.Position
	// Rivals is nil if it is enough to compare Base with the head.
	Rivals *rivalCheck `cbor:",omitempty"`
	// Touched is nil until the keys of the edits are known.
	Touched overlap.Touched `cbor:",omitempty"`
	// Adoption is nil unless the commit is to adopt the unnamed commits before it.
	Adoption *adoption `cbor:",omitempty"`
	// Merge is nil unless the commit is one.
	Merge *mergeDraft `cbor:",omitempty"`
	// Repeatable is as in CommitOptions.
	Repeatable bool `cbor:",omitempty"`

	// A draft that amends its parent is landed by its own voter.
	amend bool
	// alteration is nil unless the transaction is one ALTER TABLE.
	alteration *alteration
	stage      *meteredStage
	// chunks reads the stage, and all that Base and Root reach.
	chunks chunk.Getter
	// unbuilt, unless it is nil, has the edits in place of Root. The first replay builds their trees.
	unbuilt *merge.RowEdits
	// editBytes is about how much is new in it, without the old rows in the same chunks. It is zero if that is unknown.
	editBytes int64
	// summaries is nil in the draft of another voter.
	summaries *summaries
	// rows may list the edits, to shorten a replay.
	rows merge.RowChanges
}

// landing is where a draft ended up.
type landing struct {
	// The branch moved from Before to Head.
	Before, Head chunk.Addr
	Position     reflog.Position
}

type branchHead struct {
	state reflog.State
	*commit.Commit
}

func (t *Tx) draft(c *Checkout, root chunk.Addr) draft {
	return draft{
		Request: t.owner.Program().NewRequest(), Fencing: reflog.Fencing{Tenure: t.owner.Tenure()},
		Locks: c.Root.Locks(), Exposure: c.Root.Exposure(), ExposedAfter: c.view.Head().Position,
		Author: t.rights.Author, Ref: c.Source.Ref, Branch: c.Branch, Read: c.Source.State,
		Position: t.view.Head().Position, Base: c.Commit.Root, Root: root, Footprint: c.Root.Footprint(),
		Rivals: c.rivals, stage: t.stage, chunks: chunk.Either(t.stage, chunk.Either(c.view, t.view)),
		summaries: &t.repo.rivals.summaries,
	}
}

func (d *draft) staged() chunk.ReadWriter { return readWriter{d.chunks, d.stage} }

// checkIncarnation fails if a ref was deleted, and perhaps created again, since it was read.
func checkIncarnation(ref reflog.Ref, read, found reflog.State) error {
	if found.Incarnation != read.Incarnation {
		return &reflog.ConflictError{Ref: ref, Expected: read, Found: found}
	}
	return nil
}

// proposal is for a draft that has been checked up to a view, and from there through any commits that lead to from.
func (d *draft) proposal(checked repo.View, from reflog.State, to chunk.Addr) *reflog.Proposal {
	p := &reflog.Proposal{
		Request: d.Request, Author: d.Author, Database: d.Ref.Database,
		Updates: []reflog.Update{{Name: d.Ref.Name, Expect: from, Target: to}},
		Locks:   uint64(d.Locks), Fencing: d.Fencing, CheckedAt: earliest(d.Rivals.unseenAfter(), checked.Head().Position),
	}
	if d.Merge != nil {
		d.Merge.Source.guard(p, d.Merge.Theirs)
	}
	return p
}

func (d *draft) changedSince(cause error) error {
	return fmt.Errorf("branch %s changed since the transaction began: %w", d.Branch, cause)
}

// headIn finds the head of a draft's branch, which must be the same incarnation.
func (r *Repo) headIn(ctx context.Context, view repo.View, d *draft) (head branchHead, err error) {
	if head.state, err = view.Ref(d.Ref); err != nil {
		return head, err
	}
	if err := checkIncarnation(d.Ref, d.Read, head.state); err != nil {
		return head, err
	}
	head.Commit, err = r.head(ctx, view, head.state.Target)
	return head, err
}

// replay moves a draft's edits to a later head, unless something that they depend on has changed. One that has Rivals
// lands only after their check, which covers its footprint.
func (r *Repo) replay(ctx *sql.Context, d *draft, head *commit.Commit) error {
	if err := r.moveEdits(ctx, d, head); err != nil {
		return err
	}
	return r.checkDefinitions(ctx, d, head)
}

// moveEdits is the part of a replay that looks at rows.
func (r *Repo) moveEdits(ctx *sql.Context, d *draft, head *commit.Commit) error {
	if head.Root == d.Base {
		return d.build(ctx)
	}
	store := r.storeOf(d)
	defer store.Files.Close()
	if d.Rivals == nil {
		if err := overlap.CheckFootprint(ctx, d.Footprint, store, d.Base, head.Root); err != nil {
			return d.changedSince(err)
		}
	}
	if d.unbuilt != nil {
		if root, err := d.unbuilt.Onto(ctx, store, head.Root); err != nil {
			return err
		} else if !root.IsZero() {
			d.Base, d.Root, d.unbuilt = head.Root, root, nil
			return nil
		}
	}
	if err := d.build(ctx); err != nil {
		return err
	}
	root, err := d.rows.Merge(ctx, store, merge.Replay, d.Base, head.Root, d.Root)
	if err != nil {
		return d.changedSince(err)
	}
	d.Base, d.Root = head.Root, root
	return nil
}

// build puts any unbuilt edits into the trees of Base.
func (d *draft) build(ctx context.Context) error {
	if d.unbuilt == nil {
		return nil
	}
	root, err := d.unbuilt.Flush(ctx)
	if err == nil {
		d.Root, d.unbuilt = root, nil
	}
	return err
}

// storeOf is where a draft is moved to a later head. Its Files must be closed.
func (r *Repo) storeOf(d *draft) table.Store {
	writable := func() (chunk.ReadWriter, error) { return d.staged(), nil }
	return table.Store{Cache: r.tables, Chunks: d.chunks, Writable: writable, Files: r.newFiles()}
}

// write stores a commit of a draft's tables.
func (r *Repo) write(ctx context.Context, d *draft, meta commit.Meta, parents ...*commit.Commit) (*commit.Commit, error) {
	return r.mergingOf(d).commit(ctx, d.Root, meta, parents...)
}

// mergingOf reads and writes the history of a draft.
func (r *Repo) mergingOf(d *draft) merging {
	return merging{chunks: d.staged(), store: table.Store{Cache: r.tables}, walks: new([]*walk)}
}
