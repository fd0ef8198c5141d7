package index

import (
	"context"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

// A run's file ends with a Bloom filter, which spares all but one in 150 look-ups of an absent chunk its bucket. It is
// a 27th of the size of the buckets, so it stays in memory when they do not. An address has all its bits in one block,
// which is chosen as its home is. So a look-up reads one cache line, and the blocks are written in order.
//
//	block: checksum(4) bits(60)
//
// The filter has no parity. A block that fails its checksum rules nothing out, and the buckets answer instead.
const (
	blockSize   = 64
	bitsAt      = 4
	blockLoad   = 40
	bitsPerAddr = 5
)

func (r *Run) blockOffset(n uint64) int64 {
	return offsetOf(r.Buckets-1) + (1+stripes)*bucketSize + int64(n)*blockSize
}

// filterBit returns the place in its block of an address's i-th bit. It uses bytes that the home and the tag do not.
func filterBit(addr *chunk.Addr, i int) (at uint, mask byte) {
	bit := uint(binary.LittleEndian.Uint16(addr[8+2*i:])) * (8 * (blockSize - bitsAt)) >> 16
	return bitsAt + bit/8, 1 << (bit % 8)
}

// mayHave is false if the filter rules addr out. It must be called under despiteFaults.
func (r *Run) mayHave(addr *chunk.Addr, trust Trust) bool {
	if r.FilterBlocks == 0 {
		return true
	}
	n := homeOf(addr, r.FilterBlocks)
	block := r.File.Mapped()[r.blockOffset(n):][:blockSize]
	var unset byte
	for i := range bitsPerAddr {
		at, mask := filterBit(addr, i)
		unset |= mask &^ block[at]
	}
	if unset != 0 && trust == Checked && !isWhole(n, block) {
		r.degraded.Store(true)
		return true
	}
	return unset == 0
}

// CheckFilter reads the whole filter, and leaves the run Degraded if a block is damaged.
func (r *Run) CheckFilter() error {
	const blocksPerRead = 4096
	blocks := make([]byte, min(r.FilterBlocks, blocksPerRead)*blockSize)
	for n := range r.FilterBlocks {
		if n%blocksPerRead == 0 {
			blocks = blocks[:min(r.FilterBlocks-n, blocksPerRead)*blockSize]
			if err := r.File.FillAround(blocks, r.blockOffset(n)); err != nil {
				return err
			}
		}
		if !isWhole(n, blocks[n%blocksPerRead*blockSize:][:blockSize]) {
			r.degraded.Store(true)
		}
	}
	return nil
}

// appendFilter reads back the buckets that were written, so that it needs no memory for the size of the run.
func (w *runWriter) appendFilter(ctx context.Context) error {
	blocks := w.run.Count / blockLoad
	if blocks == 0 {
		return nil
	}
	var block [blockSize]byte
	endBlocksBefore := func(n uint64) {
		for ; w.run.FilterBlocks < n; w.run.FilterBlocks++ {
			binary.LittleEndian.PutUint32(block[:], files.Checksum(uint32(w.run.FilterBlocks), block[bitsAt:]))
			w.out.Append(block[:])
			clear(block[:])
		}
	}
	err := w.each(ctx, w.run.All(), func(entry Entry) {
		endBlocksBefore(homeOf(&entry.Addr, blocks))
		for i := range bitsPerAddr {
			at, mask := filterBit(&entry.Addr, i)
			block[at] |= mask
		}
	})
	if err != nil {
		return err
	}
	endBlocksBefore(blocks)
	return w.out.Flush()
}
