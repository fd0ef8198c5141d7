package undo

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A table that comes back goes on with its AUTO_INCREMENT counter, which a promotion finds by its ceiling.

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
			u.counters[table] = deletes
		}
	}
}

// restoreCounters brings all back with a database that is gone. Otherwise a ceiling returns only with a ref that has its
// table, since a new table of that name must count from 1.
func (u *undoing) restoreCounters(ctx context.Context, view repo.View, p *reflog.Proposal) error {
	if len(u.counters) == 0 {
		return nil
	}
	current, err := defaultbranch.Find(ctx, view, u.database)
	if err != nil {
		return err
	}
	staysGone := map[string][]reflog.Change{}
	if current.Exists() {
		staysGone = maps.Clone(u.counters)
	}
	for _, update := range p.Updates {
		if len(staysGone) == 0 || update.Target.IsZero() || strings.HasPrefix(update.Name, reflog.PropertyPrefix) {
			continue
		}
		err := eachTable(ctx, view, update.Target, func(name string) { delete(staysGone, property.CounterKey(name)) })
		if err != nil && !chunk.IsMissing(err) { // the plan says that of the ref
			return err
		}
	}
	for _, table := range slices.Sorted(maps.Keys(u.counters)) {
		if staysGone[table] != nil {
			continue
		}
		for _, deleted := range u.counters[table] {
			p.Updates = append(p.Updates, reflog.Update{Name: deleted.Ref.Name, Target: deleted.Old})
		}
	}
	return nil
}

func eachTable(ctx context.Context, view repo.View, target chunk.Addr, use func(name string)) error {
	head, err := commit.Peel(ctx, view, target)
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
