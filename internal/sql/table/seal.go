package table

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// A tree in doubt is read whole before its first use. Whoever edits or builds one knows the result to be sound, and says
// so in the table's seal, which spares every later reader on every node. A seal depends only on which trees were
// written, and never on what a node happens to have checked.

// fewestSealedRows leaves the tables that cost next to nothing to check with the bytes that Dolt would give them.
const fewestSealedRows = 2048

func (c *contents) seal() (seal serial.Seal) {
	if c.count < fewestSealedRows {
		return 0
	}
	for i, m := range c.maps {
		if m.IsSound(c.index(i)) && c.layout.InDoubt(c.index(i)) {
			seal = seal.With(i)
		}
	}
	return seal
}

// differOnlyInSeal compares two stored tables.
func differOnlyInSeal(a, b *contents) bool {
	sameTree := func(a, b edits.Map) bool {
		_, same := a.EditsSince(b)
		return same
	}
	return a.storedSeal != b.storedSeal && a.storedSchema == b.storedSchema && a.autoIncrement == b.autoIncrement &&
		a.artifacts == b.artifacts && slices.EqualFunc(a.maps, b.maps, sameTree)
}

// AnyDiffers reports whether a chosen table differs between two root values in more than its seal.
func AnyDiffers(ctx context.Context, store Store, from, to chunk.Addr, isChosen func(name string) bool) (bool, error) {
	for name, err := range ChangedTables(ctx, store, from, to) {
		if err != nil {
			return false, err
		} else if !isChosen(name) {
			continue
		}
		switch d, err := DiffTable(ctx, store, from, to, name, name); {
		case err != nil && !isBadDefinition(err):
			return false, err
		case err != nil || !sameContents(d.From.contents, d.To.contents):
			return true, nil
		}
	}
	return false, nil
}

// SameRoots reports whether two root values differ in nothing but seals.
func SameRoots(ctx context.Context, store Store, a, b chunk.Addr) (bool, error) {
	if a == b {
		return true, nil
	}
	first, second, err := openBoth(ctx, store, a, b)
	if err != nil || first.foreignKeys != second.foreignKeys || first.collation != second.collation {
		return false, err
	}
	differs, err := AnyDiffers(ctx, store, a, b, func(string) bool { return true })
	return !differs && err == nil, err
}

// unlessOnlySealed takes a table that has just been stored. It gives the one of the Root's base instead if only the seal
// differs, so that writes which change nothing make no commit.
func (r *Root) unlessOnlySealed(ctx context.Context, name string, stored *contents) (*contents, error) {
	if stored.count < fewestSealedRows {
		return stored, nil
	}
	switch base, err := r.getFrom(ctx, r.base, name); {
	case err != nil && !isBadDefinition(err):
		return nil, err
	case sameContents(base, stored):
		return base, nil
	}
	return stored, nil
}

// heed marks the trees of a table that has just been loaded.
func (c *contents) heed(seal serial.Seal) {
	c.storedSeal = seal
	for i, m := range c.maps {
		if seal.Has(i) {
			c.maps[i] = m.AsSound(c.index(i))
		}
	}
}
