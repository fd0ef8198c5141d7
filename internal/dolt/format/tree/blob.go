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
)

// BlobAdmission may delay or refuse the reading of a value of about size bytes.
type BlobAdmission func(ctx context.Context, size int64) error

type admissionKey struct{}

// maxDryRunBlob is the largest value that a dry run reads. It drops the value at once, so it needs no admission.
const maxDryRunBlob = 1 << 20

// WithBlobAdmission makes ReadBlob ask admit before it takes memory for a value of more than one chunk.
func WithBlobAdmission(ctx context.Context, admit BlobAdmission) context.Context {
	return context.WithValue(ctx, admissionKey{}, admit)
}

func admitBlob(ctx context.Context, root serial.Node) error {
	size := int64(min(root.Total, MaxBlobSize/blobLeafSize)) * blobLeafSize
	admit, found := ctx.Value(admissionKey{}).(BlobAdmission)
	switch dry := chunk.IsDryRun(ctx); {
	case dry && size > maxDryRunBlob:
		return chunk.ErrPostponed
	case dry || !found:
		return nil
	}
	return admit(ctx, size)
}

// ReadBlob returns the bytes, text or JSON document at addr. The zero address is the empty value.
// Callers must not change the result.
func ReadBlob(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) ([]byte, error) {
	if addr.IsZero() {
		return []byte{}, nil
	}
	return appendBlob(ctx, nil, chunks, addr, math.MaxInt)
}

func appendBlob(
	ctx context.Context, dst []byte, chunks chunk.Getter, addr chunk.Addr, parentLevel int,
) ([]byte, error) {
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
	for child, err := range chunk.Prefetching(ctx, chunks, chunk.Each(blobChildren(n)), blobReads(chunks)) {
		if err == nil {
			dst, err = appendBlob(ctx, dst, chunks, child, int(n.Level))
		}
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func blobChildren(n serial.Node) (children []chunk.Addr) {
	for child := range slices.Chunk(n.Values, chunk.AddrSize) {
		children = append(children, chunk.Addr(child))
	}
	return children
}

// blobReads reads a part of a blob, and keeps none of it.
func blobReads(chunks chunk.Getter) chunk.Reads[chunk.Addr] {
	return func(ctx context.Context, addr chunk.Addr) error {
		data, err := chunks.Get(ctx, addr)
		if err != nil {
			return err
		}
		n, err := serial.DecodeNode(data)
		if err != nil || n.Level == 0 {
			return err
		}
		return PrefetchBlobs(ctx, chunks, blobChildren(n))
	}
}

// PrefetchBlobs brings some blobs to this node together.
func PrefetchBlobs(ctx context.Context, chunks chunk.Getter, blobs []chunk.Addr) error {
	_, err := chunk.Prefetch(ctx, chunks, blobs, blobReads(chunks))
	return err
}

// WriteBlob stores data, which it does not keep. The empty value has the zero address.
func WriteBlob(ctx context.Context, out chunk.Putter, data []byte) (chunk.Addr, error) {
	if len(data) == 0 {
		return chunk.Addr{}, nil
	}
	if len(data) > MaxBlobSize {
		return chunk.Addr{}, fmt.Errorf("%w: a value of %d bytes is over the limit of %d",
			ErrTooLarge, len(data), MaxBlobSize)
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
