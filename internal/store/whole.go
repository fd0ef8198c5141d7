package store

import (
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// wholeness checks that chunks can join a state without breaking the rule that a chunk is present only with all under it.
type wholeness struct {
	store *Store
	now   *state
	// later has chunks of the state that count as absent.
	later map[chunk.Addr]bool
	// shade is given each address before it is looked up, since the writer will build on the chunks that are found.
	shade func(...chunk.Addr)
	// addrs is memory that the checks reuse.
	addrs *[]chunk.Addr
}

// checkWhole is wholeness.check for a caller that holds mu.
func (s *Store) checkWhole(
	now *state, chunks []chunk.Chunk, edits []chunk.Edit, scripts []freshChunk, roots []chunk.Addr,
) ([]freshChunk, error) {
	return wholeness{store: s, now: now, shade: s.barrier.shade, addrs: &s.addrs}.check(chunks, edits, scripts, roots)
}

// check returns those of chunks and scripts that are new. It fails if a root, or a child of a new chunk, would still be
// absent once they are stored, or if the source of a script is absent already.
//
// It looks addresses up in two batches, first the chunks and then their children. Each look-up costs a cache miss or
// two, and in a batch those overlap.
func (w wholeness) check(
	chunks []chunk.Chunk, edits []chunk.Edit, scripts []freshChunk, roots []chunk.Addr,
) ([]freshChunk, error) {
	s := w.store
	// unstored has the chunks and bases that the store lacks. The value is true once the chunk is in fresh.
	unstored := make(map[chunk.Addr]bool, len(chunks)+len(scripts))
	addrs := (*w.addrs)[:0]
	for i, c := range chunks {
		addrs = append(addrs, c.Addr)
		if i < len(edits) && !edits[i].Base.IsZero() {
			addrs = append(addrs, edits[i].Base)
		}
	}
	for i := range scripts {
		addrs = append(addrs, scripts[i].Addr)
	}
	addrs, err := w.unfound(addrs)
	if err != nil {
		return nil, err
	}
	for _, addr := range addrs {
		unstored[addr] = false
	}

	fresh := make([]freshChunk, 0, len(chunks)+len(scripts))
	needed := append(addrs[:0], roots...)
	for i, c := range chunks {
		if taken, isNew := unstored[c.Addr]; taken || !isNew {
			continue
		}
		var edit chunk.Edit
		if i < len(edits) {
			edit = edits[i]
		}
		comesBefore, absent := unstored[edit.Base]
		unstored[c.Addr] = true
		if absent || edit.Base.IsZero() || len(c.Data) > chunk.MaxSize {
			start := len(needed)
			if needed, err = s.appendChildren(needed, c); err != nil {
				return nil, err
			}
			fresh = append(fresh, freshChunk{Chunk: c, leaf: len(needed) == start})
		} else {
			needed, fresh = append(needed, edit.Unshared...), append(fresh, freshChunk{Chunk: c, leaf: edit.IsLeaf})
		}
		if (comesBefore || !absent) && s.limits.isWorthKeeping(c, edit) {
			fresh[len(fresh)-1].base, fresh[len(fresh)-1].delta = edit.Base, edit.Delta
		}
	}
	firstScript := len(fresh)
	for _, c := range scripts {
		if taken, isNew := unstored[c.Addr]; isNew && !taken {
			unstored[c.Addr], fresh = true, append(fresh, c)
		}
	}
	needed = slices.DeleteFunc(needed, func(addr chunk.Addr) bool { return unstored[addr] })
	for i := firstScript; i < len(fresh); i++ {
		needed = fresh[i].script.AppendSources(needed)
	}
	if cap(needed) <= manyAddrs {
		*w.addrs = needed
	}
	return fresh, w.checkPresent(needed)
}

// unfound cuts addrs down, in place, to those that may be absent.
func (w wholeness) unfound(addrs []chunk.Addr) ([]chunk.Addr, error) {
	w.shade(addrs...)
	var later []chunk.Addr
	for i := 0; i < len(addrs) && len(w.later) > 0; i++ {
		if w.later[addrs[i]] {
			later = append(later, addrs[i])
		}
	}
	addrs, err := w.now.unfound(addrs)
	return append(addrs, later...), w.store.noteDamage(err)
}

// checkPresent fails with a *chunk.MissingError unless all of addrs, which it overwrites, are present.
func (w wholeness) checkPresent(addrs []chunk.Addr) error {
	doubtful, err := w.unfound(addrs)
	if err != nil {
		return err
	}
	var missing absentees
	for _, addr := range doubtful {
		if present, err := w.now.has(addr); err != nil {
			return w.store.noteDamage(err)
		} else if !present || w.later[addr] {
			missing.add(addr)
		}
	}
	return missing.err()
}

// appendChildren appends the children of c to dst. It refuses a chunk that is too big or malformed.
func (s *Store) appendChildren(dst []chunk.Addr, c chunk.Chunk) ([]chunk.Addr, error) {
	if len(c.Data) > chunk.MaxSize {
		return nil, fmt.Errorf("chunk %s has %d bytes; the limit is %d", c.Addr, len(c.Data), chunk.MaxSize)
	}
	dst, err := s.opts.Format.Children(dst, c.Data)
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", c.Addr, err)
	}
	return dst, nil
}

// absentees collects the first chunks that were found missing, each once.
type absentees struct {
	addrs []chunk.Addr
	seen  map[chunk.Addr]bool
}

// maxAbsentees is high enough for a resumed crawl to learn of all its missing chunks in one or two walks.
const maxAbsentees = 1 << 18

func (a *absentees) add(addr chunk.Addr) {
	if a.seen == nil {
		a.seen = map[chunk.Addr]bool{}
	}
	if !a.seen[addr] && len(a.addrs) < maxAbsentees {
		a.seen[addr], a.addrs = true, append(a.addrs, addr)
	}
}

func (a *absentees) err() error {
	if len(a.addrs) == 0 {
		return nil
	}
	return chunk.Missing(slices.Clip(a.addrs)...)
}
