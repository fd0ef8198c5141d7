package store

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// reindex replaces the runs that cannot be read by what the packs themselves show, in temporary files. That includes garbage,
// whose children may be gone, so it is only for Options.Salvage. It changes the state in place, before the log is replayed.
func (s *Store) reindex() (err error) {
	now := s.state.Load()
	sound, listed := soundRuns(now.saved.Index)
	if len(sound) == len(now.saved.Index) {
		return nil
	}
	s.opts.Logger.Warn("a part of the index is lost, so the packs are searched; that takes as long as reading them a few times")
	temp, err := os.MkdirTemp("", "relaychain-index")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temp)) }() // the runs stay open
	dir, err := files.Lock(disk.System, temp)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	r := reindexing{view: s.View(), sound: sound, found: newSpill(&Store{dir: dir, limits: s.limits})}
	defer r.view.Release()
	now.saved.Index, now.saved.Old, now.saved.Shared = sound, 0, 0
	err = r.searchAll(slices.DeleteFunc(slices.Clone(now.saved.Packs), func(p packFile) bool {
		return listed[p.File.ID] == p.Size-files.HeaderSize
	}))
	for _, run := range r.found.runs {
		now.held.files.add(run.File)
	}
	return err
}

// soundRuns also says how many bytes of each pack they list.
func soundRuns(runs []*index.Run) (sound []*index.Run, listed map[uint32]int64) {
	sound = slices.DeleteFunc(slices.Clone(runs), func(run *index.Run) bool {
		for _, err := range run.All() {
			if err != nil {
				return true
			}
		}
		return false
	})
	listed = map[uint32]int64{}
	for entry, err := range index.Entries(sound) {
		if err != nil {
			break
		}
		listed[entry.Pack] += int64(entry.Length)
	}
	return sound, listed
}

type reindexing struct {
	// view shows each chunk as soon as it is found.
	view  *View
	sound []*index.Run
	found *spill
	added int
}

// searchAll goes through the packs again while that finds more, since a delta is recognized only after its base.
func (r *reindexing) searchAll(packs []packFile) error {
	for before := -1; r.added > before; {
		before = r.added
		var unfinished []packFile
		for _, p := range packs {
			if hasMore, err := r.search(p); err != nil {
				return err
			} else if hasMore {
				unfinished = append(unfinished, p)
			}
		}
		packs = unfinished
	}
	return nil
}

// search tries every byte that is in no record, since a pack may be damaged, and one from a spool has other bytes too.
func (r *reindexing) search(p packFile) (hasMore bool, _ error) {
	content := make([]byte, p.Size)
	if err := p.File.FillAround(content, 0); err != nil && !errors.Is(err, ErrCorrupt) {
		return false, err
	}
	recognizer := pack.Recognizer{Format: r.view.store.opts.Format, Base: r.read}
	for offset := uint32(files.HeaderSize); int(offset) < len(content); {
		// No record begins with so many zeros, which also stand for what is lost of the file.
		if zeros := len(content[offset:]) - len(bytes.TrimLeft(content[offset:], "\x00")); zeros >= chunk.AddrSize {
			offset += uint32(zeros - chunk.AddrSize + 1)
			continue
		}
		addr, at, found := recognizer.Recognize(content[offset:])
		if !found {
			offset, hasMore = offset+1, true
			continue
		}
		at.Pack, at.Offset = p.File.ID, offset
		if err := r.add(index.Entry{Addr: addr, Location: at}); err != nil {
			return false, err
		}
		offset += at.Length
	}
	return hasMore, nil
}

// read returns nil unless the chunk can be read by what is known so far.
func (r *reindexing) read(addr chunk.Addr) []byte {
	if present, _ := r.view.state.has(addr); !present {
		return nil
	}
	data, _ := r.view.unpack(addr, nil)
	return data
}

// add replaces a record that can be read only by a whole one. So deltas form no cycle, and no chain of garbage lies under a base.
func (r *reindexing) add(entry index.Entry) error {
	now := r.view.state
	if known, _, _ := now.locate(entry.Addr, index.Checked); (entry.IsDelta || !known.IsDelta) && r.read(entry.Addr) != nil {
		return nil
	}
	err := r.found.record(r.view.store.life, entry)
	now.flushed, now.saved.Index = r.found.latest, slices.Concat(r.sound, r.found.runs)
	if r.read(entry.Addr) != nil { // or a delta that lies too deep would count in every pass
		r.added++
	}
	return err
}
