package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Spool keeps a stream of bytes that is passing through the node. It begins in memory, which it borrows as a stage
// does. On disk, the parts of the stream that hold pack records go into pack files, which a stage can adopt as they
// are. So a big commit is written only once. The other parts go to a scratch file that has no name.
//
// Bytes that no stage has adopted are called loose. The loose bytes of all spools together never take more than half of
// the disk that the store can spare.
type Spool struct {
	store *Store
	// loose counts the bytes that were appended and not adopted.
	loose atomic.Int64

	// mu is held for reading while a file is used, so that Close waits for that.
	mu sync.RWMutex
	// memory has the whole stream, which is remembered bytes long, until onDisk is set.
	memory        []piece
	remembered    int64
	onDisk        bool
	scratch, open *spoolFile
	// stretches are in the order of the stream.
	stretches []stretch
	held      heldFiles
	size      int64
	closed    bool
}

type spoolFile struct {
	*files.Writer
	// owner is the one stage that may adopt the file, since a pack cannot be admitted twice.
	owner atomic.Pointer[spill]
	// writtenBack is how much the disk has been told to write.
	writtenBack atomic.Int64
}

// stretch is a piece of the stream: it begins at byte start, and lies in file from offset on.
type stretch struct {
	start, offset int64
	file          *spoolFile
}

// piece is the bytes of one Append, from byte start of the stream on. One slice for all would be copied as it grew.
type piece struct {
	start int64
	bytes []byte
}

// NewSpool returns an empty spool, which must be closed before the store.
func (s *Store) NewSpool() *Spool { return &Spool{store: s} }

// Append adds bytes to the stream. Calls must not overlap. Consecutive calls with records share a pack.
func (sp *Spool) Append(data []byte, hasRecords bool) error {
	if !hasRecords && sp.remember(data) {
		return nil
	}
	if err := sp.MoveToDisk(); err != nil {
		return err
	}
	return sp.write(data, hasRecords)
}

// remember adds bytes to a stream that is in memory, if there is room.
func (sp *Spool) remember(data []byte) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.closed || sp.onDisk || int(sp.remembered)+len(data) > sp.store.limits.stageBytes {
		return false
	}
	if sp.store.lent.Add(int64(len(data))) > sp.store.limits.lentBytes {
		sp.store.lent.Add(-int64(len(data)))
		return false
	}
	sp.memory = append(sp.memory, piece{sp.remembered, bytes.Clone(data)})
	sp.remembered += int64(len(data))
	return true
}

