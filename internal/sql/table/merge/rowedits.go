package merge

import (
	"context"
	"maps"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

// RowEdits are the changes of a Root that has changed only rows, and has yet to put any into a tree. They can go straight
// into the trees of a later root value, where a replay would build the transaction's own first, and compare them.
type RowEdits struct {
	root *table.Root
	// bases has each changed table as it was.
	bases map[string]*table.Contents
	count int
}

// RowEditsOf returns nil unless the changes are of that kind, and some row is not as it was. The Root must not change
// while the result is used.
func RowEditsOf(ctx context.Context, r *table.Root) (*RowEdits, error) {
	if r.Collation != r.Base.Collation || r.ForeignKeys != r.Base.ForeignKeys {
		return nil, nil
	}
	e, differs := &RowEdits{root: r, bases: make(map[string]*table.Contents, len(r.Changed))}, false
	for name, contents := range r.Changed {
		base, err := r.GetFrom(ctx, r.Base, name)
		if table.IsBadDefinition(err) || err == nil && (name == table.FragmentTable || !hasOnlyPendingEdits(contents, base)) {
			return nil, nil
		}
		if err == nil && !differs {
			differs, err = contents.Maps[0].Differs(ctx, &r.Storage, contents.Layout.Primary)
		}
		if err != nil {
			return nil, err
		}
		count, _ := contents.Maps[0].EditsSince(base.Maps[0])
		e.bases[name], e.count = base, e.count+count
	}
	if !differs {
		return nil, nil
	}
	return e, nil
}

func hasOnlyPendingEdits(contents, base *table.Contents) bool {
	if contents == nil || base == nil || contents.Layout.Addr != base.Layout.Addr || contents.Artifacts != base.Artifacts {
		return false
	}
	for i, m := range contents.Maps {
		if _, allPending := m.EditsSince(base.Maps[i]); !allPending {
			return false
		}
	}
	return true
}

// AreFew reports whether others may wait while the trees are built.
func (e *RowEdits) AreFew() bool { return e.count <= fewDifferences }

// Flush is that of the Root, which it leaves as it is.
func (e *RowEdits) Flush(ctx context.Context) (chunk.Addr, error) {
	return (&table.Root{Store: e.root.Store, Storage: e.root.Storage, Version: e.root.Version}).Flush(ctx)
}

// Onto returns what a replay on head would. It returns zero if there may be a clash, which only a replay can tell.
func (e *RowEdits) Onto(ctx *sql.Context, store table.Store, head chunk.Addr) (chunk.Addr, error) {
	m, err := newMerger(ctx, store, Branches{Base: head, Ours: head, Theirs: head})
	if err != nil || m.ours.ForeignKeys != e.root.ForeignKeys {
		return chunk.Addr{}, err
	}
	m.root.Collation, m.replayable = m.ours.Collation, true
	for name, base := range e.bases {
		moved, err := withEdits(ctx, m.root, name, base, e.root.Changed[name])
		if moved == nil {
			return chunk.Addr{}, err
		}
		m.root.Set(name, moved)
	}
	if err := m.mergeForeignKeys(ctx); len(m.clashes) > 0 || !m.replayable { // there is an orphan, new or old
		return chunk.Addr{}, nil
	} else if err != nil {
		return chunk.Addr{}, err
	}
	return m.root.Flush(ctx)
}

// withEdits gives a table with the edits that lead from base to edited, or nil if they may clash with its own changes.
func withEdits(ctx *sql.Context, r *table.Root, name string, base, edited *table.Contents) (*table.Contents, error) {
	head, err := r.Get(ctx, name)
	if table.SameContents(head, base) {
		return edited, nil
	} else if head == nil || head.Layout.Addr != base.Layout.Addr || head.Layout.Keyless {
		return nil, err
	}
	for _, side := range []*table.Contents{head, edited} {
		if reason, err := r.Unmergeable(ctx, side); reason != "" || err != nil {
			return nil, err
		}
	}
	moved := head.Copy()
	moved.Count, moved.AutoIncrement = head.Count+edited.Count-base.Count, max(head.AutoIncrement, edited.AutoIncrement)
	for i, own := range edited.Maps {
		moved.Maps[i] = own.Onto(head.Maps[i])
		// An entry of any other index belongs to one row, and so is as it was if that row is.
		if index := head.Index(i); (index.Primary || index.Unique) && own.Pending() > 0 {
			if !edits.FindsRivals(index) {
				return nil, nil
			}
			if meets, err := own.Meets(ctx, &r.Storage, index, head.Maps[i]); meets || err != nil {
				return nil, err
			}
		}
	}
	return moved, nil
}

// BeginTouched lists many keys on another core, while the caller builds the trees. The function that it returns gives the
// list, which is nil if e is. It must be called while the Root can still be read, and may be called again.
func (e *RowEdits) BeginTouched(ctx context.Context) func() (overlap.Touched, error) {
	if e == nil {
		return func() (overlap.Touched, error) { return nil, nil }
	}
	storage, tables := e.root.Storage, maps.Clone(e.root.Changed)
	list := sync.OnceValues(func() (overlap.Touched, error) { return overlap.TouchedIn(ctx, &storage, e.bases, tables) })
	if e.count >= table.WorthBuildingAhead {
		parallel.Go(func() {
			_ = parallel.All(func() error { // which contains a panic. The caller meets it again, and any error.
				_, err := list()
				return err
			})
		})
	}
	return list
}
