package table

import (
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// Settle puts all pending edits into the trees.
func (c *Contents) Settle(ctx context.Context, storage *edits.Storage) (*Contents, error) {
	tables := []*Contents{c}
	err := settleAll(ctx, storage, tables)
	return tables[0], err
}

// settleAll replaces each table that has pending edits by one without. It edits all their trees side by side.
// A table may be nil.
func settleAll(ctx context.Context, storage *edits.Storage, tables []*Contents) error {
	const worthCores = 8 // edits
	type unsettled struct {
		table    *Contents
		position int
	}
	var trees []unsettled
	count := 0
	for i, table := range tables {
		if table == nil || table.Pending() == 0 {
			continue
		}
		tables[i] = table.Copy()
		for position, m := range table.Maps {
			if m.Edits() > 0 {
				trees, count = append(trees, unsettled{tables[i], position}), count+m.Edits()
			}
		}
	}
	perCore := 1
	if count < parallel.Grain(worthCores) {
		perCore = max(len(trees), 1)
	}
	return parallel.InShares(len(trees), perCore, func(first, end int) (err error) {
		for _, t := range trees[first:end] {
			m := &t.table.Maps[t.position]
			if *m, err = m.Settle(ctx, storage, t.table.Index(t.position)); err != nil {
				return err
			}
		}
		return nil
	})
}

// WorthBuildingAhead is the rows from which a table's trees take a commit longer than a statement takes to arrive.
const WorthBuildingAhead = 200

// BuildAhead begins to put the edits of the tables that have many into their trees, if cores are idle. It is for the time
// between two statements. Until the builders stop, from must read all that the Root does.
func (r *Root) BuildAhead(by *edits.Builders, from chunk.Getter) {
	for name, table := range r.Changed {
		if table != nil && table.Maps[0].Unbuilt() >= parallel.Grain(WorthBuildingAhead) && turns.HasSpareProcessors() {
			r.Set(name, table.builtAhead(by, tree.Source{Chunks: from, Cache: r.Storage.Source.Cache}))
		}
	}
}

func (c *Contents) builtAhead(by *edits.Builders, source tree.Source) *Contents {
	c = c.Copy()
	for i, m := range c.Maps {
		c.Maps[i] = m.BuildAhead(by, source, c.Index(i))
	}
	return c
}

// storeChanged writes the changed tables, and returns their addresses. A dropped one has zero.
func (r *Root) storeChanged(ctx context.Context) (map[string]chunk.Addr, error) {
	names := slices.Collect(maps.Keys(r.Changed))
	tables, addrs := make([]*Contents, len(names)), make(map[string]chunk.Addr, len(names))
	for i, name := range names {
		tables[i], addrs[name] = r.Changed[name], chunk.Addr{}
	}
	if err := settleAll(ctx, &r.Storage, tables); err != nil {
		return nil, err
	}
	for i, table := range tables {
		if table == nil {
			continue
		}
		stored, err := table.store(ctx, &r.Storage)
		if err == nil {
			stored, err = r.unlessOnlySealed(ctx, names[i], stored)
		}
		if err != nil {
			return nil, err
		}
		addrs[names[i]] = stored.Addr
		r.Store.Cache.tables.Set(stored.Addr, stored)
	}
	return addrs, nil
}
