package commit

import (
	"context"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// CheckLineage fails with serial.ErrMalformed if a commit under the targets of some refs claims a height or an ancestor
// that its parents do not give it. It stops at the commits that are known to be sound.
func CheckLineage(
	ctx context.Context, source tree.Source, targets []chunk.Addr, sound func(chunk.Addr) (bool, error),
) error {
	seen := map[chunk.Addr]bool{}
	for todo := slices.Clone(targets); len(todo) > 0; {
		addr := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		known, err := sound(addr)
		if err != nil {
			return err
		} else if known || seen[addr] {
			continue
		}
		seen[addr] = true
		c, err := Peel(ctx, source.Chunks, addr)
		if err != nil {
			return err
		}
		if c.Addr != addr { // it is a tag
			todo = append(todo, c.Addr)
			continue
		}
		if err := c.checkLineage(ctx, source); err != nil {
			return fmt.Errorf("commit %s: %w", addr, err)
		}
		todo = append(todo, c.Parents...)
	}
	return nil
}

// checkLineage lets a commit list too few ancestors, which gains its maker nothing.
func (c *Commit) checkLineage(ctx context.Context, source tree.Source) error {
	height, parentKeys := uint64(1), map[string]bool{}
	inherited := []tree.Tree{source.Empty(tree.Closure())}
	for i, addr := range c.Parents {
		parent, err := Load(ctx, source.Chunks, addr)
		if err != nil {
			return err
		}
		ancestors, err := source.Load(ctx, tree.Closure(), parent.Closure)
		if err != nil {
			return err
		}
		inherited = append(inherited[:i], ancestors)
		height = max(height, parent.Height+1)
		parentKeys[string(parent.key())] = true
	}
	if c.Height != height {
		return fmt.Errorf("%w: its height is %d, and its parents give %d", serial.ErrMalformed, c.Height, height)
	}
	claimed, err := source.Load(ctx, tree.Closure(), c.Closure)
	if err != nil {
		return err
	}
	for difference, err := range tree.Diff(ctx, inherited[0], claimed) {
		if err != nil {
			return err
		}
		key := difference.To.Key
		given := key == nil || parentKeys[string(key)]
		for _, other := range inherited[1:] {
			if !given && err == nil {
				_, given, err = other.Get(ctx, key)
			}
		}
		if err != nil {
			return err
		} else if !given {
			return fmt.Errorf("%w: it lists an ancestor that none of its parents has", serial.ErrMalformed)
		}
	}
	return ctx.Err()
}
