package table

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// RowEdits are the changes of a Root that has changed only rows, and has yet to put any into a tree. They can go straight
// into the trees of a later root value, where a replay would build the transaction's own first, and compare them.
type RowEdits struct {
	root *Root
	// bases has each changed table as it was.
	bases map[string]*contents
	count int
}

// RowEdits returns nil unless the changes are of that kind, and some row is not as it was. The Root must not change
// while the result is used.
func (r *Root) RowEdits(ctx context.Context) (*RowEdits, error) {
	if r.collation != r.base.collation || r.foreignKeys != r.base.foreignKeys {
		return nil, nil
	}
	e, differs := &RowEdits{root: r, bases: make(map[string]*contents, len(r.changed))}, false
	for name, table := range r.changed {
		base, err := r.getFrom(ctx, r.base, name)
		if isBadDefinition(err) || err == nil && (name == fragmentTable || !hasOnlyPendingEdits(table, base)) {
			return nil, nil
		}
		if err == nil && !differs {
			differs, err = table.maps[0].Differs(ctx, &r.storage, table.layout.Primary)
		}
		if err != nil {
			return nil, err
		}
		count, _ := table.maps[0].EditsSince(base.maps[0])
		e.bases[name], e.count = base, e.count+count
	}
	if !differs {
		return nil, nil
	}
	return e, nil
}

func hasOnlyPendingEdits(table, base *contents) bool {
	if table == nil || base == nil || table.layout.Addr != base.layout.Addr || table.artifacts != base.artifacts {
		return false
	}
	for i, m := range table.maps {
		if _, allPending := m.EditsSince(base.maps[i]); !allPending {
			return false
		}
	}
	return true
}

// AreFew reports whether others may wait while the trees are built.
func (e *RowEdits) AreFew() bool { return e.count <= fewDifferences }

// Flush is that of the Root, which it leaves as it is.
func (e *RowEdits) Flush(ctx context.Context) (chunk.Addr, error) {
	return (&Root{store: e.root.store, storage: e.root.storage, version: e.root.version}).Flush(ctx)
}

// Onto returns what a replay on head would. It returns zero if there may be a clash, which only a replay can tell.
func (e *RowEdits) Onto(ctx *sql.Context, store Store, head chunk.Addr) (chunk.Addr, error) {
	m, err := newMerger(ctx, store, Branches{Base: head, Ours: head, Theirs: head})
	if err != nil || m.ours.foreignKeys != e.root.foreignKeys {
		return chunk.Addr{}, err
	}
	m.root.collation, m.replayable = m.ours.collation, true
	for name, base := range e.bases {
		moved, err := m.root.withEdits(ctx, name, base, e.root.changed[name])
		if moved == nil {
			return chunk.Addr{}, err
		}
		m.root.set(name, moved)
	}
	if err := m.mergeForeignKeys(ctx); len(m.clashes) > 0 || !m.replayable { // there is an orphan, new or old
		return chunk.Addr{}, nil
	} else if err != nil {
		return chunk.Addr{}, err
	}
	return m.root.Flush(ctx)
}

// withEdits gives a table with the edits that lead from base to edited, or nil if they may clash with its own changes.
func (r *Root) withEdits(ctx *sql.Context, name string, base, edited *contents) (*contents, error) {
	head, err := r.get(ctx, name)
	if sameContents(head, base) {
		return edited, nil
	} else if head == nil || head.layout.Addr != base.layout.Addr || head.layout.Keyless {
		return nil, err
	}
	for _, side := range []*contents{head, edited} {
		if reason, err := r.unmergeable(ctx, side); reason != "" || err != nil {
			return nil, err
		}
	}
	moved := head.copy()
	moved.count, moved.autoIncrement = head.count+edited.count-base.count, max(head.autoIncrement, edited.autoIncrement)
	for i, own := range edited.maps {
		moved.maps[i] = own.Onto(head.maps[i])
		// An entry of any other index belongs to one row, and so is as it was if that row is.
		if index := head.index(i); (index.Primary || index.Unique) && own.Pending() > 0 {
			if !edits.FindsRivals(index) {
				return nil, nil
			}
			if meets, err := own.Meets(ctx, &r.storage, index, head.maps[i]); meets || err != nil {
				return nil, err
			}
		}
	}
	return moved, nil
}
