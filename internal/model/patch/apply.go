package patch

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Result is the chunks of a patch, in the order of its items. Edits[i] is zero if Chunks[i] had no source.
type Result struct {
	Chunks []chunk.Chunk
	Edits  []chunk.Edit
}

// Apply makes and hashes the chunks of a patch, which may be any bytes. It leaves out those that need a source that old
// lacks, and those above them, and then returns the rest together with a *chunk.MissingError. If the chunks are many it
// uses idle cores, so old must be safe for concurrent use.
func Apply(ctx context.Context, format chunk.Format, old chunk.Getter, patch []byte, budget *Budget) (Result, error) {
	a := &applier{format: format, old: old, budget: budget}
	if err := a.parse(patch); err != nil {
		return Result{}, err
	}
	a.Chunks, a.Edits = make([]chunk.Chunk, len(a.items)), make([]chunk.Edit, len(a.items))
	// Old chunks are found from the top down, and new ones made from the bottom up.
	if err := a.inRounds(ctx, a.parentsByDepth(), a.openParents); err != nil {
		return Result{}, err
	}
	if err := a.inRounds(ctx, a.itemsByHeight(), a.makeChunks); err != nil {
		return Result{}, err
	}
	if missing := a.missing.Load(); missing != nil {
		return a.made(), *missing
	}
	return a.Result, nil
}

type applier struct {
	plan
	Result
	format  chunk.Format
	old     chunk.Getter
	budget  *Budget
	missing atomic.Pointer[error]
}

func (a *applier) inRounds(
	ctx context.Context, rounds [][]int32, do func(context.Context, *workshop, []int32) error,
) (err error) {
	for i := 0; i < len(rounds) && err == nil; i++ {
		err = inGroups(a.format, len(rounds[i]), func(w *workshop, first, end int) error {
			return do(ctx, w, rounds[i][first:end])
		})
	}
	return err
}

// load finds the address of a source, and reads it. It returns nil if that or a chunk on the way to it is missing.
func (a *applier) load(s *source, read func(chunk.Addr) ([]byte, error)) ([]byte, error) {
	if found, err := a.find(s); !found {
		return nil, err
	}
	data, err := read(s.addr)
	if chunk.IsMissing(err) {
		a.missing.Store(new(err))
		return nil, nil
	}
	return data, cmp.Or(err, a.budget.Read(len(data)))
}

func (a *applier) openParents(ctx context.Context, _ *workshop, parents []int32) error {
	for _, number := range parents {
		s := &a.sources[number]
		data, err := a.load(s, func(addr chunk.Addr) ([]byte, error) { return a.old.Get(ctx, addr) })
		if err == nil && data != nil {
			err = s.open(a.format, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) makeChunks(ctx context.Context, w *workshop, items []int32) error {
	made, places := make([]chunk.Chunk, 0, len(items)), make([]int32, 0, together)
	for _, i := range items {
		data, err := a.makeChunk(ctx, w, i)
		if err != nil {
			return err
		} else if data != nil {
			made, places = append(made, chunk.Chunk{Data: data}), append(places, i)
		}
	}
	a.format.HashAll(made)
	for n, i := range places {
		a.Chunks[i] = made[n]
	}
	return nil
}

// makeChunk also sets the item's edit. It returns nil if something that the item needs is missing.
func (a *applier) makeChunk(ctx context.Context, w *workshop, i int32) (_ []byte, err error) {
	it := &a.items[i]
	if slices.ContainsFunc(it.links, func(link int32) bool { return a.Chunks[link].Data == nil }) {
		return nil, nil
	}
	sources := a.sources[it.firstSource:it.endSource]
	w.sources = w.sources[:0]
	for n := range sources {
		var data []byte
		if s := &sources[n]; s.opened != nil {
			data = s.opened.data
		} else if !s.isParent {
			data, err = a.load(s, func(addr chunk.Addr) ([]byte, error) { return w.read(ctx, a.old, addr) })
		}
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
	a.Edits[i], err = w.edit(sources[w.chief()].addr, data, it.script)
	return data, err
}

// edit describes the chunk that a script has just made as an edit of its chief source. It has no delta if half of the
// chunk is new, since no store would keep that.
func (w *workshop) edit(chief chunk.Addr, data []byte, s script) (chunk.Edit, error) {
	base := chunk.Chunk{Addr: chief, Data: w.sources[w.chief()]}
	var delta chunk.Delta
	if 2*len(s.bytes) < len(data) {
		delta = chunk.Diff(base.Data, data)
	}
	return chunk.NewEdit(w.format, base, data, delta)
}

func (a *applier) made() (made Result) {
	for i, c := range a.Chunks {
		if c.Data != nil {
			made.Chunks, made.Edits = append(made.Chunks, c), append(made.Edits, a.Edits[i])
		}
	}
	return made
}
