package patch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Result is the chunks of a patch, in the order of its items. Edits[i] is zero if Chunks[i] had no source.
type Result struct {
	Chunks []chunk.Chunk
	Edits  []chunk.Edit
	// Signposts are for Open. Only MakeAndCheck sets them.
	Signposts []byte
	// Leaves are not among the Chunks. There are none unless their scripts were asked for.
	Leaves []Leaf
}

// Apply makes and hashes the chunks of a patch, which may be any bytes. It leaves out those that need a source that old
// lacks, and those above them, and then returns the rest together with a *chunk.MissingError. If the chunks are many it
// uses idle cores, so old must be safe for concurrent use.
func Apply(ctx context.Context, format chunk.Format, old chunk.Getter, patch []byte, budget *Budget) (Result, error) {
	a, err := newApplier(format, old, patch, budget)
	if err != nil {
		return Result{}, err
	}
	return a.makeAll(ctx)
}

// ApplyButLeaves is Apply that returns the scripts of the leaves in a list, in place of their chunks.
func ApplyButLeaves(ctx context.Context, format chunk.Format, old chunk.Getter, patch, leaves []byte) (Result, error) {
	a, err := newApplier(format, old, patch, &Budget{})
	if err != nil {
		return Result{}, err
	}
	a.scripts = make([]Script, len(a.items))
	if err := a.readLeaves(leaves); err != nil {
		return Result{}, err
	}
	return a.makeAll(ctx)
}

func (a *applier) makeAll(ctx context.Context) (Result, error) {
	all := make([]int32, len(a.items))
	for i := range all {
		all[i] = int32(i)
	}
	if err := a.makeItems(ctx, all, together); err != nil {
		return Result{}, err
	}
	return a.result()
}

// applier has a Result that grows. A chunk has its Addr once the items that link to it can be made.
type applier struct {
	plan
	Result
	format  chunk.Format
	old     chunk.Getter
	budget  *Budget
	missing atomic.Pointer[error]
	// scripts is nil unless named leaves are left unmade. It has that of each item whose sources have been found.
	scripts []Script
}

func newApplier(format chunk.Format, old chunk.Getter, patch []byte, budget *Budget) (*applier, error) {
	a := &applier{format: format, old: old, budget: budget}
	if err := a.parse(patch); err != nil {
		return nil, err
	}
	a.measureHeights()
	a.Chunks, a.Edits = make([]chunk.Chunk, len(a.items)), make([]chunk.Edit, len(a.items))
	return a, nil
}

