package store

import (
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// leg walks some commits of an export, each down to where it is the same as its first parent.
type leg struct {
	*export
	// lists is closed when the leg has found all its chunks. It stays open after a failure.
	lists chan []find
	list  []find
}

// visit is a chunk on the stack of a leg.
type visit struct {
	place
	version bundle.Version
	// entered is set once its children have been pushed.
	entered bool
}

func (l *leg) walk(ctx context.Context, commits []bundle.Version) (err error) {
	reader := newRecentReader(l.given)
	defer reader.release()
	comparer := bundle.NewComparer(l.history.Format, reader)
	var todo []visit
	for _, commit := range commits {
		at, _, err := l.given.locate(commit.Addr())
		todo = append(todo, visit{place: at, version: commit})
		for err == nil && len(todo) > 0 {
			top := &todo[len(todo)-1]
			if isSent := l.sent.has(top.place); isSent || top.entered || top.Leaf {
				todo = todo[:len(todo)-1]
				if !isSent {
					err = l.found(ctx, *top, comparer)
				}
			} else {
				top.entered = true
				todo, err = l.pushChildren(ctx, todo, comparer)
			}
		}
		if err != nil {
			return err
		}
	}
	if err := l.handOver(ctx); err != nil {
		return err
	}
	close(l.lists)
	return nil
}

// pushChildren pushes those children of the top of todo that the chunk before it lacks.
func (l *leg) pushChildren(ctx context.Context, todo []visit, comparer *bundle.Comparer) ([]visit, error) {
	top := todo[len(todo)-1]
	children, err := comparer.NewChildren(ctx, top.version)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		at, found, err := l.given.locate(child.Addr())
		if !found {
			return nil, cmp.Or(err, chunk.Missing(child.Addr()))
		}
		if !l.given.has(at) {
			todo = append(todo, visit{place: at, version: child})
		}
	}
	return todo, nil
}

func (l *leg) found(ctx context.Context, v visit, comparer *bundle.Comparer) error {
	f := find{place: v.place}
	switch {
	case v.IsDelta:
		f.base = l.baseOf(v.place)
	case !v.IsDelta && v.version.HasBase() && (v.Pack == 0 || int(v.Length) >= l.view.store.limits.deltaBytes/2):
		edited, old, err := comparer.Read(ctx, v.version)
		if err != nil {
			return err
		}
		f.edit, f.base = l.editOf(edited, old)
	}
	if l.list == nil {
		l.list = make([]find, 0, findsPerList)
	}
	l.list = append(l.list, f)
	if len(l.list) < findsPerList {
		return nil
	}
	return l.handOver(ctx)
}

// baseOf returns the place of a delta's base. It is zero if that cannot be told or found.
func (l *leg) baseOf(delta place) (base place) {
	var addr chunk.Addr
	if p := l.view.state.saved.pack(delta.Pack); p != nil && p.File.Fill(addr[:], int64(delta.Offset)) == nil {
		base, _, _ = l.given.locate(addr)
	}
	return base
}

func (l *leg) handOver(ctx context.Context) error {
	select {
	case l.lists <- l.list:
		l.list = nil
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recentReader reads for one leg, and remembers its latest chunks: what one commit adds, the next one replaces. The
// bytes that Get returns are valid until as many other chunks have been asked for as there are slots.
type recentReader struct {
	*ViewMarker
	slots [32]struct {
		chunk.Chunk
		buf *readBuffer
		// used is the number of the call that last returned the chunk.
		used int
	}
	calls int
}

func newRecentReader(from *ViewMarker) *recentReader {
	r := &recentReader{ViewMarker: from}
	for i := range r.slots {
		r.slots[i].buf = from.store.buffers.get()
	}
	return r
}

func (r *recentReader) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	r.calls++
	slot := &r.slots[0]
	for i := range r.slots {
		if other := &r.slots[i]; other.Addr == addr && other.Data != nil {
			other.used = r.calls
			return other.Data, nil
		} else if other.used < slot.used {
			slot = other
		}
	}
	slot.used = r.calls
	data, err := r.GetInto(ctx, addr, slot.buf[:])
	slot.Chunk = chunk.Chunk{Addr: addr, Data: data}
	return data, err
}

func (r *recentReader) release() {
	for _, slot := range r.slots {
		r.store.buffers.put(slot.buf)
	}
}
