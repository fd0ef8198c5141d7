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

// settle puts all pending edits into the trees.
func (c *contents) settle(ctx context.Context, storage *edits.Storage) (*contents, error) {
	tables := []*contents{c}
	err := settleAll(ctx, storage, tables)
	return tables[0], err
}

// settleAll replaces each table that has pending edits by one without. It edits all their trees side by side.
// A table may be nil.
func settleAll(ctx context.Context, storage *edits.Storage, tables []*contents) error {
	const worthCores = 8 // edits
	type unsettled struct {
		table    *contents
		position int
	}
	var trees []unsettled
	count := 0
	for i, table := range tables {
		if table == nil || table.pending() == 0 {
			continue
		}
		tables[i] = table.copy()
		for position, m := range table.maps {
			if m.Edits() > 0 {
				trees, count = append(trees, unsettled{tables[i], position}), count+m.Edits()
			}
		}
	}
	perCore := 1
	if count < worthCores {
		perCore = worthCores
	}
	return parallel.InShares(len(trees), perCore, func(first, end int) (err error) {
		for _, t := range trees[first:end] {
			m := &t.table.maps[t.position]
			if *m, err = m.Settle(ctx, storage, t.table.index(t.position)); err != nil {
				return err
			}
		}
		return nil
	})
}

// worthBuildingAhead is the rows from which a table's trees take a commit longer than a statement takes to arrive.
const worthBuildingAhead = 200

// BuildAhead begins to put the edits of the tables that have many into their trees, if cores are idle. It is for the time
// between two statements. Until the builders stop, from must read all that the Root does.
func (r *Root) BuildAhead(by *edits.Builders, from chunk.Getter) {
	for name, table := range r.changed {
		if table != nil && table.maps[0].Unbuilt() >= worthBuildingAhead && turns.HasSpareProcessors() {
			r.set(name, table.builtAhead(by, tree.Source{Chunks: from, Cache: r.storage.Source.Cache}))
		}
	}
}

func (c *contents) builtAhead(by *edits.Builders, source tree.Source) *contents {
	c = c.copy()
	for i, m := range c.maps {
		c.maps[i] = m.BuildAhead(by, source, c.index(i))
	}
	return c
}

// storeChanged writes the changed tables, and returns their addresses. A dropped one has zero.
func (r *Root) storeChanged(ctx context.Context) (map[string]chunk.Addr, error) {
	names := slices.Collect(maps.Keys(r.changed))
	tables, addrs := make([]*contents, len(names)), make(map[string]chunk.Addr, len(names))
	for i, name := range names {
		tables[i], addrs[name] = r.changed[name], chunk.Addr{}
	}
	if err := settleAll(ctx, &r.storage, tables); err != nil {
		return nil, err
	}
	for i, table := range tables {
		if table == nil {
			continue
		}
		stored, err := table.store(ctx, &r.storage)
		if err == nil {
			stored, err = r.unlessOnlySealed(ctx, names[i], stored)
		}
		if err != nil {
			return nil, err
		}
		addrs[names[i]] = stored.addr
		r.store.Cache.tables.Set(stored.addr, stored)
	}
	return addrs, nil
}
