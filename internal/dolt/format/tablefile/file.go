package tablefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	prefixSize = 8
	suffixSize = chunk.AddrSize - prefixSize
	// sampleEvery is how many entries of an index stay on disk for each one that is held in memory.
	sampleEvery = 64
)

// File is a table file or an archive. It keeps a quarter of a byte per chunk in memory, and is safe for concurrent use.
type File struct {
	source source
	index  index
	// samples has every sampleEvery-th prefix.
	samples []uint64

	dictionaries Dictionaries[extent]
}

// index is what the two layouts have in common: address prefixes in sorted order, each leading to the rest.
type index struct {
	count int
	// Prefix i is at start + i*stride.
	start, stride int64
	locate        func(i int) (location, error)
}

type extent struct{ start, end int64 }

type location struct {
	suffix     []byte
	data       extent
	zstd       bool
	dictionary extent
}

// source refuses reads outside the file before it allocates for them.
type source struct {
	io.ReaderAt
	size int64
}

func (s source) read(start, n int64) ([]byte, error) {
	if start < 0 || n < 0 || n > s.size-start || n > MaxRecordSize {
		return nil, malformed("the file's index points outside it, or at an oversized chunk")
	}
	b := make([]byte, n)
	if read, err := s.ReadAt(b, start); read < len(b) {
		return nil, err
	}
	return b, nil
}

func (s source) readExtent(at extent) ([]byte, error) { return s.read(at.start, at.end-at.start) }

// scan visits count items of stride bytes in order.
func (s source) scan(start, stride int64, count int, visit func(i int, item []byte)) error {
	r := bufio.NewReaderSize(io.NewSectionReader(s, start, stride*int64(count)), min(64<<10, int(stride)*count))
	item := make([]byte, stride)
	for i := range count {
		if _, err := io.ReadFull(r, item); err != nil {
			return err
		}
		visit(i, item)
	}
	return nil
}

// Open reads the index of a file of either layout.
func Open(r io.ReaderAt, size int64) (*File, error) {
	f := &File{source: source{r, size}}
	magic, err := f.source.read(max(size-int64(len(tableMagic)), 0), min(size, int64(len(tableMagic))))
	switch {
	case err != nil:
	case string(magic) == tableMagic:
		f.index, err = readTableIndex(f.source)
	case bytes.HasSuffix(magic, []byte(archiveMagic)):
		f.index, err = readArchiveIndex(f.source)
	default:
		err = malformed("the file is neither a table file nor an archive, or it was cut short")
	}
	if err != nil {
		return nil, err
	}
	err = f.source.scan(f.index.start, f.index.stride, f.index.count, func(i int, item []byte) {
		if i%sampleEvery == 0 {
			f.samples = append(f.samples, binary.BigEndian.Uint64(item))
		}
	})
	return f, err
}

// Count is the number of chunks.
func (f *File) Count() int { return f.index.count }

// prefixes yields the entries of the index from first on, or ends with an error in *failure.
func (f *File) prefixes(first int, failure *error) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := first; i < f.index.count; {
			n := min(sampleEvery+1, f.index.count-i)
			block, err := f.source.read(f.index.start+int64(i)*f.index.stride, int64(n)*f.index.stride)
			if err != nil {
				*failure = err
				return
			}
			for item := range slices.Chunk(block, int(f.index.stride)) {
				if !yield(i, item[:prefixSize]) {
					return
				}
				i++
			}
		}
	}
}

// Has reports whether the index lists addr.
func (f *File) Has(addr chunk.Addr) (bool, error) {
	_, found, err := f.search(addr)
	return found, err
}

// Find returns the chunk at addr, if the file has it.
func (f *File) Find(addr chunk.Addr) (Record, bool, error) {
	at, found, err := f.search(addr)
	if !found {
		return Record{}, false, err
	}
	record, err := f.load(addr, at)
	return record, err == nil, err
}

func (f *File) search(addr chunk.Addr) (_ location, found bool, err error) {
	want := binary.BigEndian.Uint64(addr[:])
	sample, _ := slices.BinarySearch(f.samples, want)
	for i, prefix := range f.prefixes(max(sample-1, 0)*sampleEvery, &err) {
		if got := binary.BigEndian.Uint64(prefix); got > want {
			break
		} else if got < want {
			continue
		}
		if at, err := f.index.locate(i); err != nil || bytes.Equal(at.suffix, addr[prefixSize:]) {
			return at, err == nil, err
		}
	}
	return location{}, false, err
}

// Item is a chunk that a file lists.
type Item struct {
	Addr chunk.Addr
	file *File
	at   location
}

// Load reads the chunk.
func (it Item) Load() (Record, error) { return it.file.load(it.Addr, it.at) }

// Items yields the chunks from first up to last, of Count in address order, or ends with an error.
func (f *File) Items(first, last int) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		var failure error
		for i, prefix := range f.prefixes(first, &failure) {
			if i >= last {
				return
			}
			var at location
			if at, failure = f.index.locate(i); failure != nil {
				break
			}
			if !yield(Item{chunk.Addr(slices.Concat(prefix, at.suffix)), f, at}, nil) {
				return
			}
		}
		if failure != nil {
			yield(Item{}, failure)
		}
	}
}

func (f *File) load(addr chunk.Addr, at location) (Record, error) {
	raw, err := f.source.readExtent(at.data)
	if err != nil {
		return Record{}, err
	}
	if !at.zstd {
		return DecodeRecord(addr, raw)
	}
	dictionary, err := f.dictionaries.At(at.dictionary, func() ([]byte, error) {
		return f.source.readExtent(at.dictionary)
	})
	if err != nil {
		return Record{}, err
	}
	return dictionary.Decode(addr, raw)
}
