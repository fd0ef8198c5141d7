package index

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// A run is a hash table that is also sorted. An entry's home bucket is its address scaled to the number of homes. The
// entry lies there, or in the first later bucket with room. So a look-up reads one page, and a merge reads in order.
//
//	bucket: checksum(4) count(1) spills(1) tag(1)x15 unused(7) checksum-of-count-to-tags(4) entry(32)x15
//
// A tag is the last byte of an address, so most look-ups of an absent chunk read only one cache line. Each group of 512
// buckets is followed by 8 buckets of parity, each the XOR of every eighth bucket. They can restore any damaged 4 kB.
const (
	bucketSize  = 512
	bucketSlots = 15
	meanLoad    = 12
	countAt     = 4
	spillsAt    = 5
	tagsAt      = 6
	tagSumAt    = 28
	entriesAt   = 32

	groupBuckets = 512
	stripes      = 8
)

// Run is an immutable set of entries.
type Run struct {
	File                  *files.File
	Count, Homes, Buckets uint64
	// FilterBlocks is 0 if the run has no filter, because it is tiny or an earlier release wrote it.
	FilterBlocks uint64 `json:",omitempty"`
	// The chunks were stored while the head of the log was from After to Until.
	After, Until reflog.Position

	degraded atomic.Bool
	// cold is positive while look-ups have lately waited for the disk. See cold.go.
	cold atomic.Int32
}

// Size is the length of the run's file.
func (r *Run) Size() int64 { return r.blockOffset(r.FilterBlocks) }

// Degraded reports that a bucket had to be worked out from parity, so the run should be written afresh.
func (r *Run) Degraded() bool { return r.degraded.Load() }

func offsetOf(bucket uint64) int64 {
	return int64(1+bucket+bucket/groupBuckets*stripes) * bucketSize
}

func homeOf(addr *chunk.Addr, homes uint64) uint64 {
	home, _ := bits.Mul64(binary.BigEndian.Uint64(addr[:]), homes)
	return home
}

// find returns the encoded entry of addr, or nil, and its slot in the run. It must be called under despiteFaults.
func (r *Run) find(addr *chunk.Addr, trust Trust) (entry []byte, slot uint, err error) {
	if !r.mayHave(addr, trust) {
		return nil, 0, nil
	}
	return r.search(addr, trust)
}

// search is find without the filter.
func (r *Run) search(addr *chunk.Addr, trust Trust) (entry []byte, slot uint, err error) {
	for n := homeOf(addr, r.Homes); n < r.Buckets; n++ {
		bucket := r.File.Mapped()[offsetOf(n):][:bucketSize]
		if trust == Checked && !isRuledOut(addr, n, bucket) {
			if bucket, err = r.check(n, bucket); err != nil {
				return nil, 0, err
			}
		}
		for i, tag := range bucket[tagsAt:][:min(bucket[countAt], bucketSlots)] {
			entry := bucket[entriesAt+i*EntrySize:]
			if tag == addr[chunk.AddrSize-1] && bytes.HasPrefix(entry, addr[:]) {
				return entry, uint(n)*bucketSlots + uint(i), nil
			}
		}
		if bucket[spillsAt] == 0 {
			break
		}
	}
	return nil, 0, nil
}

// despiteFaults runs read, which touches the mappings of runs. A page that cannot be read becomes zeros, which parity
// can restore, and read is called again. So it must be able to go on from any point.
func despiteFaults(runs []*Run, read func() error) error {
	for {
		err := files.CatchFaults(read)
		if err == nil {
			return nil
		}
		fault, isFault := errors.AsType[*files.FaultError](err)
		if !isFault || !slices.ContainsFunc(runs, func(run *Run) bool { return run.File.Blank(fault) }) {
			return err
		}
	}
}

// isRuledOut reports whether the verified tags alone show that bucket n lacks addr.
func isRuledOut(addr *chunk.Addr, n uint64, bucket []byte) bool {
	return bytes.IndexByte(bucket[tagsAt:tagsAt+bucketSlots], addr[chunk.AddrSize-1]) < 0 &&
		binary.LittleEndian.Uint32(bucket[tagSumAt:]) == files.Checksum(uint32(n), bucket[countAt:tagSumAt])
}

// isWhole checks a bucket, or a block of the filter.
func isWhole(n uint64, bucket []byte) bool {
	return binary.LittleEndian.Uint32(bucket) == files.Checksum(uint32(n), bucket[countAt:])
}

// check returns bucket n as it was written. If the bucket fails its checksum, check restores it from parity.
func (r *Run) check(n uint64, bucket []byte) ([]byte, error) {
	if isWhole(n, bucket) {
		return bucket, nil
	}
	group, buckets, err := r.readGroup(n/groupBuckets, nil)
	if err != nil {
		return nil, err
	}
	stripe := n % stripes
	rebuilt := group[(buckets+stripe)*bucketSize:][:bucketSize]
	for i := stripe; i < buckets; i += stripes {
		if i != n%groupBuckets {
			subtle.XORBytes(rebuilt, rebuilt, group[i*bucketSize:][:bucketSize])
		}
	}
	if !isWhole(n, rebuilt) {
		return nil, r.File.Damaged("bucket %d fails its checksum, and parity cannot restore it", n)
	}
	r.degraded.Store(true)
	return rebuilt, nil
}

// readGroup reads a group with its parity, into buf if that is not nil, and counts its buckets.
func (r *Run) readGroup(group uint64, buf []byte) (content []byte, buckets uint64, err error) {
	buckets = min(groupBuckets, r.Buckets-group*groupBuckets)
	if buf == nil {
		buf = make([]byte, (buckets+stripes)*bucketSize)
	}
	content = buf[:(buckets+stripes)*bucketSize]
	return content, buckets, r.File.FillAround(content, offsetOf(group*groupBuckets))
}

// All yields the entries in order of address.
func (r *Run) All() iter.Seq2[Entry, error] { return r.scan(func(uint) bool { return true }) }

func (r *Run) scan(wanted func(slot uint) bool) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var group, bucket []byte
		var err error
		for n := range r.Buckets {
			if n%groupBuckets == 0 {
				group, _, err = r.readGroup(n/groupBuckets, group)
			}
			if err == nil {
				bucket, err = r.check(n, group[n%groupBuckets*bucketSize:][:bucketSize])
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for i := range uint(bucket[countAt]) {
				if wanted(uint(n)*bucketSlots+i) && !yield(DecodeEntry(bucket[entriesAt+i*EntrySize:]), nil) {
					return
				}
			}
		}
	}
}

// Count is the number of entries in runs.
func Count(runs ...*Run) (count uint64) {
	for _, r := range runs {
		count += r.Count
	}
	return count
}
