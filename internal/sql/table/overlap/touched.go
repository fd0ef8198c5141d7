package overlap

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Touched has the keys at which a change may have edited rows and unique indexes. It can rule out a clash, but not prove
// one. It is plain data, and immutable.
type Touched []TouchedKeys

// TouchedKeys are those of one index.
type TouchedKeys struct {
	Table, Index string
	// Keys are in order. They are sort keys, cut as the edges of a KeyRange are, unless the index GoesByDigest. Nil stands for all.
	Keys [][]byte
}

// maxTouchedKeys bounds those of one index.
const maxTouchedKeys = 4096

// Bytes is about the memory that it takes.
func (t Touched) Bytes() (size int) {
	const indexBytes, keyBytes = 96, 32
	for _, index := range t {
		size += indexBytes
		for _, key := range index.Keys {
			size += keyBytes + len(key)
		}
	}
	return size
}

// MayMeet reports whether both changes may have edited one key.
func (t Touched) MayMeet(other Touched) bool {
	for _, a := range t {
		for _, b := range other {
			if a.Table == b.Table && a.Index == b.Index && (a.Keys == nil || b.Keys == nil || shareKey(a.Keys, b.Keys)) {
				return true
			}
		}
	}
	return false
}

func shareKey(a, b [][]byte) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	for _, key := range a {
		// In lists of like length the next key is near, so the search begins with short strides.
		end := 1
		for end < len(b) && bytes.Compare(b[end-1], key) < 0 {
			end *= 2
		}
		at, found := slices.BinarySearchFunc(b[:min(end, len(b))], key, bytes.Compare)
		if found {
			return true
		}
		b = b[at:]
	}
	return false
}

// MayLieIn reports whether a changed row may be in a footprint. Its key does not say where it is in other indexes.
func (t Touched) MayLieIn(f table.Footprint) bool {
	for _, rows := range t {
		indexes, protected := f[rows.Table]
		if !protected || rows.Index != layout.PrimaryName {
			continue
		}
		ranges, byKey := indexes[layout.PrimaryName]
		if rows.Keys == nil || !byKey || len(indexes) > 1 || slices.ContainsFunc(rows.Keys, ranges.Contain) {
			return true
		}
	}
	return false
}

// keyGatherer makes the TouchedKeys of an index.
type keyGatherer struct {
	index   *layout.Index
	storage *edits.Storage
	keys    [][]byte
	all     bool
	// arena has the bytes of the latest keys.
	arena []byte
}

// add takes the first fields of a key. It reports false once the keys stand for all.
func (g *keyGatherer) add(key tuple.Tuple, fields int) bool {
	if g.all = g.all || g.index.HasLargeField || len(g.keys) >= maxTouchedKeys; g.all {
		return false
	}
	// A search for a text is noted by its plain spelling.
	for i, spelling := range [...]tuple.Tuple{key, edits.Plain(g.index, fields, key)} {
		if i == 0 || !bytes.Equal(spelling, key) {
			start := len(g.arena)
			g.arena = g.index.Order[:fields].AppendSortKey(g.arena, spelling)
			g.arena = g.arena[:min(len(g.arena), start+table.MaxEdgeBytes)]
			g.keys = append(g.keys, g.arena[start:])
		}
	}
	return true
}

// addIdentity takes as much of a key as two entries of a unique index may not share.
func (g *keyGatherer) addIdentity(ctx context.Context, key tuple.Tuple) bool {
	switch {
	case g.index.Primary:
		return g.add(key, len(g.index.Fields))
	case g.index.HasNull(key):
		return true
	case !table.GoesByDigest(g.index):
		return g.add(key, len(g.index.Declared))
	}
	digest, err := edits.DigestOf(ctx, g.storage, g.index, key)
	g.keys, g.all = append(g.keys, digest[:]), err != nil || len(g.keys) >= maxTouchedKeys
	return !g.all
}

func (g *keyGatherer) appendTo(list []TouchedKeys, table string) []TouchedKeys {
	if g.all {
		g.keys = nil
	} else if len(g.keys) == 0 {
		return list
	}
	slices.SortFunc(g.keys, bytes.Compare)
	return append(list, TouchedKeys{table, g.index.Name, g.keys})
}

// TouchedIn takes tables with pending edits, and their bases. It reads no tree, unless an index HidesEqualPrefixes.
func TouchedIn(ctx context.Context, storage *edits.Storage, bases, tables map[string]*table.Contents) (touched Touched, _ error) {
	for name, edited := range tables {
		for i, m := range edited.Maps {
			g := keyGatherer{index: edited.Index(i), storage: storage}
			var err error
			if table.IdentifiesRows(g.index) && m.Pending() > 0 {
				err = m.EditedKeys(ctx, func(key tuple.Tuple) bool { return g.addIdentity(ctx, key) })
			}
			if err == nil && table.HidesEqualPrefixes(g.index) {
				err = newPrefixes(ctx, name, edited.Layout, g.index, storage).gatherEdited(&g, bases[name], edited)
			}
			if err != nil {
				return nil, err
			}
			touched = g.appendTo(touched, name)
		}
	}
	return touched, nil
}

