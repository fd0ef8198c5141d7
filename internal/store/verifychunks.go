package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A span has at most spanEntries, which begin within spanBytes.
const spanEntries, spanBytes = 1024, 1 << 20

// chunkCheck is the part of Verify that reads every chunk. An index is in the order of addresses, which is random in the
// packs, and children are random in the index. So it sorts both, and reads each file from end to end.
type chunkCheck struct {
	*verifier
	// byPlace has pack(4) offset(4) entry, and byChild has child(20) parent(20).
	byPlace, byChild *sorter
	repeats          *chunk.RepeatFilter
	// spans wait until there is one for each of ways cores.
	spans []*span
	ways  int
}

// span is some neighbouring records of one pack, which one core reads at once.
type span struct {
	entries []index.Entry
	// bytes and children are what it has found.
	bytes    int64
	children []sortKey
}

func (v *verifier) checkChunks(ctx context.Context) {
	// Half of the cores are left to queries.
	c := &chunkCheck{
		verifier: v, repeats: chunk.NewRepeatFilter(v.view.state.chunkCount()), ways: max(1, min(runtime.GOMAXPROCS(0)/2, 8)),
	}
	c.byPlace = v.view.store.newSorter(func(key sortKey) error { return c.addToSpan(ctx, index.DecodeEntry(key[8:])) })
	c.byChild = v.view.store.newSorter(func(key sortKey) error {
		if err := v.absent(chunk.Addr(key[:])); err != nil {
			v.report(fmt.Errorf("under chunk %s: %w", chunk.Addr(key[chunk.AddrSize:]), err))
		}
		return ctx.Err()
	})
	v.report(c.list(ctx))
	v.report(c.byPlace.drain())
	v.report(c.checkSpans(ctx))
	v.report(c.byChild.drain())
}

// list gives every chunk to byPlace. One that is only in memory has no location.
func (c *chunkCheck) list(ctx context.Context) error {
	add := func(entry index.Entry) error {
		var key sortKey
		entry.Append(binary.BigEndian.AppendUint64(key[:0], uint64(entry.Pack)<<32|uint64(entry.Offset)))
		return cmp.Or(c.byPlace.add(key), turns.SmallStep(ctx))
	}
	now := c.view.state
	recent := now.flushed.AppendValues(nil)
	for _, p := range now.waiting {
		for _, fresh := range p.fresh {
			recent = append(recent, index.Entry{Addr: fresh.Addr})
		}
	}
	for _, entry := range recent {
		if err := add(entry); err != nil {
			return err
		}
	}
	for _, run := range now.saved.Index {
		c.report(c.view.store.noteDamage(run.CheckFilter()))
		for entry, damage := range whileOpen(c.view, index.Visible(run, now.sweep)) {
			if damage != nil {
				c.report(damage)
			} else if err := add(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *chunkCheck) addToSpan(ctx context.Context, entry index.Entry) (err error) {
	if n := len(c.spans); n > 0 && c.spans[n-1].hasRoomFor(entry) {
		c.spans[n-1].entries = append(c.spans[n-1].entries, entry)
		return nil
	} else if n == c.ways {
		err = c.checkSpans(ctx)
	}
	c.spans = append(c.spans, &span{entries: []index.Entry{entry}})
	return err
}

func (sp *span) hasRoomFor(entry index.Entry) bool {
	first, last := sp.entries[0], sp.entries[len(sp.entries)-1]
	return entry.Pack == first.Pack && entry.Offset >= last.Offset+last.Length && entry.Offset-first.Offset < spanBytes &&
		len(sp.entries) < spanEntries
}

func (c *chunkCheck) checkSpans(ctx context.Context) error {
	spans := c.spans
	c.spans = nil
	if err := parallel.EachInBulk(len(spans), func(i int) error { return c.checkSpan(ctx, spans[i]) }); err != nil {
		return err
	}
	for _, sp := range spans {
		c.result.Chunks, c.result.Bytes = c.result.Chunks+uint64(len(sp.entries)), c.result.Bytes+sp.bytes
		if c.progress != nil {
			c.progress(c.result.Chunks, c.view.state.chunkCount())
		}
		for _, key := range sp.children {
			if err := c.byChild.add(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSpan hashes many chunks together. Whichever is not as it should be, for any reason, is read again by itself.
func (c *chunkCheck) checkSpan(ctx context.Context, sp *span) error {
	stored := c.readSpan(sp)
	var chunks []chunk.Chunk
	for rest := sp.entries; len(rest) > 0 && turns.Step(ctx) == nil; rest = rest[len(chunks):] {
		chunks = chunks[:0]
		for size := 0; len(chunks) < len(rest) && size < spanBytes/4; {
			data := c.unpack(stored, sp.entries[0].Offset, rest[len(chunks)])
			chunks, size = append(chunks, chunk.Chunk{Data: data}), size+len(data)
		}
		c.view.store.opts.Format.HashAll(chunks)
		for i, found := range chunks {
			if err := c.checkChunk(ctx, sp, rest[i].Addr, found); err != nil && !c.noteLost(rest[i].Addr, err) {
				c.report(err)
			}
		}
	}
	return ctx.Err()
}

// readSpan returns nil if it fails.
func (c *chunkCheck) readSpan(sp *span) []byte {
	first, last := sp.entries[0], sp.entries[len(sp.entries)-1]
	stored := make([]byte, last.Offset+last.Length-first.Offset)
	if p := c.view.state.saved.pack(first.Pack); p == nil || p.File.Fill(stored, int64(first.Offset)) != nil {
		return nil
	}
	return stored
}

// unpack returns an entry's chunk, or nil. stored is what its pack has from start on.
func (c *chunkCheck) unpack(stored []byte, start uint32, entry index.Entry) (data []byte) {
	if stored == nil {
		return nil
	}
	record, err := pack.Decode(entry.Addr, entry.Location, stored[entry.Offset-start:][:entry.Length])
	if err == nil {
		data, _ = c.view.rebuild(entry.Addr, record, nil, 0)
	}
	return data
}

func (c *chunkCheck) checkChunk(ctx context.Context, sp *span, addr chunk.Addr, found chunk.Chunk) (err error) {
	if found.Addr != addr || found.Data == nil {
		if found.Data, err = c.readAlone(ctx, addr); err != nil {
			return err
		}
	}
	sp.bytes += int64(len(found.Data))
	children, err := c.view.store.opts.Format.Children(nil, found.Data)
	if err != nil {
		return fmt.Errorf("under chunk %s: %w", addr, err)
	}
	for _, child := range c.repeats.DropRepeats(children) {
		sp.children = append(sp.children, sortKey(slices.Concat(child[:], addr[:])))
	}
	return nil
}

// readAlone reads a chunk as a query does, which finds a mended copy or makes one.
func (c *chunkCheck) readAlone(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	s := c.view.store
	data, err := c.view.Get(ctx, addr)
	if err == nil {
		if _, err = chunk.Verify(s.opts.Format, addr, data); err != nil && s.opts.Repair != nil {
			return s.repairer.fetchAndMend(ctx, addr, err)
		}
	}
	return data, err
}
