package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Outline stands in for a Spool at the origin of a copy. The records of the stream are in the store's packs already, so
// it keeps only their places, and holds those packs. It is safe for concurrent use.
type Outline struct {
	spool *Spool

	mu sync.RWMutex
	// packs is nil once the outline is closed.
	packs map[uint64]*files.File
	// ends has, for each call of Append, how long the stream and the spool were after it.
	ends []outlineEnd
}

type outlineEnd struct{ stream, spool int64 }

// NewOutline returns an empty outline for the excerpts of this view. It must be closed before the store.
func (v *View) NewOutline() *Outline {
	o := &Outline{spool: v.store.NewSpool(), packs: map[uint64]*files.File{}, ends: []outlineEnd{{}}}
	if !v.released.Load() {
		for _, p := range v.state.saved.Packs {
			p.File.Hold()
			o.packs[uint64(p.File.ID)] = p.File
		}
	}
	return o
}

// Append adds bytes to the stream. If e is not nil, they end with the batch that its Read gave. Calls must not overlap.
func (o *Outline) Append(data []byte, e *Excerpt) error {
	e = cmp.Or(e, &Excerpt{})
	outline := append(appendLiteral(nil, data[:len(data)-e.size]), e.outline...)
	if err := o.spool.Append(outline, false); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	last := o.ends[len(o.ends)-1]
	o.ends = append(o.ends, outlineEnd{last.stream + int64(len(data)), last.spool + int64(len(outline))})
	return nil
}

// Read fills p with the first bytes of those that one call of Append added at an offset.
func (o *Outline) Read(p []byte, at int64) error {
	o.mu.RLock()
	defer o.mu.RUnlock()
	i, found := slices.BinarySearchFunc(o.ends[:len(o.ends)-1], at, func(end outlineEnd, at int64) int {
		return cmp.Compare(end.stream, at)
	})
	if !found || o.packs == nil {
		return ErrClosed
	}
	outline := make([]byte, o.ends[i+1].spool-o.ends[i].spool)
	if err := o.spool.Read(outline, o.ends[i].spool); err != nil {
		return err
	}
	for r := codec.NewReader(outline); len(p) > 0; {
		length, id := r.Uvarint(), r.Uvarint()
		piece := p[:min(uint64(len(p)), length)]
		switch file := o.packs[id]; {
		case id != 0 && file == nil || length == 0 && !r.More():
			return codec.ErrMalformed
		case id == 0:
			r.Fill(piece)
		default:
			if err := file.Fill(piece, int64(r.Uvarint())); err != nil {
				return err
			}
		}
		p = p[len(piece):]
	}
	return nil
}

// Close lets go of the packs. It may be called more than once.
func (o *Outline) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, file := range o.packs {
		file.Release()
	}
	o.packs = nil
	o.spool.Close()
}
