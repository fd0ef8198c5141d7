package index

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// Write makes a run of about count entries, which come in order of address. The caller holds its file, and must sync
// it.
func Write(ctx context.Context, dir *files.Dir, count uint64, entries iter.Seq2[Entry, error]) (*Run, error) {
	out, err := dir.Create(files.Index)
	if err != nil {
		return nil, err
	}
	w := runWriter{out: out, run: &Run{File: out.File, Homes: count/meanLoad + 1}}
	if err := w.write(ctx, entries); err != nil {
		out.Release()
		return nil, err
	}
	return w.run, nil
}

// WriteUnsorted is Write for entries in any order. Of two for one chunk it keeps the later.
func WriteUnsorted(ctx context.Context, dir *files.Dir, entries []Entry) (*Run, error) {
	entries = sortEntries(entries)
	return Write(ctx, dir, uint64(len(entries)), func(yield func(Entry, error) bool) {
		for i, entry := range entries {
			if (i+1 == len(entries) || entries[i+1].Addr != entry.Addr) && !yield(entry, nil) {
				return
			}
		}
	})
}

// sortEntries returns a stably sorted copy, by a bucket sort. Addresses are spread evenly, so each pile gets only a few
// entries.
func sortEntries(entries []Entry) []Entry {
	piles := uint64(len(entries))
	next := make([]uint32, piles+1)
	for i := range entries {
		next[homeOf(&entries[i].Addr, piles)+1]++
	}
	for pile := range piles {
		next[pile+1] += next[pile]
	}
	dealt := make([]Entry, len(entries))
	for i := range entries {
		pile := homeOf(&entries[i].Addr, piles)
		dealt[next[pile]] = entries[i]
		next[pile]++
	}
	var start uint32
	for _, end := range next[:piles] {
		slices.SortStableFunc(dealt[start:end], func(a, b Entry) int { return compareEntries(&a, &b) })
		start = end
	}
	return dealt
}

// Merge is Write for the entries of runs, which are oldest first. Of two copies of a chunk it keeps the newer.
func Merge(ctx context.Context, dir *files.Dir, runs []*Run) (*Run, error) {
	return Write(ctx, dir, Count(runs...), Entries(runs))
}

// Entries yields the entries of runs, in order of address and each chunk once.
func Entries(runs []*Run) iter.Seq2[Entry, error] { return union(runs, (*Run).All) }

func union(runs []*Run, entriesOf func(*Run) iter.Seq2[Entry, error]) iter.Seq2[Entry, error] {
	sequences := make([]iter.Seq2[Entry, error], len(runs))
	for i, run := range runs {
		sequences[i] = entriesOf(run)
	}
	return sorted.Merge(compareEntries, sequences...)
}

type runWriter struct {
	out    *files.Writer
	run    *Run
	bucket [bucketSize]byte
	parity [stripes * bucketSize]byte
}

func (w *runWriter) write(ctx context.Context, entries iter.Seq2[Entry, error]) error {
	w.out.Append(w.bucket[files.HeaderSize:])
	if err := w.each(ctx, entries, w.add); err != nil {
		return err
	}
	w.endBucket()
	for w.run.Buckets < w.run.Homes {
		w.endBucket()
	}
	if w.run.Buckets%groupBuckets != 0 {
		w.endGroup()
	}
	if err := w.out.Flush(); err != nil {
		return err
	}
	if err := w.appendFilter(ctx); err != nil {
		return err
	}
	return w.out.Map(w.run.Size())
}

// each gives the entries to add, and stops soon after ctx ends or a write fails.
func (w *runWriter) each(ctx context.Context, entries iter.Seq2[Entry, error], add func(Entry)) error {
	added := 0
	for entry, err := range entries {
		if added++; added%(groupBuckets*meanLoad) == 0 {
			err = cmp.Or(err, ctx.Err(), w.out.Err())
		}
		if err != nil {
			return err
		}
		add(entry)
	}
	return nil
}

func (w *runWriter) add(entry Entry) {
	for home := homeOf(&entry.Addr, w.run.Homes); w.run.Buckets < home; {
		w.endBucket()
	}
	if w.bucket[countAt] == bucketSlots {
		w.bucket[spillsAt] = 1
		w.endBucket()
	}
	slot := int(w.bucket[countAt])
	w.bucket[tagsAt+slot] = entry.Addr[len(entry.Addr)-1]
	entry.Append(w.bucket[:entriesAt+slot*EntrySize])
	w.bucket[countAt]++
	w.run.Count++
}

func (w *runWriter) endBucket() {
	binary.LittleEndian.PutUint32(w.bucket[tagSumAt:],
		files.Checksum(uint32(w.run.Buckets), w.bucket[countAt:tagSumAt]))
	binary.LittleEndian.PutUint32(w.bucket[:], files.Checksum(uint32(w.run.Buckets), w.bucket[countAt:]))
	w.out.Append(w.bucket[:])
	parity := w.parity[w.run.Buckets%stripes*bucketSize:][:bucketSize]
	subtle.XORBytes(parity, parity, w.bucket[:])
	clear(w.bucket[:])
	w.run.Buckets++
	if w.run.Buckets%groupBuckets == 0 {
		w.endGroup()
	}
}

func (w *runWriter) endGroup() {
	w.out.Append(w.parity[:])
	clear(w.parity[:])
}
