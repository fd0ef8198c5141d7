package table

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Renamed recognises a table under other names in other commits, by the tag of its AUTO_INCREMENT column, which outlasts
// any rename. It serves one draw.
//
// Tables that were created under one name have the same tag too. So where either side has both names, the columns must
// all be the same. Where both sides do, the two may have exchanged their names only if both differ.
type Renamed struct {
	// base is the root value that the draw began on, and own has its tables.
	base   chunk.Addr
	own    tree.Tree
	name   string
	layout *layout.Layout
	found  set.Of[string]
}

// Names lists those that were found so far, in lower case.
func (r *Renamed) Names() []string {
	if r == nil || r.found == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(r.found))
}

// Tag is that of the table's AUTO_INCREMENT column, or zero if r looks for no names.
func (r *Renamed) Tag() uint64 {
	if r == nil || r.layout == nil {
		return 0
	}
	return countedTag(r.layout)
}

func countedTag(l *layout.Layout) uint64 {
	if l.AutoIncrement < 0 {
		return 0
	}
	return l.Columns[l.AutoIncrement].Tag
}

// HasTwin reports whether the root value that the draw began on has a table with the same tag under a name, in any letter case.
func (r *Renamed) HasTwin(ctx context.Context, cache *Cache, name string) (bool, error) {
	addr, err := addrInAnyCase(ctx, r.own, name)
	if err != nil || addr.IsZero() {
		return false, err
	}
	other, err := cache.table(ctx, r.own.Source, name, addr)
	if IsBadDefinition(err) {
		return false, nil
	}
	return err == nil && sameCounted(other.Layout, r.layout), err
}

// KnownAs gives a table the other names that another node has found for it. It looks for no more.
func KnownAs(names []string) *Renamed {
	r := &Renamed{}
	r.Add(names)
	return r
}

// Add takes names that another node has found. Like Names, it does nothing if r is nil.
func (r *Renamed) Add(names []string) {
	for i := 0; r != nil && i < len(names); i++ {
		r.found.Add(names[i])
	}
}

// Likeness is all that Renamed recognises a table by, so that another node can look for it.
type Likeness struct {
	Base    chunk.Addr
	Columns []columnLikeness
	// Counted is the place of the AUTO_INCREMENT column.
	Counted int
}

type columnLikeness struct {
	Tag      uint64
	Encoding tuple.Encoding
}

// Likeness is nil if r looks for no names.
func (r *Renamed) Likeness() *Likeness {
	if r == nil || r.layout == nil {
		return nil
	}
	like := &Likeness{Base: r.base, Counted: r.layout.AutoIncrement}
	for _, column := range r.layout.Columns {
		like.Columns = append(like.Columns, columnLikeness{column.Tag, column.Codec.Encoding})
	}
	return like
}

// Renamed undoes Renamed.Likeness for the table of this name.
func (l *Likeness) Renamed(ctx context.Context, cache *Cache, chunks chunk.Getter, name string) (*Renamed, error) {
	if l == nil {
		return nil, nil
	} else if l.Counted < 0 || l.Counted >= len(l.Columns) {
		return nil, errors.New("the table has no AUTO_INCREMENT column")
	}
	source := tree.Source{Chunks: chunks, Cache: cache.nodes}
	base, err := cache.RootValue(ctx, source, l.Base)
	if err != nil {
		return nil, err
	}
	outline := &layout.Layout{Columns: make([]layout.Column, len(l.Columns)), AutoIncrement: l.Counted}
	for i, column := range l.Columns {
		outline.Columns[i] = layout.Column{Column: &serial.Column{Tag: column.Tag}, Codec: layout.Codec{Encoding: column.Encoding}}
	}
	own := tree.Tree{Source: source, Layout: tree.Addresses(), Root: base.tables}
	return &Renamed{base: l.Base, own: own, name: name, layout: outline}, nil
}

// nextIn is above the values that the table has had under any other name in a root value.
func (r *Renamed) nextIn(ctx context.Context, cache *Cache, other *commit.Root) (highest uint64, _ error) {
	// tagged gives the table of an entry if it has the tag, and otherwise nil.
	tagged := func(tables tree.Tree, name string, addr []byte) (*Contents, error) {
		if addr == nil {
			return nil, nil
		}
		table, err := cache.table(ctx, tables.Source, name, chunk.Addr(addr))
		if IsBadDefinition(err) || err == nil && !sameCounted(table.Layout, r.layout) {
			return nil, nil
		}
		return table, err
	}
	addr, _, err := other.Tables.Get(ctx, []byte(r.name))
	if err != nil {
		return 0, err
	}
	namesake, err := tagged(other.Tables, r.name, addr)
	if err != nil {
		return 0, err
	}
	ownAddr, _, err := r.own.Get(ctx, []byte(r.name))
	if err != nil {
		return 0, err
	}
	for difference, err := range tree.Diff(ctx, r.own, other.Tables) {
		if err != nil {
			return 0, err
		}
		name := string(difference.Key())
		if strings.EqualFold(name, r.name) || namesake != nil && difference.From.Key != nil && bytes.Equal(addr, ownAddr) {
			continue
		}
		there, err := tagged(other.Tables, name, difference.To.Value)
		if err != nil {
			return 0, err
		} else if there == nil {
			continue
		}
		here, err := tagged(r.own, name, difference.From.Value)
		if err != nil {
			return 0, err
		}
		sameColumns := slices.EqualFunc(there.Layout.Columns, r.layout.Columns, func(a, b layout.Column) bool {
			return a.Tag == b.Tag && a.Codec.Encoding == b.Codec.Encoding
		})
		if here == nil && namesake == nil || sameColumns {
			r.found.Add(strings.ToLower(name))
			highest = max(highest, there.AutoIncrement)
		}
	}
	return highest, nil
}

// sameCounted reports whether two layouts have the same AUTO_INCREMENT column.
func sameCounted(a, b *layout.Layout) bool {
	return a.AutoIncrement >= 0 && b.AutoIncrement >= 0 && a.Columns[a.AutoIncrement].Tag == b.Columns[b.AutoIncrement].Tag
}
