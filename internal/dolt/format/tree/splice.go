package tree

import (
	"context"
	"math"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// PartsFor returns how many parts to cut some edits into.
func PartsFor(edits int) int {
	const editsPerNode = 4
	return partsForNodes(edits / editsPerNode)
}

// partsForNodes returns how many parts make it quickest to write some nodes. The parts share those, and then one core joins
// them. Each part also writes a path of nodes that are thrown away, so it must have enough others to be worth that.
func partsForNodes(nodes int) int {
	const nodesPerSeam, nodesWorthAPart = 2, 16
	if parts := min(int(math.Sqrt(float64(nodes/nodesPerSeam))), nodes/parallel.Grain(nodesWorthAPart)); parts > 1 {
		return min(parts, parallel.ReadyWays())
	}
	return 1
}

// Splice makes one tree of several that have the same layout: the entries of parts[0] that lie before seams[0], those
// of parts[1] from there to seams[1], and so on. It writes only the nodes around the seams, which must rise.
//
// So edits can be applied on several cores: each takes those between two seams, and applies them to the same old tree.
func Splice(ctx context.Context, out chunk.ReadWriter, parts []Tree, seams [][]byte) (Tree, error) {
	e := parts[0].Edit(out)
	for i, seam := range seams {
		reached := e.old.Layout.atLeast(ctx, seam)
		if err := e.copyUntil(ctx, reached); err != nil {
			return Tree{}, err
		}
		cursor, err := parts[i+1].Seek(ctx, reached)
		if err != nil {
			return Tree{}, err
		}
		e.old, e.rest, e.trail, e.edited = parts[i+1], remainderAt(cursor), e.trail[:0], true
	}
	return e.Finish(ctx)
}

// remainderAt is what an Editor has left of a tree when it has come to the cursor's entry.
func remainderAt(c *Cursor) []remainder {
	rest, rightmost := make([]remainder, len(c.path)), true
	for i, f := range c.path {
		rest[i] = remainder{frame: f, rightmost: rightmost}
		if f.node.level > 0 {
			rest[i].index++
			rightmost = rightmost && f.index == f.node.count-1
		}
	}
	return rest
}
