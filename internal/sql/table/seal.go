package table

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// A tree in doubt is read whole before its first use. Whoever edits or builds one knows the result to be sound, and says
// so in the table's seal, which spares every later reader on every node. A seal depends only on which trees were
// written, and never on what a node happens to have checked.

// fewestSealedRows leaves the tables that cost next to nothing to check with the bytes that Dolt would give them.
const fewestSealedRows = 2048

func (c *Contents) seal() (seal serial.Seal) {
	if c.Count < fewestSealedRows {
		return 0
	}
	for i, m := range c.Maps {
		if m.IsSound(c.Index(i)) && c.Layout.InDoubt(c.Index(i)) {
			seal = seal.With(i)
		}
	}
	return seal
}

// differOnlyInSeal compares two stored tables.
func differOnlyInSeal(a, b *Contents) bool {
	sameTree := func(a, b edits.Map) bool {
		_, same := a.EditsSince(b)
		return same
	}
	return a.storedSeal != b.storedSeal && a.storedSchema == b.storedSchema && a.AutoIncrement == b.AutoIncrement &&
		a.Artifacts == b.Artifacts && slices.EqualFunc(a.Maps, b.Maps, sameTree)
}

// unlessOnlySealed takes a table that has just been stored. It gives the one of the Root's base instead if only the seal
// differs, so that writes which change nothing make no commit.
func (r *Root) unlessOnlySealed(ctx context.Context, name string, stored *Contents) (*Contents, error) {
	if stored.Count < fewestSealedRows {
		return stored, nil
	}
	switch base, err := r.GetFrom(ctx, r.Base, name); {
	case err != nil && !IsBadDefinition(err):
		return nil, err
	case SameContents(base, stored):
		return base, nil
	}
	return stored, nil
}

// heed marks the trees of a table that has just been loaded.
func (c *Contents) heed(seal serial.Seal) {
	c.storedSeal = seal
	for i, m := range c.Maps {
		if seal.Has(i) {
			c.Maps[i] = m.AsSound(c.Index(i))
		}
	}
}
