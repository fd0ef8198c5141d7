package boxes

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

const (
	// A larger row is read from the table, as are those beyond the bytes of one pack.
	mostRowBytes, mostRowBytesInPack = 2 << 10, 4 << 20
	// itemBytes is about the memory that an entry takes while its pack is built.
	itemBytes    = 300
	mostPatience = 256
)

// build reads a pack from a version of which it is true. If mustSplit is not set, its entries decide about that.
func (c *Cache) build(r *reader, name packName, mustSplit bool) (*pack, error) {
	p := &pack{name: name, isSplit: mustSplit, serial: c.counter.Add(1), position: -1}
	index, err := r.Entries.Sorted(r.ctx, r.Storage, r.Index)
	if err != nil {
		return nil, err
	}
	var entries []tuple.Tuple
	if !mustSplit && name.square.Level > 0 {
		if entries, err = r.entriesIn(index, name.square, 0, c.splitAbove+1); err != nil {
			return nil, err
		}
		p.isSplit = len(entries) > c.splitAbove
	}
	if p.isSplit || name.square.Level == 0 {
		entries, err = r.entriesIn(index, name.square, name.square.Level, c.mostInPack+1)
	}
	if err != nil {
		return nil, err
	}
	if p.isTooLarge = len(entries) > c.mostInPack; !p.isTooLarge {
		if err := c.fill(p, r, entries); err != nil {
			return nil, err
		}
	}
	c.packs.Set(name.addr(), p)
	return p, nil
}

// entriesIn lists those of a square from a level up, but no more than most.
func (r *reader) entriesIn(index tree.Tree, square tuple.Square, level, most int) (entries []tuple.Tuple, _ error) {
	first, last := square.Cells(level)
	reached := func(key []byte) (bool, error) { return compareCells(key, &first) >= 0, nil }
	cursor, err := index.Seek(r.ctx, reached)
	for err == nil && cursor.Valid() && len(entries) < most {
		entry := tuple.Tuple(cursor.Key())
		switch {
		case entry.Check() != nil || !hasCell(entry):
			return nil, errNoCell
		case compareCells(entry, &last) <= 0:
			entries, err = append(entries, entry), cursor.Next(r.ctx)
		default:
			if level = max(level+1, int(entry[0])); level > square.Level {
				return entries, nil
			}
			first, last = square.Cells(level)
			err = cursor.SkipTo(r.ctx, reached)
		}
	}
	return entries, err
}

func (c *Cache) fill(p *pack, r *reader, entries []tuple.Tuple) error {
	p.entries = len(entries)
	release, err := memory.Reserve(int64(len(entries) * itemBytes))
	if err != nil {
		return err
	}
	defer release()
	items, lacksRows, err := r.itemsOf(entries)
	if err != nil {
		return err
	}
	if lacksRows {
		p.patience = 1
		if old := c.find(p.name); old != nil {
			p.patience = min(2*old.patience+1, mostPatience)
		}
	}
	if err := c.arrange(r, items); err != nil {
		return err
	}
	var pages []page
	var layer []geometry.Extent
	var size uint32
	for some := range slices.Chunk(items, c.inPage) {
		extent, made := some[0].extent, newPage(some)
		for _, it := range some {
			extent = extent.With(it.extent)
		}
		size += uint32(len(made))
		pages, layer = append(pages, made), append(layer, extent)
		p.pages = append(p.pages, pageRecord{size, crc32.Checksum(made, castagnoli)})
	}
	p.pages, p.layers = slices.Clone(p.pages), layersOver(slices.Clone(layer))
	if c.file != nil && size > 0 && c.pageBytes.Add(int64(size)) > unspilledBytes {
		p.position = c.file.write(slices.Concat(pages...))
	}
	for i, made := range pages {
		if p.position < 0 || c.pages.Wants(p.pageName(i)) {
			c.pages.Keep(p.pageName(i), made)
		}
	}
	return nil
}

