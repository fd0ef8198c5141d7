package tree

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// MaxBlobSize is MySQL's largest packet, and so the largest value that a client can send or read.
	MaxBlobSize = 1 << 30

	blobLeafSize = 4000
	blobFanOut   = blobLeafSize / chunk.AddrSize
	// blobsAhead is how many full inner nodes have their leaves sent for together.
	blobsAhead = maxWindow / 2 / blobFanOut
)

// BlobAdmission may delay or refuse the reading of a value of about size bytes.
type BlobAdmission func(ctx context.Context, size int64) error

type admissionKey struct{}

// WithBlobAdmission makes ReadBlob ask admit before it takes memory for a value of more than one chunk.
func WithBlobAdmission(ctx context.Context, admit BlobAdmission) context.Context {
	return context.WithValue(ctx, admissionKey{}, admit)
}

func admitBlob(ctx context.Context, root serial.Node) error {
	admit, found := ctx.Value(admissionKey{}).(BlobAdmission)
	if !found {
		return nil
	}
	return admit(ctx, int64(min(root.Total, MaxBlobSize/blobLeafSize))*blobLeafSize)
}

// ReadBlob returns the bytes, text or JSON document at addr. The zero address is the empty value.
// Callers must not change the result.
func ReadBlob(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) ([]byte, error) {
	if addr.IsZero() {
		return []byte{}, nil
	}
	return appendBlob(ctx, nil, chunks, addr, math.MaxInt)
}

func appendBlob(ctx context.Context, dst []byte, chunks chunk.Getter, addr chunk.Addr, parentLevel int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	n, err := serial.DecodeNode(data)
	switch {
	case err != nil:
		return nil, fmt.Errorf("chunk %s: %w", addr, err)
	case int(n.Level) >= parentLevel || len(n.Values) == 0 && parentLevel != math.MaxInt,
		// The inner nodes of an indexed JSON document are keyed by position.
		n.Kind != serial.KindBlob && (n.Kind != serial.KindAddressMap || n.Level == 0):
		return nil, fmt.Errorf("%w: chunk %s is not part of a blob", serial.ErrMalformed, addr)
	case n.Level == 0 && len(dst)+len(n.Values) > MaxBlobSize:
		return nil, fmt.Errorf("%w: a value has over %d bytes", ErrTooLarge, MaxBlobSize)
	case n.Level == 0 && dst == nil:
		return n.Values, nil // it has no spare capacity, so appending copies it
	case n.Level == 0:
		return append(dst, n.Values...), nil
	}
	if parentLevel == math.MaxInt {
		if err := admitBlob(ctx, n); err != nil {
			return nil, err
		}
	}
	dst = slices.Grow(dst, min(len(n.Values)/chunk.AddrSize, blobFanOut)*blobLeafSize)
	children := blobChildren(nil, n)
	for i, prefetched := 0, 0; i < len(children); i++ {
		// Inner nodes are taken a few at a time, with their leaves, and before those of the last few have run out.
		if remote := chunk.Cold(chunks); remote != nil && n.Level == 1 && prefetched == 0 {
			remote.Prefetch(children[i:])
			prefetched = len(children)
		} else if remote != nil && n.Level > 1 && prefetched <= i+blobsAhead {
			remote.Prefetch(children[i:])
			from := max(prefetched, i)
			prefetched = min(from+blobsAhead, len(children))
			if err := PrefetchBlobs(ctx, chunks, children[from:prefetched]); err != nil {
				return nil, err
			}
		}
		if dst, err = appendBlob(ctx, dst, chunks, children[i], int(n.Level)); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func blobChildren(dst []chunk.Addr, n serial.Node) []chunk.Addr {
	for child := range slices.Chunk(n.Values, chunk.AddrSize) {
		dst = append(dst, chunk.Addr(child))
	}
	return dst
}

// PrefetchBlobs sends for the top two levels of some blobs, as far as a window goes. It waits for the first level.
func PrefetchBlobs(ctx context.Context, chunks chunk.Getter, blobs []chunk.Addr) error {
	remote := chunk.Cold(chunks)
	if remote == nil {
		return nil
	}
	remote.Prefetch(blobs)
	var children []chunk.Addr
	for i := 0; i < len(blobs) && len(children) < maxWindow/2; i++ {
		data, err := chunks.Get(ctx, blobs[i])
		if err != nil {
			return err
		}
		if n, err := serial.DecodeNode(data); err == nil && n.Level > 0 {
			children = blobChildren(children, n)
		}
	}
	remote.Prefetch(children)
	return nil
}

// WriteBlob stores data, which it does not keep. The empty value has the zero address.
func WriteBlob(ctx context.Context, out chunk.Putter, data []byte) (chunk.Addr, error) {
	if len(data) == 0 {
		return chunk.Addr{}, nil
	}
	if len(data) > MaxBlobSize {
		return chunk.Addr{}, fmt.Errorf("%w: a value of %d bytes is over the limit of %d", ErrTooLarge, len(data), MaxBlobSize)
	}
	level, span := uint8(0), blobLeafSize
	for len(data) > blobLeafSize && span <= len(data) {
		level, span = level+1, span*blobFanOut
	}
	return writeBlob(ctx, out, data, level, span)
}

// writeBlob writes a node of a level at which one node holds up to span bytes.
func writeBlob(ctx context.Context, out chunk.Putter, data []byte, level uint8, span int) (chunk.Addr, error) {
	leaves := func(data []byte) int { return (len(data) + blobLeafSize - 1) / blobLeafSize }
	n := serial.Node{Kind: serial.KindBlob, Level: level, Total: uint64(leaves(data))}
	if level == 0 {
		n.Values = data
		return out.Put(ctx, n.Encode())
	}
	previous := 0
	for part := range slices.Chunk(data, span/blobFanOut) {
		addr, err := writeBlob(ctx, out, part, level-1, span/blobFanOut)
		if err != nil {
			return chunk.Addr{}, err
		}
		n.Values, n.Counts = append(n.Values, addr[:]...), binary.AppendVarint(n.Counts, int64(leaves(part)-previous))
		previous = leaves(part)
	}
	return out.Put(ctx, n.Encode())
}
