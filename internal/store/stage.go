package store

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// Stage gathers chunks that are not yet present in the store. They may come in any order, and need not be complete. The
// stage keeps them in memory while they are few, and then in packs of its own. It is safe for concurrent use.
//
// No reader of the store and no pass sees a staged chunk. Only Admit makes chunks present, and only after it has
// checked that everything under them is there.
type Stage struct {
	store *Store
	// spilled says, without the lock, that spill has been set. emptied is set before small loses its chunks.
	spilled, emptied atomic.Bool
	// resumable marks the one stage that may have begun with the files of partial copies.
	resumable bool
	// isImpatient is set by NewClientStage.
	isImpatient bool
	// inherited counts the chunks that an earlier stage saved for this one.
	inherited uint64
	admitted  atomic.Bool

	// small has the chunks while they are in memory, where they weigh so many bytes. borrowed is the stage's part of
	// Store.lent. They grow only under mu, and need it alone to shrink.
	small            heldChunks
	weight, borrowed atomic.Int64
	size             atomic.Int64

	// mu guards the fields below. Puts share it. It may be held during I/O, but never with Store.mu.
	mu     sync.RWMutex
	spill  *spill
	closed bool
}

// NewStage starts a set of chunks that do not count as present. A small one never touches the disk.
func (s *Store) NewStage() *Stage { return &Stage{store: s} }

// NewClientStage is NewStage for a client's write. Its puts fail with disk.ErrHung rather than wait for ever.
func (s *Store) NewClientStage() *Stage { return &Stage{store: s, isImpatient: true} }

// Size is the uncompressed bytes put so far. A big stage may count a repeat twice.
func (st *Stage) Size() int64 { return st.size.Load() }

// Put implements chunk.Putter.
func (st *Stage) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	c := chunk.Chunk{Addr: st.store.opts.Format.Hash(data), Data: data}
	return c.Addr, st.put(ctx, c, nil, true)
}

// PutChunk is Put for a chunk that the caller has verified.
func (st *Stage) PutChunk(ctx context.Context, c chunk.Chunk) error { return st.put(ctx, c, nil, true) }

// PutPacked is PutChunk for a chunk that the caller has in both forms; packed may be nil. It keeps neither slice.
func (st *Stage) PutPacked(ctx context.Context, c chunk.Chunk, packed chunk.Packed) error {
	return st.put(ctx, c, packed, false)
}

func (st *Stage) put(ctx context.Context, c chunk.Chunk, packed chunk.Packed, owned bool) error {
	if !st.spilled.Load() {
		if done, err := st.putSmall(ctx, c, owned); done || err != nil {
			return err
		}
	}
	st.mu.RLock()
	defer st.mu.RUnlock()
	if st.closed {
		return ErrClosed
	}
	added, err := st.spill.add(ctx, c, packed)
	if added {
		st.size.Add(int64(len(c.Data)))
	}
	return err
}

