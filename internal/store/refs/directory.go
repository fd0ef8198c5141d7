package refs

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/store/files"
)

var seed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(seed, key) }

// directory is a hash table in memory that says which block of a run has a key. It takes 6 bytes for each key, and
// saves a binary search in which every step would miss the CPU's caches.
//
//	slot: 1 + block (24 bits) | the low 8 bits of the key's hash
type directory []uint32

const maxDirectoryBlocks = 1<<24 - 1

// ReadDirectory builds the run's directory. It reads the whole run, so do not call it while a change is waiting. It
// must be called before other goroutines see the run.
func (r *Run) ReadDirectory() {
	if r.Blocks > maxDirectoryBlocks || r.Count > uint64(r.Size) {
		return
	}
	d, room := make(directory, r.Count+r.Count/2+1), r.Count
	err := files.CatchFaults(func() error {
		for n := range r.Blocks {
			block, err := r.block(n)
			if err != nil {
				return err
			}
			for records := codec.NewReader(block); records.More(); room-- {
				if room == 0 {
					return r.File.Damaged("it has more than %d records", r.Count)
				}
				key, _ := readRecord(records)
				d.add(hashOf(key), n)
			}
		}
		return nil
	})
	if err == nil {
		r.directory = d
	}
}

func (d directory) home(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(d)))
	return int(home)
}

func (d directory) next(slot int) int {
	slot++
	if slot == len(d) {
		return 0
	}
	return slot
}

func (d directory) add(hash uint64, block int) {
	slot := d.home(hash)
	for d[slot] != 0 {
		slot = d.next(slot)
	}
	d[slot] = uint32(1+block)<<8 | uint32(uint8(hash))
}

// blocks yields every block that may have a key with this hash.
func (d directory) blocks(hash uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for slot := d.home(hash); d[slot] != 0; slot = d.next(slot) {
			if uint8(d[slot]) == uint8(hash) && !yield(int(d[slot]>>8)-1) {
				return
			}
		}
	}
}

// filter has a bit set for each key that was added, and so rules out most others.
type filter [1024]atomic.Uint64

func (f *filter) bit(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

func (f *filter) add(hash uint64) {
	word, mask := f.bit(hash)
	word.Or(mask)
}

func (f *filter) mayHave(hash uint64) bool {
	word, mask := f.bit(hash)
	return word.Load()&mask != 0
}
