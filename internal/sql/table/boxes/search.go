package boxes

import (
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// A search beyond one of these is left to the index, which streams, and wastes little on so large an area. So a LIMIT
// builds little, and one search holds little memory.
const (
	hitBits, rankBits, packBits = 15, 20, 12

	mostHits, mostPacks = 1 << hitBits, 1 << packBits
	mostPageBytes       = 8 << 20
	// mostPagesBuilt leaves out split squares, whose own rows a search of the index would read too.
	mostPagesBuilt = 512
	// hitBytes is what a Hit takes, once as it is found and once in order.
	hitBytes = 2 * int(unsafe.Sizeof(Hit{}))
)

var (
	errTooWide = errors.New("the area has too many shapes")
	errLost    = errors.New("a page is lost")
	// errUnanchored is for a pack that must be built, and of which the version has other rows than its anchor.
	errUnanchored = errors.New("the version must become an anchor")
)

// search is the state of one Search. The next uses its memory again.
type search struct {
	cache  *Cache
	ctx    *sql.Context
	table  Table
	area   *geometry.Area
	view   view
	credit *credit
	// spared counts the entries of split squares, all of whose rows a search of the index would have read.
	spared int
	// near is nil until the table is read.
	near *reader

	// windows has those of each level that has been asked about, at the place that windowsAt says.
	windows   []tuple.Window
	windowsAt [tuple.TopLevel + 1]struct{ from, to int32 }

	found []Hit
	// order has a number for each that was found, which sorts as the index does and ends in its place among them.
	order []uint64
	// changes are those that may bear on what was found, the older first.
	changes                      []*change
	packs, pageBytes, pagesBuilt int
}

var searches = sync.Pool{New: func() any { return new(search) }}

// Search gives the entries whose shapes may meet an area, in the order of the index and in the memory of room. If it
// returns false, the index must be searched. That also reports any error.
func (c *Cache) Search(ctx *sql.Context, t Table, area *geometry.Area, room []Hit) ([]Hit, bool) {
	if !t.isServed() {
		return room, false
	}
	s := searches.Get().(*search)
	defer s.end()
	s.cache, s.ctx, s.table, s.area = c, ctx, t, area
	var err error
	if s.view, err = c.viewOf(s); err == nil {
		err = s.visit(&s.view.anchor.plane, tuple.Plane)
	}
	if errors.Is(err, errUnanchored) {
		s.forget()
		if s.view, err = c.anchorAt(&s.table, s.view); err == nil {
			err = s.visit(&s.view.anchor.plane, tuple.Plane)
		}
	}
	if err != nil {
		return room, false
	}
	s.credit.earn(s.spared + len(s.found))
	s.note(s.view.changes)
	return s.hits(room), true
}

func (s *search) forget() {
	clear(s.found)
	clear(s.changes)
	s.found, s.order, s.changes, s.packs, s.pageBytes, s.spared = s.found[:0], s.order[:0], s.changes[:0], 0, 0, 0
}

func (s *search) end() {
	s.forget()
	*s = search{windows: s.windows[:0], found: s.found, order: s.order, changes: s.changes}
	searches.Put(s)
}

func (s *search) reader() *reader {
	if s.near == nil {
		s.near = s.table.newReader(s.ctx)
	}
	return s.near
}

// touches is true of the cells that a search of the index selects, and of every square around one of those.
func (s *search) touches(square tuple.Square) bool {
	const wholeGlobe = 53 // from this level on, a cell may have all longitudes
	level := min(square.Level, wholeGlobe)
	if s.area.Boxes[0].Globe == nil {
		level = 0
	}
	at := &s.windowsAt[level]
	if at.to == 0 {
		at.from = int32(len(s.windows))
		for box := range Rectangles(s.area, level) {
			s.windows = append(s.windows, box.Window())
		}
		at.to = int32(len(s.windows))
	}
	for i := at.from; i < at.to; i++ {
		if s.windows[i].Touches(square) {
			return true
		}
	}
	return false
}

func (s *search) visit(r *region, square tuple.Square) error {
	p, err := s.gatherOwn(r, square)
	if err != nil || !p.isSplit {
		return err
	}
	s.spared += p.entries
	same := region{edition: p.name.edition}
	for i := range 4 {
		quarter, inner := square.Quarter(i), &same
		if !s.touches(quarter) {
			continue
		}
		if r.quarters != nil {
			inner = &r.quarters[i]
		}
		if err := s.visit(inner, quarter); err != nil {
			return err
		}
	}
	return nil
}

// gatherOwn looks in the pack of a region, which it builds if need be, and returns that.
func (s *search) gatherOwn(r *region, square tuple.Square) (*pack, error) {
	const mostWaits = 3
	before := len(s.found)
	for range mostWaits {
		p, patch := s.cache.packOf(r, square)
		if p != nil && (p.isSplit || r.quarters == nil) && !p.isDue() {
			if err := s.gather(p); err == nil || !errors.Is(err, errLost) {
				s.note(patch)
				return p, err
			}
			clear(s.found[before:])
			s.found, s.order = s.found[:before], s.order[:before]
		}
		if p, err := s.build(r, square); err != nil {
			return nil, err
		} else if p != nil {
			return p, s.gather(p)
		}
	}
	return nil, errLost
}

// build makes the pack of a region from the version that is searched. It returns nil if another search has done so.
func (s *search) build(r *region, square tuple.Square) (*pack, error) {
	name := packName{r.edition, square}
	switch {
	case s.pagesBuilt >= mostPagesBuilt:
		return nil, errTooWide
	case !s.maySpend(s.cache.splitAbove):
		return nil, errUnearned
	case slices.ContainsFunc(s.view.changes, func(c change) bool { return square.Holds(c.square) }):
		return nil, errUnanchored
	}
	mustSplit := r.quarters != nil
	p, err := s.cache.once(s.ctx, name, func() (*pack, error) { return s.cache.build(s.reader(), name, mustSplit) })
	switch {
	case p == nil && err != nil: // so that what keeps failing is seldom tried
		s.credit.spend(s.cache.splitAbove)
	case p == nil:
	case p.isTooLarge:
		s.credit.spend(s.cache.mostInPack / entriesPerRow)
	case p.isSplit:
		s.credit.spend(p.entries + s.cache.splitAbove/entriesPerRow)
	default:
		s.credit.spend(p.entries)
		s.pagesBuilt += len(p.pages)
	}
	return p, err
}

func (s *search) gather(p *pack) error {
	if len(p.pages) == 0 && !p.isTooLarge {
		return nil
	}
	if s.packs++; p.isTooLarge || s.packs == mostPacks {
		return errTooWide
	}
	top := len(p.layers) - 1
	return s.gatherUnder(p, top, 0)
}

// gatherUnder looks at the extents of one branch of a pack's tree.
func (s *search) gatherUnder(p *pack, layer, first int) (err error) {
	extents := p.layers[layer]
	for i := first; i < min(first+1<<fanoutBits, len(extents)) && err == nil; i++ {
		switch {
		case !s.area.MayMeet(&extents[i]):
		case layer > 0:
			err = s.gatherUnder(p, layer-1, i<<fanoutBits)
		default:
			err = s.gatherFrom(s.cache.pageOf(p, i))
		}
	}
	return err
}

func (s *search) gatherFrom(p page) error {
	if p == nil {
		return errLost
	}
	before := len(s.found)
	var extent geometry.Extent
	for i := range p.count() {
		if p.extent(i, &extent); !s.area.MayMeet(&extent) {
			continue
		}
		hit, rank := p.hit(i)
		if !extent.IsKnownIn(s.area.SRID) && !s.touches(squareOf(hit.Entry)) {
			continue
		}
		// Packs are visited in the order of their cells, and no cell is in two.
		level, place := uint64(rank>>24), uint64(rank%(1<<rankBits))
		s.order = append(s.order, ((level<<packBits|uint64(s.packs))<<rankBits|place)<<hitBits|uint64(len(s.found)))
		hit.IsInside = s.area.Encloses(&extent)
		s.found = append(s.found, hit)
	}
	for i := before; i < len(s.found); i++ {
		s.found[i].touch()
	}
	if len(s.found) > before {
		s.pageBytes += len(p)
	}
	if len(s.found) > mostHits || s.pageBytes > mostPageBytes || !s.mayKeep() {
		return errTooWide
	}
	return turns.SmallStep(s.ctx)
}

// mayKeep asks for the memory of what was found. It stays until the last row has been read, at the client's pace.
func (s *search) mayKeep() bool {
	size := int64(s.pageBytes + len(s.found)*hitBytes)
	return size < memory.Large || memory.ClientOf(s.ctx).Borrow(size)
}

func (s *search) note(changes []change) {
	for i := range changes {
		if s.touches(changes[i].square) {
			s.changes = append(s.changes, &changes[i])
		}
	}
}

// hits sorts what was found, and applies the changes.
func (s *search) hits(room []Hit) []Hit {
	slices.Sort(s.order)
	hits := slices.Grow(room, len(s.order))
	for _, number := range s.order {
		hits = append(hits, s.found[number%mostHits])
	}
	order := s.table.Index.Order
	for _, c := range s.changes {
		at, isThere := slices.BinarySearchFunc(hits, c.entry, func(h Hit, entry tuple.Tuple) int {
			return order.Compare(h.Entry, entry)
		})
		switch belongs := !c.isGone && s.area.MayMeet(&c.extent); {
		case isThere && belongs:
			hits[at] = Hit{Entry: c.entry}
		case isThere:
			hits = slices.Delete(hits, at, at+1)
		case belongs:
			hits = slices.Insert(hits, at, Hit{Entry: c.entry})
		}
	}
	return hits
}
