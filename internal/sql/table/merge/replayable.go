package merge

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Merged is the result of a merge of branches.
type Merged struct {
	Root chunk.Addr
	// Replayable says that theirs changed only rows, and none that ours changed. The step from ours to Root then has all
	// that theirs did. So if ours moves on by routine commits, a replay of that step clashes, or gives what a new merge
	// would.
	Replayable bool
	// Retagged says that the sides had different tags for a column. Later merges must then not pass over this one.
	Retagged bool
	// EditBytes is what the last edits to ours took in memory: see Root.PendingBytes.
	EditBytes int
}

// changesOnlyRows reports whether theirs has left alone all that belongs to no one table.
func (m *merger) changesOnlyRows() bool {
	return m.theirs.Collation == m.base.Collation && m.theirs.ForeignKeys == m.base.ForeignKeys &&
		!m.branches.ByThem.hasDrops()
}

// isPlain reports whether a table that theirs changed has one definition on all sides, and a key means one row on each.
func (m *merger) isPlain(name string, base, ours, theirs *table.Contents) bool {
	if base == nil || ours == nil || theirs == nil || table.SameContents(ours, theirs) {
		return false
	}
	l := base.Layout
	dropsColumn := func(e columnEvent) bool { return e.kind == dropped && l.ColumnByTag(e.tag) >= 0 }
	losesName := func(e nameEvent) bool { return e.name == name && (e.kind == moved || e.kind == gone) }
	for _, side := range []*Traces{&m.branches.ByUs, &m.branches.ByThem} {
		if slices.ContainsFunc(side.events, dropsColumn) || slices.ContainsFunc(side.names, losesName) {
			return false
		}
	}
	return !l.Keyless && ours.Layout.Addr == l.Addr && theirs.Layout.Addr == l.Addr
}