// TouchedBy compares the root values of a step. Its result is not nil.
func TouchedBy(ctx context.Context, store table.Store, step table.Step) (Touched, error) {
	return listKeys(ctx, store, step, func(list []TouchedKeys, name string, c tableChange) (_ []TouchedKeys, err error) {
		for i := 0; i < len(c.to.Maps) && err == nil; i++ {
			if g := (keyGatherer{index: c.to.Index(i), storage: &c.root.Storage}); table.IdentifiesRows(g.index) {
				err = c.differences(ctx, i, func(d tree.Difference) bool { return g.addIdentity(ctx, d.Key()) })
				if table.GoesByDigest(g.index) && chunk.IsMissing(err) { // Dolt may have left out the blobs of secondary keys
					g.all, err = true, nil
				}
				if err == nil && table.HidesEqualPrefixes(g.index) {
					err = newPrefixes(ctx, name, c.to.Layout, g.index, g.storage).gatherChanged(&g, c)
				}
				list = g.appendTo(list, name)
			}
		}
		return list, err
	})
}

// Whereabouts says where in each index the rows of a change were and are. Like Touched, it can only rule out a clash.
type Whereabouts []TouchedKeys

// WhereaboutsOf compares the root values of a step. Its result is not nil.
func WhereaboutsOf(ctx *sql.Context, store table.Store, step table.Step) (Whereabouts, error) {
	return listKeys(ctx, store, step, func(list []TouchedKeys, name string, c tableChange) ([]TouchedKeys, error) {
		coder, gatherers := coding.NewCoder(c.to.Layout, name, &c.root.Storage), make([]keyGatherer, len(c.to.Maps))
		for i := range gatherers {
			gatherers[i] = keyGatherer{index: c.to.Index(i), all: !table.SpansSortKeys(c.to.Index(i)) || table.GoesByDigest(c.to.Index(i))}
		}
		err := c.differences(ctx, 0, func(d tree.Difference) bool {
			for _, entry := range []tree.Entry{d.From, d.To} {
				for i := 1; i < len(gatherers) && entry.Key != nil; i++ {
					if g := &gatherers[i]; !g.all {
						key, err := coder.IndexKey(ctx, g.index, layout.Row{Key: entry.Key, Value: entry.Value}, nil)
						g.all = err != nil || !g.add(key, len(g.index.Fields))
					}
				}
			}
			return gatherers[0].addIdentity(ctx, d.Key())
		})
		for _, g := range gatherers {
			list = g.appendTo(list, name)
		}
		return list, err
	})
}

// MayLieIn reports whether a changed row may be in a footprint.
func (w Whereabouts) MayLieIn(f table.Footprint) bool {
	return slices.ContainsFunc(w, func(index TouchedKeys) bool {
		ranges, searched := f[index.Table][index.Index]
		if index.Keys == nil {
			return searched || index.Index == layout.PrimaryName && f[index.Table] != nil
		}
		return searched && slices.ContainsFunc(index.Keys, ranges.Contain)
	})
}

// listKeys has add list the keys of each changed table. One whose schema has changed is listed as a whole.
func listKeys(
	ctx context.Context, store table.Store, step table.Step, add func([]TouchedKeys, string, tableChange) ([]TouchedKeys, error),
) ([]TouchedKeys, error) {
	before, after, err := table.OpenBoth(ctx, store, step.From, step.To)
	if err != nil {
		return nil, err
	}
	list := []TouchedKeys{}
	for difference, err := range tree.Diff(ctx, before.TablesOf(before.Base), after.TablesOf(after.Base)) {
		if err != nil {
			return nil, err
		}
		name := string(difference.Key())
		change, err := changeOf(ctx, name, before, after)
		if table.IsBadDefinition(err) || err == nil && !change.keepsLayout() {
			list, err = append(list, TouchedKeys{Table: name, Index: layout.PrimaryName}), nil
		} else if err == nil {
			list, err = add(list, name, change)
		}
		if err != nil {
			return nil, err
		}
	}
	return list, nil
}

// differences goes on while yield reports true.
func (c tableChange) differences(ctx context.Context, position int, yield func(tree.Difference) bool) error {
	differ, err := c.differ(ctx, position)
	if err != nil {
		return err
	}
	for {
		difference, found, err := differ.Next(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil || !found || !yield(difference) {
			return err
		}
	}
}
