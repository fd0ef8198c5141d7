package patch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Item is a new chunk, and the old ones that it probably has its content from, in the order of their tree. A wrong
// guess costs only bytes. A chunk with a Lineage is not compared with them.
type Item struct {
	chunk.Chunk
	Sources []Source
}

// Source is an old chunk. It has its Data only if that has been read.
type Source struct {
	chunk.Chunk
	// Parent, unless it is zero, has the chunk at Place among its children.
	Parent chunk.Addr
	Place  int32
	// IsMerged marks the sources from the second parent of a merge, which follow the others.
	IsMerged bool
}

// FirstMerged counts the sources before those that are merged.
func FirstMerged(sources []Source) int {
	return sort.Search(len(sources), func(i int) bool { return sources[i].IsMerged })
}

// Make returns the patch for items, which must have their Data and fit in a Budget. It is shortest if parents come
// before their children. It does without the sources that old lacks. If the items are many it uses idle cores, so old
// must be safe for concurrent use.
func Make(ctx context.Context, format chunk.Format, old chunk.Getter, items []Item) ([]byte, error) {
	m := maker{format: format, items: items}
	plain, err := m.make(ctx, old)
	if err != nil {
		return nil, err
	}
	return seal(plain, trustFrame)
}

// MakeAndCheck is Make that also returns what Apply would give, and has made sure of that. It costs far less than Apply,
// since it neither reads the sources again nor hashes.
func MakeAndCheck(ctx context.Context, format chunk.Format, old chunk.Getter, items []Item) ([]byte, Result, error) {
	m := maker{format: format, items: items, Result: Result{Edits: make([]chunk.Edit, len(items))}}
	plain, err := m.make(ctx, old)
	if err != nil {
		return nil, Result{}, err
	}
	var sealed []byte
	compress := func() (err error) {
		sealed, err = seal(plain, checkFrame)
		return err
	}
	readBack := func() error { return m.check(plain) }
	const worthACore = 200
	if len(items) < parallel.Grain(worthACore) {
		err = cmp.Or(readBack(), compress())
	} else {
		err = parallel.All(readBack, compress)
	}
	if err == nil {
		m.Signposts = m.read.signposts(m.Chunks, len(sealed))
	}
	return sealed, m.Result, err
}

var errMisread = errors.New("internal error: a patch does not read as it was written")

type maker struct {
	format chunk.Format
	items  []Item
	// Result has Edits only if they are wanted.
	Result
	// read is the patch as check has read it back.
	read plan
	// Item i is made by scripts[i] from sources[i].
	scripts []script
	sources [][]Source
	places  itemPlaces
	budget  Budget
}

