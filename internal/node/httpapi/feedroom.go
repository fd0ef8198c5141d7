package httpapi

import (
	"context"
	"errors"
	"iter"
	"net/http"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// itemBytes is about what an event or a change takes in a page, besides its names.
const itemBytes = 200

// size leaves out the rows.
func (e Event) size() int {
	size := itemBytes
	for _, c := range e.Changes {
		size += itemBytes + len(c.Database) + len(c.Ref)
	}
	return size
}

// largeEvent is one for which a page has had no room. It is known by the position that it follows.
type largeEvent struct {
	after reflog.Position
	size  int
}

func (*largeEvent) Error() string { return memory.ErrShort.Error() }

// readPageInRoom waits for room if the page begins with a large event, and holds no copy of it meanwhile. Many consumers come
// to such an event together, and all but the first few know its size without decoding it.
func (s *Server) readPageInRoom(ctx context.Context, q LogQuery, need repo.Need, fromOldest bool) (page LogPage, err error) {
	first := s.lastLarge.Load()
	if first != nil && first.after != q.After {
		first = nil
	}
	for range 2 {
		room := pageRoom{client: memory.ClientOf(ctx)}
		if first != nil {
			if err = memory.Pages.Await(ctx, room.client, int64(first.size)); err != nil {
				break
			}
			room.held = first.size
		}
		if page, err = s.readPage(ctx, q, need, fromOldest, &room); !errors.As(err, &first) {
			return page, err
		}
		s.lastLarge.Store(first)
	}
	return page, refusal(http.StatusServiceUnavailable, "%v", err)
}

// pageRoom is a page's part of memory.Pages. It never shrinks.
type pageRoom struct {
	client *memory.Client
	// admitted is the size of the large events that the page has met, whether or not it shows them.
	held, admitted int
}

// grow reports whether the page may have size bytes.
func (r *pageRoom) grow(size int) bool {
	if size > r.held && !memory.Pages.Grow(r.client, int64(size)) {
		return false
	}
	r.held = max(r.held, size)
	return true
}

// admit comes before an event is filtered, shown and encoded, each of which copies it.
func (r *pageRoom) admit(event reflog.Event) error {
	size := itemBytes
	for _, c := range event.Changes {
		size += itemBytes + len(c.Ref.Database) + len(c.Ref.Name)
	}
	if size < memory.Large {
		return nil
	}
	if r.admitted += size; !r.grow(r.admitted) {
		return &largeEvent{event.After, size}
	}
	return nil
}

// admittingView ends its events with a *largeEvent at one for which a page has no room.
type admittingView struct {
	repo.View
	room *pageRoom
}

func (v admittingView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range v.View.Events(after) {
			if err == nil {
				err = v.room.admit(event)
			}
			if err != nil {
				yield(reflog.Event{}, err)
				return
			}
			if !yield(event, nil) {
				return
			}
		}
	}
}
