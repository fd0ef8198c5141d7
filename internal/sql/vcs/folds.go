package vcs

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// folding is a root value that has the changes from base to theirs on top of ours, without the commits that made them.
type folding struct {
	base, ours, theirs *commit.Commit
	root               chunk.Addr
	revert             serial.Revert
}

// notesFor gives what later merges would have learnt from those commits.
func (m merging) notesFor(ctx *sql.Context, f folding) (notes, error) {
	branches, err := m.branches(ctx, f.base, f.ours, f.theirs)
	if err != nil {
		return notes{}, err
	}
	// The copy of a revert brings back the same columns only where the same have been dropped.
	isOneCommit := slices.Equal(f.theirs.Parents, []chunk.Addr{f.base.Addr})
	if isOneCommit && f.theirs.Notes.Revert != serial.NoRevert && !branches.ByUs.Reshape() {
		told, err := m.accountOf(ctx, f.theirs, []*commit.Commit{f.base})
		return told.notes, err
	}
	if f.revert != serial.NoRevert {
		branches.Revert = &merge.Revert{SinceTheirs: m.fullLineage(f.theirs, f.ours), Undoes: f.revert == serial.Undoes}
	}
	origins, err := branches.Origins(ctx, m.historyStore(), f.root)
	n := newNotes(origins)
	n.revert = f.revert
	return n, err
}

// fold writes the commit of a squash, a cherry-pick or a revert.
func (m merging) fold(ctx *sql.Context, f folding, meta commit.Meta) (*commit.Commit, error) {
	n, err := m.notesFor(ctx, f)
	if err != nil {
		return nil, err
	}
	return m.commitWith(ctx, n, f.root, meta, f.ours)
}

// amend commits a root value in the place of old, and keeps what merges would have learnt from that.
func (m merging) amend(
	ctx *sql.Context, old *commit.Commit, parents []*commit.Commit, root chunk.Addr, meta commit.Meta,
) (*commit.Commit, error) {
	told, err := m.accountOf(ctx, old, parents)
	if err != nil {
		return nil, err
	}
	n := told.notes
	if len(parents) == 1 && isUnvouched(old) {
		if n, err = m.notesFor(ctx, folding{base: parents[0], ours: parents[0], theirs: old, root: root}); err != nil {
			return nil, err
		}
		n.stamp = told.stamp
	}
	if meta.Message == old.Message {
		meta.Message, _ = splitMessage(old)
	}
	meta.Mark = old.Mark
	return m.commitWith(ctx, n, root, meta, parents...)
}