// MoveToDisk frees the spool's memory. It must not overlap Append. If it fails, the spool can still be read, but must
// not be appended to.
func (sp *Spool) MoveToDisk() error {
	sp.mu.RLock()
	memory := sp.memory
	sp.mu.RUnlock()
	for _, held := range memory {
		if err := sp.write(held.bytes, false); err != nil {
			return err
		}
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.forget()
	return nil
}

// forget gives the memory back. The caller holds mu.
func (sp *Spool) forget() {
	sp.store.lent.Add(-sp.remembered)
	sp.memory, sp.remembered, sp.onDisk = nil, 0, true
}

func (sp *Spool) write(data []byte, hasRecords bool) error {
	if spare, _ := sp.store.space.spare(); sp.store.space.spooled.Load()+2*int64(len(data)) > spare {
		return fmt.Errorf("%w for data in transit", syscall.ENOSPC)
	}
	file, err := sp.reserve(len(data), hasRecords)
	if err != nil {
		return err
	}
	sp.mu.RLock()
	defer sp.mu.RUnlock()
	if sp.closed {
		return ErrClosed
	}
	sp.countLoose(len(data))
	return file.WriteThrough(data)
}

func (sp *Spool) countLoose(bytes int) {
	sp.loose.Add(int64(bytes))
	sp.store.space.spooled.Add(int64(bytes))
}

// reserve returns the file that the next bytes go to.
func (sp *Spool) reserve(bytes int, hasRecords bool) (_ *spoolFile, err error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.closed {
		return nil, ErrClosed
	}
	if !hasRecords || sp.open != nil && sp.open.Offset() >= sp.store.limits.packBytes {
		sp.open = nil
	}
	target := &sp.scratch
	if hasRecords {
		target = &sp.open
	}
	if *target == nil {
		w, err := sp.store.dir.Create(files.Pack)
		if err != nil {
			return nil, err
		}
		sp.held.add(w.File)
		*target = &spoolFile{Writer: w}
		if !hasRecords {
			_ = sp.store.dir.Remove(w.String()) // otherwise it goes when it is released
		}
	}
	if n := len(sp.stretches); n == 0 || sp.stretches[n-1].file != *target {
		sp.stretches = append(sp.stretches, stretch{sp.size, (*target).Offset(), *target})
	}
	sp.size += int64(bytes)
	return *target, nil
}

// locate returns the place of a byte of the stream. The caller holds mu.
func (sp *Spool) locate(at int64) (*spoolFile, int64, error) {
	if sp.closed || at < 0 || at >= sp.size {
		return nil, 0, ErrClosed
	}
	found := sp.stretches[sort.Search(len(sp.stretches), func(i int) bool { return sp.stretches[i].start > at })-1]
	return found.file, found.offset + at - found.start, nil
}

// Read fills p with bytes that one call of Append has added.
func (sp *Spool) Read(p []byte, at int64) error {
	sp.mu.RLock()
	defer sp.mu.RUnlock()
	if 0 <= at && at < sp.remembered {
		held := sp.memory[sort.Search(len(sp.memory), func(i int) bool { return sp.memory[i].start > at })-1]
		if copy(p, held.bytes[at-held.start:]) < len(p) {
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	file, offset, err := sp.locate(at)
	if err == nil {
		_, err = file.ReadAt(p, offset)
	}
	return err
}

// Close frees the files that no stage has adopted. It may be called more than once.
func (sp *Spool) Close() {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.closed = true
	sp.forget()
	sp.store.space.spooled.Add(-sp.loose.Swap(0))
	sp.held.release()
}

// PutSpooled is PutPacked for a verified chunk whose record begins at a byte of a spool. The stage takes the record
// where it lies, if it can.
func (st *Stage) PutSpooled(ctx context.Context, c chunk.Chunk, record []byte, from *Spool, at int64) error {
	packed, isSound := pack.Whole(c.Addr, record)
	if isSound && isCompact(c, packed) && st.spilled.Load() {
		if adopted, err := st.adopt(ctx, c, from, at, len(record)); adopted {
			return err
		}
	}
	return st.PutPacked(ctx, c, packed)
}

// adopt makes the file with a record one of the stage's packs, unless it is scratch or another stage's.
func (st *Stage) adopt(ctx context.Context, c chunk.Chunk, from *Spool, at int64, length int) (adopted bool, _ error) {
	st.mu.RLock()
	defer st.mu.RUnlock()
	if st.closed {
		return false, nil
	}
	file, offset := from.handOver(st.spill, at, length)
	if file == nil {
		return false, nil
	}
	children, err := st.store.appendChildren(nil, c)
	before := file.writtenBack.Load()
	if err == nil && offset-before >= files.WritebackStep && file.writtenBack.CompareAndSwap(before, offset) {
		err = file.WriteBack(offset)
	}
	if err != nil {
		return true, err
	}
	st.size.Add(int64(len(c.Data)))
	place := pack.Location{Pack: file.ID, Offset: uint32(offset), Length: uint32(length)}
	return true, st.spill.record(ctx, index.Entry{Addr: c.Addr, Location: place, Leaf: len(children) == 0})
}

// handOver gives the file that holds a record to a spill, and returns the record's place. It returns nil if the file is
// the scratch file, or belongs to another spill.
func (sp *Spool) handOver(to *spill, at int64, length int) (_ *spoolFile, offset int64) {
	sp.mu.RLock()
	defer sp.mu.RUnlock()
	file, offset, err := sp.locate(at)
	if err != nil || file == sp.scratch || !to.own(file) {
		return nil, 0
	}
	sp.countLoose(-length)
	return file, offset
}

// own makes a spool's file one of the spill's packs, unless another spill has it. It reports whether this spill does.
func (sp *spill) own(file *spoolFile) bool {
	if owner := file.owner.Load(); owner != nil {
		return owner == sp
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if file.owner.CompareAndSwap(nil, sp) {
		file.Hold()
		sp.packs[file.ID], sp.adopted = file.File, append(sp.adopted, file.File)
	}
	return file.owner.Load() == sp
}