// makeItems makes some items from the bottom up. They link only to each other, and to items whose addresses are known.
// Idle cores share them, in groups of a size.
func (a *applier) makeItems(ctx context.Context, items []int32, size int) error {
	for _, round := range a.byHeight(items) {
		err := inGroupsOf(size, a.format, len(round), func(w *workshop, first, end int) error {
			return a.makeChunks(ctx, w, round[first:end])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// load returns a source, in the workshop's memory unless it is a parent. It returns nil if that or a chunk on the way
// to it is missing.
func (a *applier) load(ctx context.Context, w *workshop, s *source) ([]byte, error) {
	p := s.asParent
	if p == nil {
		return a.read(ctx, w, s)
	}
	p.once.Do(func() {
		var data []byte
		if data, p.err = a.read(ctx, w, s); data != nil && p.err == nil {
			p.err = s.open(a.format, data)
		}
	})
	return p.data, p.err
}

// locate sets the address of a source, unless a chunk on the way to it is missing.
func (a *applier) locate(ctx context.Context, w *workshop, s *source) (found bool, err error) {
	if s.depth > 0 {
		_, err = a.load(ctx, w, &a.sources[s.parent])
	}
	found, notFound := a.find(s)
	return found && err == nil, cmp.Or(err, notFound)
}

func (a *applier) read(ctx context.Context, w *workshop, s *source) (data []byte, err error) {
	if found, err := a.locate(ctx, w, s); !found {
		return nil, err
	}
	if s.asParent != nil {
		data, err = chunk.GetInto(ctx, a.old, s.addr, nil)
	} else {
		data, err = w.read(ctx, a.old, s.addr)
	}
	if chunk.IsMissing(err) {
		a.missing.Store(new(err))
		return nil, nil
	}
	return data, cmp.Or(err, a.budget.Read(len(data)))
}

func (a *applier) makeChunks(ctx context.Context, w *workshop, items []int32) error {
	made, places := make([]chunk.Chunk, 0, len(items)), make([]int32, 0, together)
	for _, i := range items {
		if a.keepsScript(i) {
			if err := a.keepScript(ctx, w, i); err != nil {
				return err
			}
			continue
		}
		data, err := a.makeChunk(ctx, w, i)
		if err != nil {
			return err
		} else if data != nil {
			made, places = append(made, chunk.Chunk{Data: data}), append(places, i)
		}
	}
	a.format.HashAll(made)
	for n, i := range places {
		c := &a.Chunks[i]
		if c.Addr.IsZero() {
			c.Addr = made[n].Addr
		} else if c.Addr != made[n].Addr {
			return fmt.Errorf("the chunk that it calls %s hashes to %s", c.Addr, made[n].Addr)
		}
		c.Data = made[n].Data
	}
	return nil
}

func (a *applier) keepsScript(i int32) bool { return a.scripts != nil && a.items[i].isNamedLeaf }

// keepScript finds the sources of a leaf, and reads only one in which others are found.
func (a *applier) keepScript(ctx context.Context, w *workshop, i int32) error {
	it := &a.items[i]
	sources := a.sources[it.firstSource:it.endSource]
	for n := range sources {
		if s := &sources[n]; s.asParent != nil {
			if data, err := a.load(ctx, w, s); data == nil || err != nil {
				return err
			}
		} else if found, err := a.locate(ctx, w, s); !found {
			return err
		}
	}
	a.scripts[i] = newScript(sources, it.script)
	return a.budget.Make(len(a.scripts[i]))
}

// makeChunk also sets the item's edit. It returns nil if something that the item needs is missing.
func (a *applier) makeChunk(ctx context.Context, w *workshop, i int32) (_ []byte, err error) {
	it := &a.items[i]
	if slices.ContainsFunc(it.links, func(link int32) bool { return a.Chunks[link].Addr.IsZero() }) {
		return nil, nil
	}
	sources := a.sources[it.firstSource:it.endSource]
	w.sources = w.sources[:0]
	for n := range sources {
		data, err := a.load(ctx, w, &sources[n])
		if data == nil || err != nil {
			return nil, err
		}
		w.sources = append(w.sources, data)
	}
	data, ok := w.run(nil, it.script, a.Chunks)
	if !ok {
		return nil, codec.ErrMalformed
	}
	if err := a.budget.Make(len(data)); err != nil || len(sources) == 0 {
		return data, err
	}
	a.Edits[i], err = w.edit(sources[w.chief()].addr, data)
	return data, err
}

// result is for when all items have been tried.
func (a *applier) result() (made Result, _ error) {
	missing := a.missing.Load()
	if missing == nil && a.scripts == nil {
		return a.Result, nil
	}
	made.Chunks, made.Edits = make([]chunk.Chunk, 0, len(a.Chunks)), make([]chunk.Edit, 0, len(a.Chunks))
	made.Leaves = make([]Leaf, 0, len(a.scripts))
	for i, c := range a.Chunks {
		if c.Data != nil {
			made.Chunks, made.Edits = append(made.Chunks, c), append(made.Edits, a.Edits[i])
		} else if a.scripts != nil && a.scripts[i] != nil {
			made.Leaves = append(made.Leaves, Leaf{c.Addr, a.scripts[i]})
		}
	}
	if missing == nil {
		return made, nil
	}
	return made, *missing
}
