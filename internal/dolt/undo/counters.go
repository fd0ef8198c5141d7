package undo

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A table that comes back goes on with its AUTO_INCREMENT counter, which a promotion finds by its ceiling.

// endedCounter has the deletes of a counter's properties, and their entry.
type endedCounter struct {
	at      reflog.Position
	deletes []reflog.Change
}

// noteCounters keeps the properties of a counter if the last entry that touched any of them deleted its ceiling. Gaps from
// another time may have been used since.
func (u *undoing) noteCounters(event reflog.Event) {
	byTable := map[string][]reflog.Change{}
	for _, c := range event.Changes {
		if kind, counts := strings.CutPrefix(c.Ref.Name, property.CounterPrefix); counts && strings.EqualFold(c.Ref.Database, u.database) {
			_, table, _ := strings.Cut(kind, "/")
			byTable[table] = append(byTable[table], c)
		}
	}
	for table, changes := range byTable {
		deletes := slices.DeleteFunc(changes, func(c reflog.Change) bool { return c.Kind != reflog.Delete })
		isCeiling := func(c reflog.Change) bool { return c.Ref.Name == property.CounterPrefix+"/"+table }
		if delete(u.counters, table); slices.ContainsFunc(deletes, isCeiling) {
			u.counters[table] = endedCounter{event.Position, deletes}
		}
	}
}

// restoreCounters leaves out a table that was made again, and so counts from 1, unless each branch that has it goes back
// to before that.
func (u *undoing) restoreCounters(ctx context.Context, view repo.View, spans map[string]span, p *reflog.Proposal) error {
	gone := maps.Clone(u.counters)
	for branch, err := range view.Refs(u.database, refname.BranchPrefix) {
		if err != nil || len(gone) == 0 {
			return err
		}
		s, goesBack := spans[branch.Name]
		if err := eachTable(ctx, view, branch.Target, func(name string) {
			if key := property.CounterKey(name); !goesBack || s.then.Exists() && s.from > gone[key].at {
				delete(gone, key)
			}
		}); err != nil {
			return err
		}
	}
	for _, table := range slices.Sorted(maps.Keys(gone)) {
		for _, deleted := range gone[table].deletes {
			p.Updates = append(p.Updates, reflog.Update{Name: deleted.Ref.Name, Target: deleted.Old})
		}
	}
	return nil
}

func eachTable(ctx context.Context, view repo.View, target chunk.Addr, use func(name string)) error {
	head, err := commit.Load(ctx, view, target)
	if err != nil {
		return err
	}
	root, err := commit.LoadRoot(ctx, tree.Source{Chunks: view}, head.Root)
	if err != nil {
		return err
	}
	for entry, err := range root.Tables.All(ctx) {
		if err != nil {
			return err
		}
		use(string(entry.Key))
	}
	return nil
}
