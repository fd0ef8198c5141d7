package patch

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Item is a new chunk, and the old ones that it probably has its content from, in the order of their tree. A wrong
// guess costs only bytes.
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
}

// Make returns the patch for items, which must have their Data and fit in a Budget. It is shortest if parents come
// before their children. It does without the sources that old lacks. If the items are many it uses idle cores, so old
// must be safe for concurrent use.
func Make(ctx context.Context, format chunk.Format, old chunk.Getter, items []Item) ([]byte, error) {
	chunks, places := make([]chunk.Chunk, len(items)), make(map[chunk.Addr]int32, len(items))
	for i, it := range items {
		chunks[i], places[it.Addr] = it.Chunk, int32(i)
	}
	scripts, sources := make([]script, len(items)), make([][]Source, len(items))
	var budget Budget
	err := inGroups(format, len(items), func(w *workshop, first, end int) (err error) {
		for i := first; i < end && err == nil; i++ {
			if sources[i], err = w.gather(ctx, old, items[i].Sources, &budget); err == nil {
				scripts[i], err = (&writer{workshop: w, chunks: chunks, places: places, own: int32(i)}).write()
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	const usualBytes = 24
	all := lister{numbers: map[chunk.Addr]int{}}
	all.steps, all.bytes = make([]byte, 0, usualBytes*len(items)), make([]byte, 0, usualBytes*len(items))
	for i, s := range scripts {
		all.add(int32(i), sources[i], s)
	}
	return seal(all.steps, all.bytes), nil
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
		w.sources = append(w.sources, data)
	}
	return found, nil
}

// lister writes the items of a body.
type lister struct {
	script
	// numbers finds the sources so far, lastPlaces has the last place that was named in each, and lastParent is the
	// last in which one was.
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
		l.numbers[source.Addr], l.lastPlaces = len(l.lastPlaces), append(l.lastPlaces, 0)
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