// putSmall keeps c in memory if there is room. Otherwise it moves the stage to disk, and leaves c to the caller.
func (st *Stage) putSmall(ctx context.Context, c chunk.Chunk, owned bool) (done bool, err error) {
	if st.hold(c, owned) {
		return true, nil
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed || st.spill != nil {
		return false, nil
	}
	return false, st.moveToDisk(ctx)
}

// hold reports whether c is in memory now. Chunks that are not owned come in bulk, so they borrow none.
func (st *Stage) hold(c chunk.Chunk, owned bool) bool {
	const overhead = 64
	if _, held := st.small.get(c.Addr); held {
		return true
	}
	st.mu.RLock()
	defer st.mu.RUnlock()
	if st.closed || st.spill != nil {
		return false
	}
	weight := int64(len(c.Data) + overhead)
	excess := min(st.weight.Add(weight)-int64(st.store.limits.stageBytes), weight)
	if excess > 0 && (!owned || !st.borrow(excess)) {
		return false
	}
	if !owned {
		c.Data = bytes.Clone(c.Data)
	}
	if st.small.add(c) {
		st.size.Add(int64(len(c.Data)))
	}
	return true
}

// borrow adds to the stage's share of Store.lent. If it returns false, the stage must move to disk. The caller shares mu.
func (st *Stage) borrow(bytes int64) bool {
	st.borrowed.Add(bytes)
	return st.store.lent.Add(bytes) <= st.store.limits.lentBytes
}

// dropSmall frees the stage's memory. The caller holds mu.
func (st *Stage) dropSmall() {
	st.store.lent.Add(-st.borrowed.Swap(0))
	st.emptied.Store(true)
	st.small.clear()
}

// moveToDisk turns small into a spill. The caller holds mu.
func (st *Stage) moveToDisk(ctx context.Context) error {
	// Every put waits for this, so the chunks are compressed in parallel. They are written by one goroutine, because
	// each further writer would start a pack of its own.
	chunks := st.small.list()
	packed := make([]chunk.Packed, len(chunks))
	err := parallel.EachInBulk(len(chunks), func(i int) error {
		packed[i] = chunk.Pack(chunks[i].Data)
		return nil
	})
	if err != nil {
		return err
	}
	onDisk := newSpill(st.store)
	if st.isImpatient {
		onDisk.dir = onDisk.dir.Impatient()
	}
	for i, c := range chunks {
		if _, err := onDisk.add(ctx, c, packed[i]); err != nil {
			onDisk.release()
			return err
		}
	}
	st.spill = onDisk
	st.dropSmall()
	st.spilled.Store(true)
	return nil
}

// Lineage returns the one with which a chunk was put, as long as the stage is in memory. Otherwise it returns nil.
func (st *Stage) Lineage(addr chunk.Addr) *chunk.Lineage {
	if held, _ := st.small.seek(&addr); held != nil {
		return held.Lineage
	}
	return nil
}

// Holds reports whether the stage itself has the chunk. That says nothing of its children.
func (st *Stage) Holds(addr chunk.Addr) (bool, error) {
	held, _, err := st.find(addr)
	return held, err
}

// find is Holds, and also says whether the chunk is known to be a leaf. Only a stage on disk knows that.
func (st *Stage) find(addr chunk.Addr) (held, leaf bool, err error) {
	if _, held := st.small.get(addr); held || st.isAllInMemory() {
		return held, false, nil
	}
	st.mu.RLock()
	defer st.mu.RUnlock()
	entry, held, err := st.locate(addr)
	return held, entry.Leaf, err
}

// isAllInMemory reports that small has had all the stage's chunks until now, so a miss there needs no lock.
func (st *Stage) isAllInMemory() bool { return !st.emptied.Load() && !st.spilled.Load() }

// locate looks a chunk up in the stage itself. The entry is zero while the stage is in memory. The caller holds mu.
func (st *Stage) locate(addr chunk.Addr) (entry index.Entry, held bool, err error) {
	switch {
	case st.closed:
		return entry, false, ErrClosed
	case st.spill != nil:
		return st.spill.locate(addr)
	}
	_, held = st.small.get(addr)
	return entry, held, nil
}

// Peek returns a chunk of the stage itself, in the form that packs have.
func (st *Stage) Peek(addr chunk.Addr) (packed chunk.Packed, held bool, err error) {
	st.mu.RLock()
	defer st.mu.RUnlock()
	entry, held, err := st.locate(addr)
	if held && st.spill != nil {
		packed, err = st.spill.readPacked(entry)
	} else if held {
		data, _ := st.small.get(addr)
		packed = chunk.Pack(data)
	}
	return packed, held, err
}

// Get looks in the stage, and then in the store as it is now.
func (st *Stage) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if data, held, err := st.own(addr); held || err != nil {
		return data, err
	}
	view := st.store.View()
	defer view.Release()
	return view.Get(ctx, addr)
}

// own is Get for the chunks of the stage itself.
func (st *Stage) own(addr chunk.Addr) (data []byte, held bool, err error) {
	if data, held := st.small.get(addr); held || st.isAllInMemory() {
		return data, held, nil
	}
	st.mu.RLock()
	defer st.mu.RUnlock()
	entry, held, err := st.locate(addr)
	if held && st.spill != nil {
		data, err = st.spill.read(entry)
		return data, true, err
	}
	data, _ = st.small.get(addr)
	return data, held, err
}

// snapshot moves the stage to disk if need be, and returns its chunks so far. The caller must release the result.
func (st *Stage) snapshot(ctx context.Context, durable bool) (*spill, error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed {
		return nil, ErrClosed
	}
	if st.spill == nil {
		if err := st.moveToDisk(ctx); err != nil {
			return nil, err
		}
	}
	return st.spill.snapshot(ctx, durable)
}

// Close drops what was not admitted. It may be called more than once.
func (st *Stage) Close() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.spill != nil {
		st.spill.release()
	}
	st.leaveSaved()
	if st.resumable && !st.closed {
		st.store.resuming.Release(1)
	}
	st.dropSmall()
	st.spill, st.closed = nil, true
}
