package store

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// repacker moves records to new packs while runs are being rewritten, and keeps account of the live bytes of each pack.
type repacker struct {
	store *Store
	pacer *pace.Pacer
	made  heldFiles
	open  *files.Writer
	// room is the bytes that it may still copy without filling the disk.
	room int64
	// promised is its share of space.promised.
	promised int64
	// fresh are the new packs, without their live bytes.
	fresh []packFile
	// gain is the change in each pack's live bytes. It is no total, since flushes and admissions may add to a pack
	// meanwhile.
	gain map[uint32]int64
	// joined has, for each small pack that was copied, the place where its records now start.
	joined map[uint32]pack.Location
}

// newRepacker returns a repacker that leaves enough disk free to rewrite runs. The caller must release it.
func (s *Store) newRepacker(runs []*index.Run, pacer *pace.Pacer) *repacker {
	r := &repacker{
		store: s, pacer: pacer, room: s.space.forCopies() - indexBytes(runs), promised: indexBytes(runs),
		gain: map[uint32]int64{}, joined: map[uint32]pack.Location{},
	}
	s.space.promised.Add(r.promised)
	return r
}

func (r *repacker) release() {
	r.made.release()
	r.store.space.promised.Add(-r.promised)
}

// takeRoom deducts bytes from the room for copies. It returns false if they do not fit in that, or beside what other
// repackers are about to write.
func (r *repacker) takeRoom(bytes int64) bool {
	space := &r.store.space
	if withOthers := space.promised.Add(bytes) - r.promised; withOthers > min(r.room, space.forCopies()) {
		space.promised.Add(-bytes)
		return false
	}
	r.room, r.promised = r.room-bytes, r.promised+bytes
	return true
}

func (r *repacker) openPack() (err error) {
	r.open, err = r.store.packWithRoom(r.store.dir, r.open, func(f *files.File) {
		r.made.add(f)
		r.fresh = append(r.fresh, packFile{File: f})
	})
	return err
}

// packWithRoom returns w if it has room. Otherwise it syncs w, if there is one, and returns a new pack. started is
// given that pack's file, and must see that it is released.
func (s *Store) packWithRoom(dir *files.Dir, w *files.Writer, started func(*files.File)) (*files.Writer, error) {
	if w != nil {
		if w.Offset() < s.limits.packBytes {
			return w, w.Err()
		}
		if err := w.Sync(); err != nil {
			return w, err
		}
	}
	fresh, err := dir.Create(files.Pack)
	if err != nil {
		return w, err
	}
	started(fresh.File)
	return fresh, nil
}

// seal makes the new packs durable. Later records go to another.
func (r *repacker) seal() (err error) {
	if r.open != nil {
		err, r.open = r.open.Sync(), nil
	}
	return err
}

// put stores a record in a new pack.
func (r *repacker) put(addr chunk.Addr, record pack.Record) (at pack.Location, err error) {
	if err := r.openPack(); err != nil {
		return at, err
	}
	at = pack.Append(r.open, addr, record)
	r.fresh[len(r.fresh)-1].Size = r.open.Offset()
	return at, nil
}

func (l *limits) isSmall(p packFile) bool { return p.Size < l.packBytes/4 }

// join copies the small packs end to end into a new one, if there are enough of them. The packs must be sealed, and
// only the runs that are being rewritten may use them. A record's checksum does not depend on its place, so records are
// copied unread, and those that were written together stay together.
func (r *repacker) join(ctx context.Context, packs []packFile) error {
	packs = slices.DeleteFunc(packs, func(p packFile) bool { return !r.store.limits.isSmall(p) })
	slices.SortStableFunc(packs, func(a, b packFile) int { return cmp.Compare(b.Size, a.Size) })
	packs = sorted.Crowded(packs, func(p packFile) uint64 { return uint64(p.Size) })
	slices.SortFunc(packs, func(a, b packFile) int { return cmp.Compare(a.File.ID, b.File.ID) })
	for _, p := range packs {
		if !r.takeRoom(p.Size) {
			continue
		}
		if err := r.copyPack(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// copyPack appends one pack to the open one. A pack that cannot be read stays where it is, and its chunks are repaired
// one by one.
func (r *repacker) copyPack(ctx context.Context, p packFile) error {
	if err := r.openPack(); err != nil {
		return err
	}
	buf := r.store.buffers.get()
	defer r.store.buffers.put(buf)
	start := pack.Location{Pack: r.open.ID, Offset: uint32(r.open.Offset())}
	records := io.NewSectionReader(p.File, files.HeaderSize, p.Size-files.HeaderSize)
	for ctx.Err() == nil && r.open.Err() == nil {
		r.pacer.Step()
		n, err := records.Read(buf[:])
		r.open.Append(buf[:n])
		if err != nil {
			break
		}
	}
	if r.open.Offset()-int64(start.Offset) == records.Size() {
		r.joined[p.File.ID] = start
	}
	r.fresh[len(r.fresh)-1].Size = r.open.Offset()
	return cmp.Or(ctx.Err(), r.open.Err())
}

// place returns an entry as a new run must have it, and counts it as live there.
func (r *repacker) place(entry index.Entry) index.Entry {
	if start, found := r.joined[entry.Pack]; found {
		entry.Pack, entry.Offset = start.Pack, start.Offset+entry.Offset-files.HeaderSize
	}
	r.gain[entry.Pack] += int64(entry.Length)
	return entry
}

func (r *repacker) placeAll(entries iter.Seq2[index.Entry, error]) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for entry, err := range entries {
			if !yield(r.place(entry), err) {
				return
			}
		}
	}
}

// writeRun writes the run that replaces some neighbouring runs. It syncs that run and the packs that it uses.
func (r *repacker) writeRun(
	ctx context.Context, replaced []*index.Run, count uint64, entries iter.Seq2[index.Entry, error],
) (*index.Run, error) {
	run, err := index.Write(ctx, r.store.dir, count, r.placeAll(entries))
	if err != nil {
		return nil, err
	}
	r.made.add(run.File)
	run.After, run.Until = replaced[0].After, replaced[len(replaced)-1].Until
	if err := r.seal(); err != nil {
		return nil, err
	}
	return run, run.File.Sync()
}

// updatePacks adds the new packs to a catalog, and drops those in which nothing lives any more.
func (r *repacker) updatePacks(next *catalog) {
	for _, p := range r.fresh {
		next.addPack(p)
	}
	for id, gain := range r.gain {
		if p := next.pack(id); p != nil {
			p.Live += gain
		}
	}
	next.Packs = slices.DeleteFunc(next.Packs, func(p packFile) bool { return p.Live == 0 })
}
