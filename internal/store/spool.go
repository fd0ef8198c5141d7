package store

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Spool keeps a stream of bytes that is passing through the node. Where the stream has the records of a pack, it goes
// into pack files, and a stage adopts those as they are. So a big commit is written once. The rest of the stream goes
// to a scratch file without a name.
//
// What no stage has adopted, of all spools together, never takes more than half of the disk that the store can spare.
type Spool struct {
	store *Store
	// loose counts the bytes that were appended and not adopted.
	loose atomic.Int64

	// mu is held for reading while a file is used, so that Close waits for that.
	mu            sync.RWMutex
	scratch, open *spoolFile
	// stretches are in the order of the stream.
	stretches []stretch
	held      scratch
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

// stretch says that the stream from start on is in a file from an offset on.
type stretch struct {
	start, offset int64
	file          *spoolFile
}

// NewSpool returns an empty spool, which must be closed before the store.
func (s *Store) NewSpool() *Spool { return &Spool{store: s} }

// SpoolsAreCrowded reports that spools have taken half of what they may. The rest is for those that cannot wait.
func (s *Store) SpoolsAreCrowded() bool {
	spare, _ := s.space.spare()
	return 3*s.space.spooled.Load() >= spare
}

// Append adds bytes to the stream, one call at a time. Records go to the pack that the last call used, if it used one.
func (sp *Spool) Append(data []byte, hasRecords bool) error {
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
	file, offset, err := sp.locate(at)
	if err == nil {
		_, err = file.ReadAt(p, offset)
	}
	return err
}

// Close gives back all that no stage has adopted. It may be called more than once.
func (sp *Spool) Close() {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.closed = true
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

// handOver returns the place of a record if its file is, or has now become, one of the spill's packs. Otherwise nil.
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

// own reports whether a spool's file is, or has now become, one of the spill's packs.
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
