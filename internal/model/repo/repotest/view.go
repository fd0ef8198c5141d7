package repotest

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

var errReleased = errors.New("the view or stage was used after its release")

// snapshot is the refs and the log at one position. It never changes.
type snapshot struct {
	head        reflog.Head
	refs        *btree.BTreeG[reflog.LiveRef]
	oldest      reflog.Position
	prunedUntil time.Time
	events      []reflog.Event
}

func (s *snapshot) Head() reflog.Head            { return s.head }
func (s *snapshot) OldestEvent() reflog.Position { return s.oldest }
func (s *snapshot) PrunedUntil() time.Time       { return s.prunedUntil }

func (s *snapshot) Ref(ref reflog.Ref) (reflog.State, error) {
	live, _ := s.refs.Get(reflog.LiveRef{Ref: ref})
	return live.State, nil
}

func (s *snapshot) from(ref reflog.Ref) iter.Seq[reflog.LiveRef] {
	return func(yield func(reflog.LiveRef) bool) { s.refs.AscendGreaterOrEqual(reflog.LiveRef{Ref: ref}, yield) }
}

func (s *snapshot) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for ref := range s.from(reflog.Ref{Database: database, Name: prefix}) {
			if ref.Database != database || !strings.HasPrefix(ref.Name, prefix) || !yield(ref, nil) {
				return
			}
		}
	}
}

func (s *snapshot) Databases() ([]string, error) {
	var names []string
	for next, found := "", true; found; {
		found = false
		for ref := range s.from(reflog.Ref{Database: next}) {
			names, next, found = append(names, ref.Database), ref.Database+"\x00", true
			break
		}
	}
	return names, nil
}

func (s *snapshot) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		if after < s.oldest {
			yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: s.oldest})
			return
		}
		first := sort.Search(len(s.events), func(i int) bool { return s.events[i].Position > after })
		for _, event := range s.events[first:] {
			if !yield(event, nil) {
				return
			}
		}
	}
}

func (s *snapshot) Jumps() (jumps []repo.Jump) {
	for _, event := range s.events {
		if event.Resync {
			jumps = append(jumps, repo.Jump{After: event.After, Last: event.Position})
		}
	}
	return jumps
}

// view refuses to read chunks once released, since a real node may have collected them by then.
type view struct {
	*snapshot
	node     *Node
	unproven bool
	released atomic.Bool
}

func (v *view) Unproven() bool { return v.unproven }

func (v *view) Release() {
	if !v.released.Swap(true) {
		v.node.open.Add(-1)
	}
}

func (v *view) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if v.released.Load() {
		return nil, errReleased
	}
	return v.node.Get(ctx, addr)
}

func (v *view) GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	data, err := v.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	return chunk.Pack(data), nil
}

func (v *view) Has(addr chunk.Addr) (bool, error) {
	_, present := v.node.chunks.Load(addr)
	return present, nil
}

type stage struct {
	node   *Node
	chunks sync.Map // chunk.Addr to []byte
	closed atomic.Bool
}

func (s *stage) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if s.closed.Load() {
		return nil, errReleased
	}
	if data, held := s.chunks.Load(addr); held {
		return data.([]byte), nil
	}
	return s.node.Get(ctx, addr)
}

func (s *stage) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, s.node.format, s, data)
}

func (s *stage) PutChunk(_ context.Context, c chunk.Chunk) error {
	if s.closed.Load() {
		return errReleased
	}
	s.chunks.Store(c.Addr, c.Data)
	return nil
}

func (s *stage) Fill(ctx context.Context, roots []chunk.Addr, from chunk.Supplier) error {
	var mu sync.Mutex
	asked := map[chunk.Addr]bool{}
	for level := slices.Clone(roots); len(level) > 0; {
		var wanted []chunk.Addr
		for _, addr := range level {
			_, present := s.node.chunks.Load(addr)
			if present && from.Withheld != nil {
				withheld, err := from.Withheld(addr)
				if err != nil {
					return err
				}
				present = !withheld
			}
			if _, held := s.chunks.Load(addr); !present && !held && !asked[addr] {
				asked[addr], wanted = true, append(wanted, addr)
			}
		}
		level = nil
		err := from.Fetch(ctx, wanted, func(c chunk.Chunk, _ chunk.Packed) (err error) {
			mu.Lock()
			defer mu.Unlock()
			s.chunks.Store(c.Addr, bytes.Clone(c.Data))
			level, err = s.node.format.Children(level, c.Data)
			return err
		})
		if err != nil {
			return err
		}
		if from.Progress != nil {
			from.Progress(uint64(len(asked)), uint64(len(asked)+len(level)))
		}
	}
	return nil
}

func (s *stage) SendAhead(context.Context, *reflog.Proposal) error { return nil }

func (s *stage) Spread(ctx context.Context, roots []chunk.Addr) error {
	if spread := s.node.faults.Load().Spread; spread != nil {
		return spread(ctx, roots)
	}
	return nil
}

func (s *stage) Close() {
	if !s.closed.Swap(true) {
		s.node.open.Add(-1)
	}
}
