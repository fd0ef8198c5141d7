package store

import (
	"context"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// batchCheck unpacks and hashes the records of one batch, and adds them to a section. A batch has no addresses: each
// chunk is known by its hash alone.
type batchCheck struct {
	section, before *section
	batch           []byte
	places          []pack.Location
	// The batch lies in file, from offset on.
	file   *files.File
	offset uint32
	// earlier is closed once the whole chunks of the earlier batches are in the section, and wholesIn once these are
	// too.
	earlier  <-chan struct{}
	wholesIn chan struct{}

	*checkMemory
	// free is the part of unpacked that group does not use.
	free   []byte
	wholes []index.Entry
	deltas []takenDelta
}

// checkMemory is what one check leaves to the next.
type checkMemory struct {
	// group has the chunks that are hashed together, and groupAt what else is known of each.
	unpacked [256 << 10]byte
	group    []chunk.Chunk
	groupAt  []index.Entry
	children []chunk.Addr
	// bases keeps the latest ones, since the versions of a chunk share a base.
	bases  [64]checkBase
	stored readBuffer
}

type checkBase struct {
	chunk.Chunk
	children []chunk.Addr
}

var checkMemories = sync.Pool{New: func() any { return new(checkMemory) }}

func (c *batchCheck) run(ctx context.Context) error {
	c.checkMemory = checkMemories.Get().(*checkMemory)
	defer checkMemories.Put(c.checkMemory)
	c.free, c.group, c.groupAt = c.unpacked[:], c.group[:0], c.groupAt[:0]
	for i := range c.bases {
		c.bases[i].Addr = chunk.Addr{}
	}
	err := c.take(ctx, false)
	<-c.earlier
	close(c.wholesIn)
	if err == nil {
		err = c.take(ctx, true)
	}
	if err == nil {
		err = c.file.WriteBack(int64(c.offset) + int64(len(c.batch)))
	}
	return err
}

// take checks either the deltas or the whole chunks. It skips a delta whose base this store lacks.
func (c *batchCheck) take(ctx context.Context, deltas bool) error {
	view := c.section.store.View()
	defer view.Release()
	c.wholes, c.children = c.wholes[:0], c.children[:0]
	for _, at := range c.places {
		if at.IsDelta != deltas {
			continue
		}
		if err := c.unpack(ctx, view, at); err != nil && !chunk.IsMissing(err) {
			return err
		}
		if len(c.free) < len(readBuffer{}) {
			if err := c.hashGroup(); err != nil {
				return err
			}
		}
	}
	if err := c.hashGroup(); err != nil {
		return err
	}
	c.section.add(c.wholes, c.deltas, c.children)
	return nil
}

// unpack adds a chunk to the group, and its children to those that must be found. A base vouches for its own.
func (c *batchCheck) unpack(ctx context.Context, view *View, at pack.Location) (err error) {
	record, known := pack.Split(at, c.batch[at.Offset:][:at.Length]), len(c.children)
	var data []byte
	var vouched []chunk.Addr
	if at.IsDelta {
		var base *checkBase
		if base, err = c.base(ctx, view, record.Base); err != nil {
			return err
		}
		vouched = base.children
		data, err = chunk.Delta(record.Block).Unpack(c.free, base.Data)
	} else {
		data, err = chunk.Packed(record.Block).Unpack(c.free)
	}
	if err == nil {
		c.children, err = view.store.opts.Format.Children(c.children, data)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadBatch, err)
	}
	isLeaf := len(c.children) == known
	if !isLeaf {
		unvouched := c.section.repeats().DropRepeats(chunk.DropShared(c.children[known:], vouched))
		c.children = append(c.children[:known], unvouched...)
	}
	c.free = c.free[min(len(data), len(c.free)):]
	c.group = append(c.group, chunk.Chunk{Data: data})
	c.groupAt = append(c.groupAt, index.Entry{Location: at, Leaf: isLeaf})
	return nil
}

func (c *batchCheck) hashGroup() error {
	c.section.store.opts.Format.HashAll(c.group)
	for i, entry := range c.groupAt {
		entry.Addr = c.group[i].Addr
		stored := c.batch[entry.Offset:][:entry.Length]
		if !pack.IsSound(entry.Addr, entry.Location, stored) {
			return fmt.Errorf("%w: chunk %s fails its checksum", ErrBadBatch, entry.Addr)
		}
		entry.Pack, entry.Offset = c.file.ID, c.offset+entry.Offset
		if entry.IsDelta {
			c.deltas = append(c.deltas, takenDelta{entry, chunk.Addr(stored)})
		} else {
			c.wholes = append(c.wholes, entry)
		}
	}
	clear(c.group)
	c.free, c.group, c.groupAt = c.unpacked[:], c.group[:0], c.groupAt[:0]
	return nil
}

// base returns the base of a delta, which is valid until the next call.
func (c *batchCheck) base(ctx context.Context, view *View, addr chunk.Addr) (_ *checkBase, err error) {
	slot := &c.bases[int(addr[0])%len(c.bases)]
	if addr.IsZero() {
		return nil, chunk.Missing(addr)
	} else if slot.Addr == addr {
		return slot, nil
	}
	slot.Addr = chunk.Addr{}
	if slot.Data, err = c.readBase(ctx, view, addr, slot.Data[:cap(slot.Data)]); err != nil {
		return nil, err
	}
	if slot.children, err = view.store.opts.Format.Children(slot.children[:0], slot.Data); err == nil {
		slot.Addr = addr
	}
	return slot, err
}

// readBase returns a base in buf if it fits there, and else in new memory.
func (c *batchCheck) readBase(ctx context.Context, view *View, addr chunk.Addr, buf []byte) ([]byte, error) {
	for _, sec := range [...]*section{c.section, c.before} {
		if file, at := sec.whole(addr); file != nil {
			record, err := pack.Read(file, addr, at, c.stored[:])
			if err != nil {
				return nil, err
			}
			return chunk.Packed(record.Block).Unpack(buf)
		}
	}
	entry, isStored, _ := view.state.locate(addr, index.Quick)
	if isStored && !entry.IsDelta {
		if record, err := view.readEntry(entry, c.stored[:]); err == nil {
			return chunk.Packed(record.Block).Unpack(buf)
		}
	}
	// A base must be whole. So one that is a delta here, or damaged, or not yet in a pack, is stored once more.
	data, err := view.Get(ctx, addr)
	if err != nil {
		return nil, chunk.Missing(addr)
	}
	return append(buf[:0], data...), c.section.addAside(chunk.Chunk{Addr: addr, Data: data})
}
