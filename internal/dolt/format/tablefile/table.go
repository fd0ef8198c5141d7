package tablefile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A table file of N chunks:
//
//	records
//	N × address-prefix(8) record-number(4), sorted
//	N × record-length(4)
//	N × address-suffix(12)
//	N(4) uncompressed-bytes(8) magic(8)
const (
	tableMagic      = "\xff\xb5\xd8\xc2\x24\x63\xee\x50"
	tableFooterSize = 20
	tablePrefixSize = prefixSize + 4
)

func readTableIndex(s source) (index, error) {
	footer, err := s.read(s.size-tableFooterSize, tableFooterSize)
	if err != nil {
		return index{}, err
	}
	count := int64(binary.BigEndian.Uint32(footer))
	suffixes := s.size - tableFooterSize - count*suffixSize
	lengths := suffixes - count*4
	prefixes := lengths - count*tablePrefixSize
	if prefixes < 0 {
		return index{}, malformed("a table file of %d bytes claims %d chunks", s.size, count)
	}
	var starts []int64 // of every sampleEvery-th record
	var end int64
	err = s.scan(lengths, 4, int(count), func(i int, length []byte) {
		if i%sampleEvery == 0 {
			starts = append(starts, end)
		}
		end += int64(binary.BigEndian.Uint32(length))
	})
	if err == nil && end != prefixes {
		err = malformed("a table file has %d bytes of records and its index lists %d", prefixes, end)
	}
	locate := func(i int) (at location, err error) {
		b, err := s.read(prefixes+int64(i)*tablePrefixSize+prefixSize, 4)
		if err != nil {
			return at, err
		}
		record := int64(binary.BigEndian.Uint32(b))
		if record >= count {
			return at, malformed("a table file lists record %d of %d", record, count)
		}
		skipped := record % sampleEvery
		if b, err = s.read(lengths+4*(record-skipped), 4*(skipped+1)); err != nil {
			return at, err
		}
		for at.data.end = starts[record/sampleEvery]; len(b) > 0; b = b[4:] {
			at.data = extent{at.data.end, at.data.end + int64(binary.BigEndian.Uint32(b))}
		}
		at.suffix, err = s.read(suffixes+record*suffixSize, suffixSize)
		return at, err
	}
	return index{count: int(count), start: prefixes, stride: tablePrefixSize, locate: locate}, err
}

// Writer streams a table file. It holds the index, 24 bytes for each chunk.
type Writer struct {
	out          io.Writer
	addrs        []chunk.Addr
	lengths      []byte
	uncompressed uint64
	buf          []byte
}

// NewWriter starts a table file.
func NewWriter(out io.Writer) *Writer { return &Writer{out: out} }

// Add writes a chunk, which must not be in the file yet.
func (w *Writer) Add(addr chunk.Addr, packed chunk.Packed) error {
	size, _ := binary.Uvarint(packed) // a Snappy block starts with its uncompressed length
	w.buf = AppendRecord(w.buf[:0], packed)
	w.addrs, w.lengths = append(w.addrs, addr), binary.BigEndian.AppendUint32(w.lengths, uint32(len(w.buf)))
	w.uncompressed += size
	_, err := w.out.Write(w.buf)
	return err
}

// Finish writes the index.
func (w *Writer) Finish() error {
	order := make([]uint32, len(w.addrs))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int {
		return cmp.Or(bytes.Compare(w.addrs[a][:prefixSize], w.addrs[b][:prefixSize]), cmp.Compare(a, b))
	})
	tail := make([]byte, 0, len(order)*(tablePrefixSize+4+suffixSize)+tableFooterSize)
	for _, record := range order {
		tail = binary.BigEndian.AppendUint32(append(tail, w.addrs[record][:prefixSize]...), record)
	}
	tail = appendSuffixes(append(tail, w.lengths...), w.addrs)
	tail = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(tail, uint32(len(order))), w.uncompressed)
	_, err := w.out.Write(append(tail, tableMagic...))
	return err
}

// ID is the name that Dolt gives a table file of these chunks, in this order.
func ID(addrs []chunk.Addr) chunk.Addr { return serial.Format{}.Hash(appendSuffixes(nil, addrs)) }

func appendSuffixes(dst []byte, addrs []chunk.Addr) []byte {
	for _, addr := range addrs {
		dst = append(dst, addr[prefixSize:]...)
	}
	return dst
}
