package transfer

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A store keeps each version of a chunk as a delta on one base, so the deltas of a line of commits repeat each other.
// On each link, parts of kind partHistory are squeezed with Zstandard, which takes those repeats out again. They are
// few bytes for the work of checking them, so this does not slow a fast link.

// The first thoroughBytes of a copy, which is all of most catch-ups, are squeezed harder. That saves 4% there, and
// under 1% of a long copy, at two and a half times the work.
const thoroughBytes = 16 << 20

var thoroughSqueezer, quickSqueezer = newSqueezer(zstd.SpeedDefault), newSqueezer(zstd.SpeedFastest)

func newSqueezer(level zstd.EncoderLevel) func() *zstd.Encoder {
	return sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, // the options are valid
			zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4),
			zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return encoder
	})
}

var unsqueezer = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, // the options are valid
		zstd.WithDecoderMaxMemory(maxPart), zstd.WithDecoderConcurrency(2))
	return decoder
})

// sendPart sends the part at an offset of a shipment.
func sendPart(conn carrier, id uint64, offset int64, p part) error {
	header := appendNumbers(nil, id, uint64(offset))
	if p.kind() != partHistory {
		return conn.Send(kindPart, header, p)
	}
	buffer := partBuffer()
	defer partBuffers.Put(buffer)
	squeezer := quickSqueezer
	if offset < thoroughBytes {
		squeezer = thoroughSqueezer
	}
	*buffer = squeezer().EncodeAll(p, (*buffer)[:0])
	return conn.Send(kindSqueezed, header, *buffer)
}

// takeSqueezed is takePart for the body of a frame of kindSqueezed.
func (s *session) takeSqueezed(body []byte) (err error) {
	header := min(len(body), 2*idSize)
	buffer := partBuffer()
	defer partBuffers.Put(buffer)
	if *buffer, err = unsqueezer().DecodeAll(body[header:], append((*buffer)[:0], body[:header]...)); err != nil {
		return fmt.Errorf("part of a copy: %w", err)
	}
	return s.takePart(*buffer)
}
