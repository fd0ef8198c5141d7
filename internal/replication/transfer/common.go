package transfer

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// After a rewrite of history, the source of a copy may know none of the commits at which this node's refs were. This
// file finds what the two have in common all the same.

// haves lists the store's landmarks, and the 1st, 2nd, 4th and so on of the ancestors of the latest.
func (x *Exchange) haves(ctx context.Context) ([]chunk.Addr, error) {
	const maxLines, maxDepth, maxReads = 4096, 4096, 16 << 10
	view := x.store.View()
	defer view.Release()
	haves, err := view.Landmarks()
	seen, lines := map[chunk.Addr]bool{}, haves[max(0, len(haves)-maxLines):]
	for depth := 1; err == nil && len(lines) > 0 && depth <= maxDepth && len(seen) < maxReads; depth++ {
		var parents []chunk.Addr
		for _, commit := range lines {
			data, _ := view.Get(ctx, commit) // a shorter list costs only bytes
			if all := x.opts.Format.Parents(data); len(all) > 0 && !seen[all[0]] {
				seen[all[0]], parents = true, append(parents, all[0])
			}
		}
		if depth&(depth-1) == 0 {
			haves = append(haves, parents...)
		}
		lines, err = parents, ctx.Err()
	}
	return haves, err
}

var errMostlyHere = errors.New("this node has most of the commit already")

// novelty tells a big commit that mostly brings chunks which the store has, as an amended or merged import does.
type novelty struct {
	x *Exchange
	// surplus is the bytes that were present, less the others.
	surplus atomic.Int64
}

// check fails with errMostlyHere once that is clear. n may be nil.
func (n *novelty) check(chunks []chunk.Chunk) error {
	const enough = 4 << 20
	if n == nil {
		return nil
	}
	view := n.x.store.View()
	defer view.Release()
	var surplus int64
	for _, c := range chunks {
		if present, _ := view.Has(c.Addr); present {
			surplus += int64(len(c.Data))
		} else {
			surplus -= int64(len(c.Data))
		}
	}
	if n.surplus.Add(surplus) > enough {
		return errMostlyHere
	}
	return nil
}
