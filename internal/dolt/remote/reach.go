package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// All databases share one store, and Dolt asks for chunks by address. So a user with limited rights may have a chunk
// only if it is reachable from a root that was made for that user. Clients walk from the top down, so nearly every
// chunk that they ask for is the child of one that they were given. Only the others take a search.

// reach is what one limited user is known to be allowed in one database.
type reach struct {
	rights *access.Rights
	// used is guarded by reaches.mu.
	used time.Time

	mu sync.Mutex
	// opened has the allowed chunks. It is true for those whose children are in it too.
	opened map[chunk.Addr]bool
	// queue has all that are not opened, and some that are.
	queue []chunk.Addr
	hints hints
}

type reaches struct {
	mu      sync.Mutex
	byScope map[scope]*reach
}

// of returns nil for a user who may read everything.
func (rs *reaches) of(rights *access.Rights, database string) *reach {
	if rights.Role >= access.ReadOnly {
		return nil
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	key := scope{database: database, user: rights.Name}
	r := rs.byScope[key]
	if r == nil || !r.rights.Equal(rights) {
		r = &reach{rights: rights, opened: map[chunk.Addr]bool{}, hints: hints{unchanged: map[chunk.Addr]bool{}}}
		rs.byScope[key] = r
	}
	r.used = time.Now()
	return r
}

func (rs *reaches) expire(now time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	maps.DeleteFunc(rs.byScope, func(_ scope, r *reach) bool { return now.Sub(r.used) > rootLifetime })
}

// allow adds a root that was made for the user. r may be nil.
func (r *reach) allow(root chunk.Addr) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.add(root)
		clear(r.hints.unchanged) // another push begins
	}
}

func (r *reach) add(addr chunk.Addr) {
	if !r.has(addr) {
		r.opened[addr], r.queue = false, append(r.queue, addr)
	}
}

func (r *reach) has(addr chunk.Addr) bool {
	_, allowed := r.opened[addr]
	return allowed
}

// open allows the children of an allowed chunk. One that was collected has none.
func (r *reach) open(ctx context.Context, f *finder, addr chunk.Addr) error {
	if r.opened[addr] {
		return nil
	}
	if len(r.opened) > maxListedChunks {
		r.opened, r.queue = map[chunk.Addr]bool{}, nil
		return status.Errorf(codes.FailedPrecondition,
			"a user without a role on everything can fetch %d chunks at a time; fetch fewer branches",
			maxListedChunks)
	}
	data, err := f.read(ctx, addr)
	if data == nil || err != nil {
		return err
	}
	children, err := serial.Format{}.Children(nil, data)
	r.opened[addr] = true
	for _, child := range children {
		r.add(child)
	}
	return err
}

// read returns nil for a chunk that was collected.
func (f *finder) read(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	packed, err := f.find(ctx, addr)
	if chunk.IsMissing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return packed.Unpack(nil)
}

// checkReach fails unless the caller may have the chunks. An absent chunk gets the same answer as a forbidden one.
func (s *Server) checkReach(ctx context.Context, c *caller, f *finder, addrs []chunk.Addr) error {
	r := s.reaches.of(c.rights(), f.database)
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	uploaded := s.uploads.added(f.database).openTo(r.rights)
	for _, addr := range addrs {
		if !r.has(addr) {
			if file, _ := uploaded.holder(addr); file != nil {
				continue // a push reads back its own chunks, which give no right to their children
			}
			if err := s.search(ctx, c, f, r, addr); err != nil {
				return err
			}
		}
		if err := r.open(ctx, f, addr); err != nil {
			return err
		}
	}
	return nil
}

// search opens chunks, the present root among them, until one has addr as a child.
func (s *Server) search(ctx context.Context, c *caller, f *finder, r *reach, addr chunk.Addr) error {
	present, view, err := s.makeRoot(ctx, c, f.database, nil)
	if err != nil {
		return err
	}
	defer view.Release()
	for r.add(present.addr); !r.has(addr); r.queue = r.queue[1:] {
		if len(r.queue) == 0 {
			return fmt.Errorf("%w: no branch or tag of %s that user '%s' may read reaches chunk %s",
				access.ErrDenied, f.database, c.user, addr)
		}
		if err := errors.Join(turns.Step(ctx), r.open(ctx, f, r.queue[0])); err != nil {
			return err
		}
	}
	return nil
}
