package commit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/serial"
)

// Log yields the heads and all their ancestors once each, in Dolt's order: the highest first, then the latest.
// It holds only the frontier of the walk.
func Log(ctx context.Context, chunks chunk.Getter, heads ...*Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		var waiting frontier
		for _, head := range heads {
			waiting = waiting.with(head)
		}
		for len(waiting) > 0 {
			c := waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
			if !yield(c, nil) {
				return
			}
			for _, addr := range c.Parents {
				parent, err := Load(ctx, chunks, addr)
				if err = cmp.Or(err, ctx.Err()); err == nil && parent.Height >= c.Height {
					err = fmt.Errorf("%w: commit %s is not higher than its parent", serial.ErrMalformed, c.Addr)
				}
				if err != nil {
					yield(nil, err)
					return
				}
				waiting = waiting.with(parent)
			}
		}
	}
}

// frontier is a sorted set with the next commit last. All children of a commit leave before it, so none comes back.
type frontier []*Commit

func (f frontier) with(c *Commit) frontier {
	i, present := slices.BinarySearchFunc(f, c, func(a, b *Commit) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), a.Author.Time.Compare(b.Author.Time), bytes.Compare(a.Addr[:], b.Addr[:]))
	})
	if present {
		return f
	}
	return slices.Insert(f, i, c)
}
