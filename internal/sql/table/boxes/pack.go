package boxes

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// edition stands for the rows of a square at some moment, and for those of each square inside it.
type edition uint64

// packName always stands for the same entries and rows, whichever version they are read from.
type packName struct {
	edition edition
	square  tuple.Square
}

func (n packName) addr() (addr chunk.Addr) {
	x, y := n.square.Corner()
	first := scramble(scramble(scramble(uint64(n.edition)<<8|uint64(n.square.Level))^x) ^ y)
	binary.LittleEndian.PutUint64(addr[:], first)
	return addr
}

// scramble gives each number another, whose bits all depend on all of its own.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A pack's tree has 1<<fanoutBits extents under each.
const fanoutBits = 3

// pack is what stays in memory of a tree of boxes: all but its pages.
type pack struct {
	name    packName
	isSplit bool
	entries int
	// isTooLarge marks one that has no pages, since its entries are left to the index.
	isTooLarge bool
	// layers begins with the extent of each page, and ends with few.
	layers [][]geometry.Extent
	pages  []pageRecord
	// serial tells its pages from those of all other packs, even of the same name.
	serial uint64
	// position is that of the pages in the file, or negative.
	position int64
	// patience is zero unless the node lacked some rows. After so many searches they may have come.
	patience int32
	searches atomic.Int32
}

type pageRecord struct{ end, checksum uint32 }

func (p *pack) bytes() int {
	const overhead, forEachPage = 256, 8 + geometry.ExtentSize*8/7
	return overhead + forEachPage*len(p.pages)
}

func (p *pack) pageName(i int) (addr chunk.Addr) {
	binary.LittleEndian.PutUint64(addr[:], scramble(p.serial<<20|uint64(i)))
	return addr
}

func (p *pack) isDue() bool { return p.patience > 0 && p.searches.Add(1) > p.patience }

// find returns nil for a pack that is not kept.
func (c *Cache) find(name packName) *pack {
	if p, found := c.packs.Get(name.addr()); found && p.name == name {
		return p
	}
	return nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pageOf returns nil for one that is lost or damaged.
func (c *Cache) pageOf(p *pack, i int) page {
	if kept := c.pages.Kept(p.pageName(i)); kept != nil {
		return kept
	} else if p.position < 0 {
		c.pageBytes.Add(unspilledBytes)
		return nil
	}
	var start uint32
	if i > 0 {
		start = p.pages[i-1].end
	}
	data := make([]byte, p.pages[i].end-start)
	if !c.file.read(data, p.position+int64(start)) || crc32.Checksum(data, castagnoli) != p.pages[i].checksum {
		return nil
	}
	if c.pages.Wants(p.pageName(i)) {
		c.pages.Keep(p.pageName(i), data)
	}
	return data
}

// page has some entries that lie close together, with their rows:
//
//	count | extent ... | rank, start, key's start, value's start, end ... | entry, key, value ...
//
// The numbers are little-endian u32. A rank has the level of an entry in its high byte, and below that its place in
// the pack, in the order of the index.
type page []byte

const countSize, slotSize = 4, 20

func (p page) count() int { return int(binary.LittleEndian.Uint32(p)) }

func (p page) extent(i int, into *geometry.Extent) {
	into.Read((*[geometry.ExtentSize]byte)(p[countSize+i*geometry.ExtentSize:]))
}

func (p page) hit(i int) (hit Hit, rank uint32) {
	slot := p[countSize+p.count()*geometry.ExtentSize+i*slotSize:][:slotSize]
	start, key := binary.LittleEndian.Uint32(slot[4:]), binary.LittleEndian.Uint32(slot[8:])
	value, end := binary.LittleEndian.Uint32(slot[12:]), binary.LittleEndian.Uint32(slot[16:])
	if hit.Entry = tuple.Tuple(p[start:key:key]); key < value {
		hit.Row = layout.Row{Key: tuple.Tuple(p[key:value:value]), Value: tuple.Tuple(p[value:end:end])}
	}
	return hit, binary.LittleEndian.Uint32(slot)
}

// touch sends for the bytes of a hit, so that the waits for those of several overlap.
func (h *Hit) touch() {
	if value := h.Row.Value; len(value) > 0 {
		chunk.Touch(value)
		runtime.KeepAlive(h.Row.Key[0] + value[len(value)-1])
	}
}

// item is an entry on its way into a page.
type item struct {
	Hit
	extent geometry.Extent
	rank   uint32
}

func newPage(items []*item) page {
	at := countSize + len(items)*(geometry.ExtentSize+slotSize)
	size := at
	for _, it := range items {
		size += len(it.Entry) + len(it.Row.Key) + len(it.Row.Value)
	}
	p := binary.LittleEndian.AppendUint32(make([]byte, 0, size), uint32(len(items)))
	for _, it := range items {
		p = it.extent.Append(p)
	}
	for _, it := range items {
		p = binary.LittleEndian.AppendUint32(p, uint32(it.Entry[0])<<24|it.rank)
		for _, part := range [...]tuple.Tuple{nil, it.Entry, it.Row.Key, it.Row.Value} {
			at += len(part)
			p = binary.LittleEndian.AppendUint32(p, uint32(at))
		}
	}
	for _, it := range items {
		p = append(append(append(p, it.Entry...), it.Row.Key...), it.Row.Value...)
	}
	return p
}

// halfOf is where to cut so many pages, so that each part fills whole branches of the tree.
func halfOf(pages int) int { return 1 << (bits.Len(uint(pages-1)) - 1) }
