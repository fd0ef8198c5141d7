package primary

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// unpackQueue bounds the chained writes that wait to be unpacked ahead. The state machine unpacks any others.
	unpackQueue = 256
	// recentBytes is the size of each of the two generations of a recentChunks.
	recentBytes = 2 << 20
)

// unpackAhead unpacks chained writes while they wait for the disk, in the order in which they came. That is half the
// work of applying them.
func (ts *preparedWrites) unpackAhead(ctx context.Context) {
	var recent recentChunks
	for {
		select {
		case t := <-ts.toUnpack:
			t.unpacking.Do(func() {
				view := ts.store.View()
				defer view.Release()
				recent.store = view
				if contents, err := bundle.Unpack(ctx, ts.format, &recent, t.bundle); err == nil {
					t.ahead = &contents
					recent.add(contents.Chunks)
				}
			})
		case <-ctx.Done():
			return
		}
	}
}

// unpacked returns the contents of the prepared write's bundle, or nil if the caller must unpack it.
func (t *preparedWrite) unpacked() *bundle.Contents {
	if !t.chained {
		return &t.contents
	}
	t.unpacking.Do(func() {})
	return t.ahead
}

// recentChunks has the bases that the next writes of a chain need, and that the store does not have yet.
type recentChunks struct {
	newer, older map[chunk.Addr][]byte
	newerBytes   int
	store        chunk.Getter
}

func (r *recentChunks) add(chunks []chunk.Chunk) {
	if r.newer == nil || r.newerBytes > recentBytes {
		r.older, r.newer, r.newerBytes = r.newer, make(map[chunk.Addr][]byte, len(r.newer)), 0
	}
	for _, c := range chunks {
		r.newer[c.Addr] = c.Data
		r.newerBytes += len(c.Data)
	}
}

func (r *recentChunks) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if data, ok := r.newer[addr]; ok {
		return data, nil
	}
	if data, ok := r.older[addr]; ok {
		return data, nil
	}
	return r.store.Get(ctx, addr)
}
