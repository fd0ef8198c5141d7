package transfer

import (
	"errors"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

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
