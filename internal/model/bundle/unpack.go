package bundle

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// unpackedTogether is how many chunks a core decodes, and then hashes while they are in its cache.
const unpackedTogether = 48

// Unpack decodes and hashes the chunks of a bundle. If they are many it uses idle cores, so old must be safe for
// concurrent use. It leaves out the chunks that need one that old lacks, and then returns the rest together with a
// *chunk.MissingError.
func Unpack(ctx context.Context, format chunk.Format, old chunk.Getter, bundle []byte) (Contents, error) {
	if len(bundle) == 0 {
		return Contents{}, nil
	}
	u := &unpacker{format: format, old: old}
	err := u.read(bundle)
	if err == nil {
		err = parallel.EachInBulk((len(u.Chunks)+unpackedTogether-1)/unpackedTogether, func(i int) error {
			return u.decode(ctx, i*unpackedTogether, min((i+1)*unpackedTogether, len(u.Chunks)))
		})
	}
	if err == nil && u.patch != nil {
		err = u.applyPatch(ctx)
	}
	if err != nil {
		return Contents{}, fmt.Errorf("unpack bundle: %w", err)
	}
	if missing := u.missing.Load(); missing != nil {
		u.dropUndecoded()
		return u.Contents, *missing
	}
	return u.Contents, nil
}

type unpacker struct {
	Contents
	format  chunk.Format
	old     chunk.Getter
	patch   []byte
	budget  patch.Budget
	missing atomic.Pointer[error]
}

// read lists the items, and leaves it to decode to fill in their chunks and edits.
func (u *unpacker) read(bundle []byte) error {
	r := codec.NewReader(bundle)
	if got := r.Byte(); got != version {
		return fmt.Errorf("format version %d, and this release reads %d", got, version)
	}
	for r.More() {
		if err := u.readItem(r, len(bundle)); err != nil {
			return err
		}
	}
	u.Chunks = make([]chunk.Chunk, len(u.Packed))
	return r.Close()
}

func (u *unpacker) readItem(r *codec.Reader, bundleSize int) error {
	switch r.Byte() {
	case reference:
		u.Shipments = append(u.Shipments, Reference{ID: r.Uint64(), After: reflog.Position(r.Uvarint())})
		return u.budget.Make(0)
	case patched:
		if u.patch == nil {
			u.patch = r.Bytes()
			return nil
		}
	case signposts, leaves:
		if r.Bytes(); u.patch != nil { // otherwise it is a patch with a wrong bit
			return nil
		}
	case whole:
		packed := r.Bytes()
		u.add(packed, chunk.Edit{}, 0)
		return u.chargeBlock(packed)
	case record:
		if bytes := r.Bytes(); len(bytes) > chunk.ChecksumSize {
			packed := bytes[:len(bytes)-chunk.ChecksumSize]
			u.add(packed, chunk.Edit{}, bundleSize-r.Len()-len(bytes))
			return u.chargeBlock(packed)
		}
	case delta:
		var edit chunk.Edit
		r.Fill(edit.Base[:])
		edit.Delta = r.Bytes()
		u.add(nil, edit, 0)
		return u.chargeBlock(edit.Delta)
	}
	return codec.ErrMalformed
}

func (u *unpacker) add(packed chunk.Packed, edit chunk.Edit, recordAt int) {
	u.Packed, u.Edits = append(u.Packed, packed), append(u.Edits, edit)
	u.RecordAt = append(u.RecordAt, recordAt)
}

func (u *unpacker) chargeBlock(block []byte) error {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return codec.ErrMalformed
	}
	return u.budget.Make(size)
}

// after returns the chunks of a patch, and then those of c.
func (c Contents) after(made patch.Result) Contents {
	c.Packed = slices.Concat(make([]chunk.Packed, len(made.Chunks)), c.Packed)
	c.RecordAt = slices.Concat(make([]int, len(made.Chunks)), c.RecordAt)
	c.Chunks, c.Edits = append(made.Chunks, c.Chunks...), append(made.Edits, c.Edits...)
	return c
}

func (u *unpacker) applyPatch(ctx context.Context) error {
	made, err := patch.Apply(ctx, u.format, u.old, u.patch, &u.budget)
	u.Contents = u.after(made)
	if chunk.IsMissing(err) {
		u.missing.Store(&err)
		return nil
	}
	return err
}

// decode fills in the chunks from first up to end. One whose base is missing gets no Data.
func (u *unpacker) decode(ctx context.Context, first, end int) (err error) {
	for i := first; i < end; i++ {
		if u.Packed[i] != nil {
			u.Chunks[i].Data, err = u.Packed[i].Unpack(nil)
		} else {
			u.Chunks[i].Data, err = u.decodeDelta(ctx, &u.Edits[i])
		}
		if chunk.IsMissing(err) {
			u.missing.Store(new(err))
		} else if err != nil {
			return err
		}
	}
	u.format.HashAll(u.Chunks[first:end])
	return nil
}

func (u *unpacker) decodeDelta(ctx context.Context, edit *chunk.Edit) ([]byte, error) {
	base, err := u.old.Get(ctx, edit.Base)
	if err != nil {
		return nil, err
	}
	if err := u.budget.Read(len(base)); err != nil {
		return nil, err
	}
	data, err := edit.Delta.Unpack(nil, base)
	if err == nil {
		*edit, err = chunk.NewEdit(u.format, chunk.Chunk{Addr: edit.Base, Data: base}, data, edit.Delta)
	}
	return data, err
}

func (u *unpacker) dropUndecoded() {
	kept := 0
	for i := range u.Chunks {
		if u.Packed[i] != nil || u.Chunks[i].Data != nil {
			u.Chunks[kept], u.Packed[kept] = u.Chunks[i], u.Packed[i]
			u.Edits[kept], u.RecordAt[kept] = u.Edits[i], u.RecordAt[i]
			kept++
		}
	}
	u.Chunks, u.Packed = u.Chunks[:kept], u.Packed[:kept]
	u.Edits, u.RecordAt = u.Edits[:kept], u.RecordAt[:kept]
}
