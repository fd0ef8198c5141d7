package diskcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A segment is two files. One has records: length(4) checksum(8) packed chunk. The other lists them, so that neither
// a start nor an eviction has to read the chunks: address(20) offset(4).
const (
	headerSize = 12
	keySize    = chunk.AddrSize + 4
	keysSuffix = ".keys"
	nameFormat = "%d-%08x"

	// leastWeight is what a small chunk counts for. It keeps the index's memory under 3% of the limit.
	leastWeight = 1 << 10
	// usualRecord is enough to get nearly any record in one read.
	usualRecord = 4 << 10
	maxRecord   = 2 * chunk.MaxSize
)

func weightOf(length int) int64 { return int64(max(headerSize+length+keySize, leastWeight)) }

type segment struct {
	kind       queueKind
	number     uint32
	data, keys *os.File
	// writers counts the records that have their room and are not yet written.
	writers sync.WaitGroup

	// These are under the cache's lock.
	end, weight int64
	records     int
}

func createSegment(dir string, kind queueKind, number uint32) (*segment, error) {
	if err := os.Mkdir(dir, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return openSegment(dir, kind, number, os.O_CREATE|os.O_TRUNC)
}

func openSegment(dir string, kind queueKind, number uint32, flags int) (_ *segment, err error) {
	s, path := &segment{kind: kind, number: number}, filepath.Join(dir, fmt.Sprintf(nameFormat, kind, number))
	if s.data, err = os.OpenFile(path, os.O_RDWR|flags, 0o600); err != nil {
		return nil, err
	}
	if s.keys, err = os.OpenFile(path+keysSuffix, os.O_RDWR|flags, 0o600); err != nil {
		return nil, errors.Join(err, s.data.Close(), os.Remove(path))
	}
	data, dataErr := s.data.Stat()
	keys, keysErr := s.keys.Stat()
	if err := errors.Join(dataErr, keysErr); err != nil {
		s.close()
		return nil, err
	}
	s.end, s.records = data.Size(), int(keys.Size()/keySize)
	s.weight = max(s.end+keys.Size(), int64(s.records)*leastWeight)
	return s, nil
}

func (s *segment) close() {
	s.writers.Wait()
	_ = s.data.Close()
	_ = s.keys.Close()
}

func checksum(addr chunk.Addr, packed []byte) uint64 { return xxh3.Hash(addr[:]) ^ xxh3.Hash(packed) }

func (s *segment) write(addr chunk.Addr, packed chunk.Packed, offset int64, number int) error {
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, headerSize+len(packed)), uint32(len(packed)))
	record = append(binary.LittleEndian.AppendUint64(record, checksum(addr, packed)), packed...)
	if _, err := s.data.WriteAt(record, offset); err != nil {
		return err
	}
	_, err := s.keys.WriteAt(binary.LittleEndian.AppendUint32(addr[:], uint32(offset)), int64(number)*keySize)
	return err
}

// read returns nil unless the record at offset is the chunk, unharmed. A short read fails the checksum like any damage.
func (s *segment) read(addr chunk.Addr, offset int64) chunk.Packed {
	record := make([]byte, usualRecord)
	_, _ = s.data.ReadAt(record, offset)
	size := headerSize + int(binary.LittleEndian.Uint32(record))
	if size > maxRecord {
		return nil
	}
	if size > usualRecord {
		record = slices.Grow(record, size-usualRecord)[:size]
		_, _ = s.data.ReadAt(record[usualRecord:], offset+usualRecord)
	}
	if packed := record[headerSize:size]; checksum(addr, packed) == binary.LittleEndian.Uint64(record[4:]) {
		return packed
	}
	return nil
}

// listed yields the segment's records from its list of keys, as far as that is readable. The segment must be closed to
// new records.
func (s *segment) listed() iter.Seq2[chunk.Addr, place] {
	return func(yield func(chunk.Addr, place) bool) {
		s.writers.Wait()
		list := make([]byte, min(s.records, maxSegment/leastWeight)*keySize)
		n, _ := s.keys.ReadAt(list, 0)
		for item := range slices.Chunk(list[:n-n%keySize], keySize) {
			offset := binary.LittleEndian.Uint32(item[chunk.AddrSize:])
			if !yield(chunk.Addr(item), newPlace(s.number, int64(offset), 0)) {
				return
			}
		}
	}
}
