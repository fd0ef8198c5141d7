package table

import (
	"context"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Renamed recognises a table under another name in other commits, by the tag of its AUTO_INCREMENT column. Only a name
// that the table's own root lacks counts: one that was created under its former name has the same tags. It serves one draw.
type Renamed struct {
	root *Root
	tag  uint64
	// ownNames is nil until it is needed, and is in lower case.
	ownNames set[string]
	// next has the next value of each table that was looked at, or zero if it is another.
	next map[chunk.Addr]uint64
}

// nextAmong is above the values that the table has had under any other name among a commit's tables.
func (r *Renamed) nextAmong(ctx context.Context, chunks chunk.Getter, tables tree.Tree) (highest uint64, _ error) {
	if r.ownNames == nil {
		names, err := r.root.allNames(ctx)
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			r.ownNames.add(strings.ToLower(name))
		}
		r.next = make(map[chunk.Addr]uint64)
	}
	for entry, err := range tables.All(ctx) {
		if err != nil {
			return 0, err
		}
		if r.ownNames[strings.ToLower(string(entry.Key))] {
			continue
		}
		addr, err := tables.Addr(ctx, string(entry.Key))
		if err != nil {
			return 0, err
		}
		if _, known := r.next[addr]; !known {
			if r.next[addr], err = r.nextOf(ctx, chunks, addr); err != nil && !isBadDefinition(err) {
				return 0, err
			}
		}
		highest = max(highest, r.next[addr])
	}
	return highest, nil
}

func (r *Renamed) nextOf(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (uint64, error) {
	data, err := chunks.Get(ctx, addr)
	if err != nil {
		return 0, err
	}
	table, err := serial.DecodeTable(data)
	if err != nil || table.AutoIncrement == 0 {
		return 0, err
	}
	if data, err = chunks.Get(ctx, table.Schema); err != nil {
		return 0, err
	}
	schema, err := serial.DecodeSchema(data)
	if err != nil || !slices.ContainsFunc(schema.Columns, func(c serial.Column) bool { return c.AutoIncrement && c.Tag == r.tag }) {
		return 0, err
	}
	return table.AutoIncrement, nil
}
