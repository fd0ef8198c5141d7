// Package patch says how the new chunks of a commit are made from the old ones: which entries leave each node of a tree,
// and which bytes enter it. It names no address that the receiver can work out. An old chunk is named by its place in
// its parent, and a new one by its place in the patch, since the receiver hashes it before it makes its parent. So the
// address of the commit proves every byte under it.
//
// A patch is a length and a body. Numbers are uvarints, and those marked ± are varints.
//
//	patch   0 body | length-of-body zstd-frames
//	body    length-of-steps item... bytes      bytes has, in order, all that the items take from it
//	item    count source... count ±link... length-of-script length-of-its-bytes script
//	source  0                                  an address, taken from bytes
//	        1+±parent ±place                   a child of an earlier source
//
// The sources of all items are numbered together. A parent counts from the parent named before it, and a place from the
// last place in that parent. A link is a later item whose address the script needs, and counts from the link before it,
// or from its own item. script.go has the scripts.
//
// Patches are stored in logs, so what one means must never change.
package patch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

const (
	// MaxSources bounds the sources of one item.
	MaxSources = 8
	// MaxSize bounds the chunks that are made within one Budget, and MaxRead the old ones that are read for them.
	// That has room for about 5,000 scattered rows of a big table with an index.
	MaxSize = 49 << 20
	MaxRead = 80 << 20
	// LeastSize is the least that a chunk counts for, which bounds their number.
	LeastSize = 64
	// maxBody has room for MaxSize of new bytes, and for the steps that say where they go.
	maxBody = MaxSize + 20<<20
)

// Budget bounds the memory and the work that a few bytes from another node can cause.
type Budget struct{ made, read atomic.Int64 }

// Make counts a new chunk.
func (b *Budget) Make(size int) error {
	if size > chunk.MaxSize || b.made.Add(int64(max(size, LeastSize))) > MaxSize {
		return fmt.Errorf("its chunks are over the limit of %d bytes", MaxSize)
	}
	return nil
}

// Read counts an old chunk.
func (b *Budget) Read(size int) error {
	if b.read.Add(int64(max(size, LeastSize))) > MaxRead {
		return fmt.Errorf("its bases are over the limit of %d bytes", MaxRead)
	}
	return nil
}

const (
	// A body under worthCompressing fits in one packet with its entry, as that of a one-row change does.
	worthCompressing = 640
	// Steps of worthAFrame are compressed apart from the bytes, which have other statistics.
	worthAFrame = 256
	// Frames are compressed side by side. One of longestFrame takes about 0.3 ms.
	longestFrame = 48 << 10
	// A body under worthCores is compressed before a helper would arrive.
	worthCores = 8 << 10
)

// The options of this and of an encoder are constant and valid, so neither constructor fails.
var decompressor, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxBody))

// idleEncoders gives out the one that was used last. A sync.Pool would make one for each processor, and again after
// each collection, and a new one takes longer to set up than a frame to compress.
type idleEncoders struct {
	mu    sync.Mutex
	stack []*zstd.Encoder
}

var encoders idleEncoders

func (e *idleEncoders) take() (encoder *zstd.Encoder) {
	e.mu.Lock()
	if n := len(e.stack); n > 0 {
		encoder, e.stack = e.stack[n-1], e.stack[:n-1]
	}
	e.mu.Unlock()
	if encoder == nil {
		const window = 64 << 10 // holds the longestFrame
		encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(window))
	}
	return encoder
}

func (e *idleEncoders) keep(encoder *zstd.Encoder) {
	const mostIdle = 16
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.stack) < mostIdle {
		e.stack = append(e.stack, encoder)
	}
}

// join makes a plain patch of its two halves.
func join(steps, bytes []byte) []byte {
	return append(codec.AppendBytes(make([]byte, 1, 8+len(steps)+len(bytes)), steps), bytes...)
}

// seal compresses a plain patch, if that pays. check is given each frame with its content.
func seal(plain []byte, check func(frame, content []byte) error) ([]byte, error) {
	body := plain[1:]
	if len(body) < worthCompressing {
		return plain, nil
	}
	steps, bytes, err := unseal(plain)
	if err != nil {
		return nil, err
	}
	var frames [][]byte
	if len(steps) >= worthAFrame {
		frames, body = appendPieces(frames, body[:len(body)-len(bytes)]), bytes
	}
	frames = appendPieces(frames, body)
	framesPerCore := 1
	if len(plain) < parallel.Grain(worthCores) {
		framesPerCore = len(frames)
	}
	err = parallel.InShares(len(frames), framesPerCore, func(first, end int) (err error) {
		for i := first; i < end && err == nil; i++ {
			content := frames[i]
			frames[i] = compress(content)
			err = check(frames[i], content)
		}
		return err
	})
	return slices.Concat(slices.Insert(frames, 0, binary.AppendUvarint(nil, uint64(len(plain)-1)))...), err
}

func trustFrame(_, _ []byte) error { return nil }

func checkFrame(frame, content []byte) error {
	if read, err := decompressor.DecodeAll(frame, make([]byte, 0, len(content))); err != nil || !bytes.Equal(read, content) {
		return errMisread
	}
	return nil
}

// appendPieces cuts data evenly into frames.
func appendPieces(frames [][]byte, data []byte) [][]byte {
	return slices.AppendSeq(frames, slices.Chunk(data, len(data)/(len(data)/longestFrame+1)+1))
}

// compress does without EncodeAll, whose channel would tie a pooled encoder to one simulation.
func compress(data []byte) []byte {
	encoder, out := encoders.take(), bytes.NewBuffer(make([]byte, 0, len(data)*2/3))
	defer encoders.keep(encoder)
	encoder.ResetContentSize(out, int64(len(data)))
	_, _ = encoder.Write(data) // a buffer never fails
	_ = encoder.Close()
	return out.Bytes()
}

func unseal(patch []byte) (steps, bytes []byte, err error) {
	r := codec.NewReader(patch)
	size, body := r.Uvarint(), r.Take(uint64(r.Len()))
	if size > maxBody {
		return nil, nil, fmt.Errorf("its body is over the limit of %d bytes", maxBody)
	} else if size > 0 {
		if body, err = decompressor.DecodeAll(body, make([]byte, 0, size)); err != nil {
			return nil, nil, err
		}
	}
	r = codec.NewReader(body)
	return r.Bytes(), r.Take(uint64(r.Len())), r.Close()
}

// together is how many chunks a core takes at a time. It hashes them while they are in its cache.
const together = 48

// inGroupsOf shares the numbers below count among idle cores, each of which has a workshop.
func inGroupsOf(size int, format chunk.Format, count int, do func(w *workshop, first, end int) error) error {
	return parallel.EachInBulk((count+size-1)/size, func(group int) error {
		w := newWorkshop(format)
		defer workshops.Put(w)
		return do(w, group*size, min((group+1)*size, count))
	})
}

func zigzag(n int) uint64   { return uint64(n<<1 ^ n>>63) }
func unzigzag(n uint64) int { return int(n>>1) ^ -int(n&1) }
