package boxes

import (
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// change removes an entry if it is there, and unless it is gone puts it back with a new row.
type change struct {
	entry  tuple.Tuple
	square tuple.Square
	extent geometry.Extent
	isGone bool
}

func bytesOf(changes []change) int {
	const changeBytes = 80
	size := changeBytes * len(changes)
	for i := range changes {
		size += cap(changes[i].entry)
	}
	return size
}

// region says what a square has in one version of a table. It is immutable, as is all under it.
type region struct {
	// edition names the pack that is true of the square. So is that of base, after the patch.
	edition, base edition
	patch         []change
	// quarters is nil unless the square is split and something in it has changed. Edition, base and patch then are
	// only about its own cell.
	quarters *[4]region
	// bytes is the memory under the region.
	bytes int
}

const quartersBytes = 4 * 56

func (c *Cache) newRegion() region { return region{edition: edition(c.counter.Add(1))} }

// packOf returns a pack with the changes that make it true of a region, or nil.
func (c *Cache) packOf(r *region, square tuple.Square) (*pack, []change) {
	if p := c.find(packName{r.edition, square}); p != nil || r.patch == nil {
		return p, nil
	}
	return c.find(packName{r.base, square}), r.patch
}

// edited returns the region after changes that all lie in its square.
func (c *Cache) edited(r region, square tuple.Square, changes []change) region {
	if len(changes) == 0 {
		return r
	}
	p, patch := c.packOf(&r, square)
	quarters := r.quarters
	if patch == nil { // the base is not needed, and may not be split as the square now is
		r.patch = nil
	}
	if quarters == nil && p != nil && p.isSplit {
		same := region{edition: p.name.edition}
		quarters = &[4]region{same, same, same, same}
	}
	own := changes
	if quarters != nil {
		var inner [4][]change
		own, quarters = nil, new(*quarters)
		for _, change := range changes {
			if change.square.Level == square.Level {
				own = append(own, change)
			} else {
				i := square.QuarterOf(change.square)
				inner[i] = append(inner[i], change)
			}
		}
		for i := range quarters {
			quarters[i] = c.edited(quarters[i], square.Quarter(i), inner[i])
		}
	}
	if len(own) > 0 {
		if r = c.newRegion(); p != nil && len(patch)+len(own) <= c.mostInPatch {
			r.base, r.patch = p.name.edition, slices.Concat(patch, own)
		}
	}
	return r.over(quarters)
}

// withoutPatches takes less memory, and has to build the packs that those were for.
func (r region) withoutPatches() region {
	if r.patch = nil; r.quarters == nil {
		return r.over(nil)
	}
	quarters := *r.quarters
	for i := range quarters {
		quarters[i] = quarters[i].withoutPatches()
	}
	return r.over(&quarters)
}

func (r region) over(quarters *[4]region) region {
	if r.quarters, r.bytes = quarters, bytesOf(r.patch); quarters != nil {
		r.bytes += quartersBytes + quarters[0].bytes + quarters[1].bytes + quarters[2].bytes + quarters[3].bytes
	}
	return r
}