// itemsOf leaves the extent of a row that the node lacks open.
func (r *reader) itemsOf(entries []tuple.Tuple) (items []*item, lacksRows bool, _ error) {
	rows, err := r.Rows.Sorted(r.ctx, r.Storage, r.Layout.Primary)
	if err != nil {
		return nil, false, err
	}
	room, rowBytes := make([]item, len(entries)), 0
	var keys [tree.FoundTogether][]byte
	var due tuple.Tuple
	for some := range slices.Chunk(entries, len(keys)) {
		for i, entry := range some {
			keys[i] = r.Index.AppendRowKey(keys[i][:0], entry)
		}
		cached := rows.FindCached(r.ctx, keys[:len(some)])
		for i, entry := range some {
			it := &room[len(items)]
			*it = item{Hit{Entry: entry, Row: layout.Row{Key: cached[i].Key, Value: cached[i].Value}}, geometry.Anywhere, uint32(len(items))}
			items = append(items, it)
			if due, err = r.complete(it, rows, keys[i], due); errors.Is(err, chunk.ErrPostponed) {
				it.Row, it.extent, lacksRows = layout.Row{}, geometry.Anywhere, true
			} else if err != nil {
				return nil, false, err
			}
			size := len(it.Row.Key) + len(it.Row.Value)
			if size > mostRowBytes || rowBytes+size > mostRowBytesInPack {
				it.Row = layout.Row{}
			} else { // a copy, or the pack would hold a leaf for each row until it is built
				it.Row, rowBytes = layout.Row{Key: slices.Clone(it.Row.Key), Value: slices.Clone(it.Row.Value)}, rowBytes+size
			}
		}
		if err := turns.Step(r.ctx); err != nil {
			return nil, false, err
		}
	}
	return items, lacksRows, nil
}

// complete gives an item its row and its extent. It checks the cell, since a later change finds the item by that of the
// row. An entry without a row is passed on to those who search, as the index would.
func (r *reader) complete(it *item, rows tree.Tree, key, reuse tuple.Tuple) (_ tuple.Tuple, err error) {
	if !it.Row.Exists() {
		if it.Row.Key, it.Row.Value, _, err = rows.Find(r.ctx, key); !it.Row.Exists() {
			return reuse, err
		}
	}
	due, err := r.entryOf(it.Row, reuse)
	if err != nil {
		return reuse, err
	} else if r.Index.Order.Compare(due, it.Entry) != 0 {
		return due, errNoCell
	}
	it.extent, err = r.extentOf(it.Row)
	return due, err
}

// arrange puts items that lie close together side by side. It cuts them across their longer side, again and again.
func (c *Cache) arrange(r *reader, items []*item) error {
	type placed struct {
		centre [2]float32
		*item
	}
	var cut func([]placed) error
	cut = func(part []placed) error {
		if len(part) <= c.inPage {
			return nil
		}
		low, high := part[0].centre, part[0].centre
		for _, p := range part {
			for axis, at := range p.centre {
				low[axis], high[axis] = min(low[axis], at), max(high[axis], at)
			}
		}
		axis := 0
		if high[1]-low[1] > high[0]-low[0] {
			axis = 1
		}
		slices.SortFunc(part, func(a, b placed) int { return cmp.Compare(a.centre[axis], b.centre[axis]) })
		half := c.inPage * halfOf((len(part)+c.inPage-1)/c.inPage)
		if err := turns.Step(r.ctx); err != nil {
			return err
		}
		return cmp.Or(cut(part[:half]), cut(part[half:]))
	}
	all := make([]placed, len(items))
	for i, it := range items {
		all[i] = placed{it.extent.Centre(), it}
	}
	err := cut(all)
	for i := range all {
		items[i] = all[i].item
	}
	return err
}

func layersOver(layer []geometry.Extent) [][]geometry.Extent {
	layers := [][]geometry.Extent{layer}
	for len(layer) > 1<<fanoutBits {
		var above []geometry.Extent
		for some := range slices.Chunk(layer, 1<<fanoutBits) {
			extent := some[0]
			for _, other := range some {
				extent = extent.With(other)
			}
			above = append(above, extent)
		}
		layers, layer = append(layers, above), above
	}
	return layers
}