// make returns a plain patch.
func (m *maker) make(ctx context.Context, old chunk.Getter) ([]byte, error) {
	count := len(m.items)
	m.Chunks = make([]chunk.Chunk, count)
	m.places = newItemPlaces(m.Chunks)
	for i, it := range m.items {
		m.Chunks[i] = chunk.Chunk{Addr: it.Addr, Data: it.Data}
		m.places.add(int32(i))
	}
	m.scripts, m.sources = make([]script, count), make([][]Source, count)
	const worthACore = 10
	err := parallel.InShares(count, parallel.Grain(worthACore), func(first, end int) (err error) {
		w := newWorkshop(m.format)
		defer workshops.Put(w)
		for i := first; i < end && err == nil; i++ {
			err = m.makeItem(ctx, old, w, i)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return join(m.list()), nil
}

// list joins the items to the two halves of a body.
func (m *maker) list() (steps, bytes []byte) {
	const usualHead = 12
	count := len(m.scripts)
	stepsSize, bytesSize := usualHead*count, MaxSources*chunk.AddrSize
	for _, s := range m.scripts {
		stepsSize, bytesSize = stepsSize+len(s.steps), bytesSize+len(s.bytes)
	}
	all := lister{numbers: make(map[chunk.Addr]int, count/8), lastPlaces: make([]int32, 0, 2*count)}
	all.steps, all.bytes = make([]byte, 0, stepsSize), make([]byte, 0, bytesSize)
	for i, s := range m.scripts {
		all.add(int32(i), m.sources[i], s)
	}
	return all.steps, all.bytes
}

func (m *maker) makeItem(ctx context.Context, old chunk.Getter, w *workshop, i int) (err error) {
	data := m.items[i].Data
	if err := m.budget.Make(len(data)); err != nil {
		return err
	}
	chunk.Touch(data)
	if m.sources[i], err = w.gather(ctx, old, m.items[i].Sources, &m.budget); err != nil {
		return err
	}
	author := writer{script: &w.draft, workshop: w, chunks: m.Chunks, places: &m.places, own: int32(i), lineage: m.items[i].Lineage}
	m.scripts[i], m.sources[i], err = author.write(m.sources[i])
	if err == nil && m.Edits != nil && len(m.sources[i]) > 0 {
		m.Edits[i], err = w.edit(m.sources[i][w.chief()].Addr, data)
	}
	return err
}

// check reads the patch back. Each script has been run already, so what is left to see is that it will be run as it was
// written, and on the same sources.
func (m *maker) check(patch []byte) error {
	m.read = plan{}
	read := &m.read
	if err := read.parse(patch); err != nil {
		return err
	}
	meant := make([]*Source, 0, len(read.sources))
	for _, sources := range m.sources {
		for i := range sources {
			meant = append(meant, &sources[i])
		}
	}
	same := len(read.items) == len(m.items) && len(read.sources) == len(meant)
	for i := 0; same && i < len(read.items); i++ {
		got, want := &read.items[i], &m.scripts[i]
		same = int(got.endSource-got.firstSource) == len(m.sources[i]) && bytes.Equal(got.steps, want.steps) &&
			bytes.Equal(got.bytes, want.bytes) && slices.Equal(got.links, want.links)
	}
	same = same && m.openParents(read.sources, meant) == nil
	for i := 0; same && i < len(meant); i++ {
		s := &read.sources[i]
		found, _ := read.find(s)
		same = found && s.addr == meant[i].Addr
	}
	if !same {
		return errMisread
	}
	return nil
}

// openParents gives each source that has others in it the bytes that are meant.
func (m *maker) openParents(read []source, meant []*Source) error {
	const worthACore = 200
	return parallel.InShares(len(read), parallel.Grain(worthACore), func(first, end int) (err error) {
		for i := first; i < end && err == nil; i++ {
			if read[i].asParent != nil {
				err = read[i].open(m.format, meant[i].Data)
			}
		}
		return err
	})
}

// gather reads sources into the workshop, and returns those that are there and within the budget.
func (w *workshop) gather(
	ctx context.Context, old chunk.Getter, sources []Source, budget *Budget,
) (found []Source, _ error) {
	w.sources = w.sources[:0]
	for i, source := range sources[:min(len(sources), MaxSources)] {
		data, err := source.Data, error(nil)
		if data == nil {
			data, err = w.read(ctx, old, source.Addr)
		}
		switch {
		case err != nil && !chunk.IsMissing(err):
			return nil, err
		case err != nil || budget.Read(len(data)) != nil:
			continue
		case len(found) == i:
			found = sources[: i+1 : i+1]
		default:
			found = append(found, source)
		}
		chunk.Touch(data)
		w.sources = append(w.sources, data)
	}
	return found, nil
}

func (w *workshop) hasUnused() bool { return slices.Contains(w.uses[:len(w.sources)], 0) }

// dropUnused keeps the sources from which the last script took something. So a node need not read, or have, the others.
func (w *workshop) dropUnused(sources []Source) (used []Source) {
	for i, source := range sources {
		if w.uses[i] > 0 {
			w.sources[len(used)] = w.sources[i]
			used = append(used, source)
		}
	}
	w.sources = w.sources[:len(used)]
	return used
}

// lister writes the items of a body.
type lister struct {
	script
	// numbers finds the sources so far that came with their Data, as parents do. lastPlaces has the last place that was
	// named in each source, and lastParent is the last in which one was.
	numbers    map[chunk.Addr]int
	lastPlaces []int32
	lastParent int
}

func (l *lister) add(own int32, sources []Source, s script) {
	l.number(uint64(len(sources)))
	for _, source := range sources {
		if parent, listed := l.numbers[source.Parent]; listed {
			l.number(1 + zigzag(parent-l.lastParent))
			l.number(zigzag(int(source.Place - l.lastPlaces[parent])))
			l.lastParent, l.lastPlaces[parent] = parent, source.Place
		} else {
			l.number(0)
			l.bytes = append(l.bytes, source.Addr[:]...)
		}
	}
	for _, source := range sources {
		if source.Data != nil {
			l.numbers[source.Addr] = len(l.lastPlaces)
		}
		l.lastPlaces = append(l.lastPlaces, 0)
	}
	l.number(uint64(len(s.links)))
	last := own
	for _, item := range s.links {
		l.number(zigzag(int(item - last)))
		last = item
	}
	l.number(uint64(len(s.steps)))
	l.number(uint64(len(s.bytes)))
	l.steps, l.bytes = append(l.steps, s.steps...), append(l.bytes, s.bytes...)
}
