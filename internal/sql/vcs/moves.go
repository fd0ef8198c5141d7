package vcs

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

const (
	// generationMoves is how many moves fill one of the two generations.
	generationMoves = 1 << 16
	// maxStride is the most entries that one writer reads for the sake of others.
	maxStride = 512
)

var errLogGap = errors.New("this node's log has been pruned, or has jumped")

// move is of a ref from one commit to another.
type move struct{ from, to chunk.Addr }

// loggedMove is a move that has landed.
type loggedMove struct {
	move
	position reflog.Position
	locks    table.LockMark
}

// recentMoves indexes the end of the log by ref. It only saves reading the log, which has the entries of all branches,
// with their chunks. The zero value is empty.
type recentMoves struct {
	mu sync.RWMutex
	// The generations have all moves after older.after, up to until.
	older, newer generation
	until        reflog.Position
}

type generation struct {
	after reflog.Position
	byRef map[reflog.Ref][]loggedMove
	count int
}

// readMoves is readChanges for moves. Refs that are made or deleted do not move.
func readMoves(view repo.View, s stretch, visit func(reflog.Ref, loggedMove)) error {
	return readChanges(view, s, func(event reflog.Event, c reflog.Change) {
		if c.Kind != reflog.Create && c.Kind != reflog.Delete {
			visit(c.Ref, loggedMove{move{c.Old, c.New}, event.Position, table.LockMark(event.Locks)})
		}
	})
}

// readChanges visits those in a stretch, which ends within the view. If the log lacks some, it visits the others, and
// returns errLogGap.
func readChanges(view repo.View, s stretch, visit func(reflog.Event, reflog.Change)) (gap error) {
	if oldest := view.OldestEvent(); s.after < min(oldest, s.until) {
		s.after, gap = oldest, errLogGap
	}
	if s.after >= s.until {
		return gap
	}
	for event, err := range view.Events(s.after) {
		if _, pruned := errors.AsType[*reflog.PrunedError](err); pruned {
			return errLogGap
		} else if err != nil {
			return err
		} else if event.Resync {
			gap, event.Changes = errLogGap, nil
		}
		for _, c := range event.Changes {
			visit(event, c)
		}
		if event.Position >= s.until {
			break
		}
	}
	return gap
}

// follow extends the index to a view's position, or begins it anew there if that is far. It is not for a turn.
func (m *recentMoves) follow(view repo.View) {
	type refMove struct {
		ref reflog.Ref
		loggedMove
	}
	m.mu.RLock()
	after, position := m.until, view.Head().Position
	m.mu.RUnlock()
	if position <= after {
		return
	}
	found := make([]refMove, 0, 4)
	whole := position-after <= maxStride && readMoves(view, stretch{after, position}, func(ref reflog.Ref, moved loggedMove) {
		found = append(found, refMove{ref, moved})
	}) == nil

	m.mu.Lock()
	defer m.mu.Unlock()
	if position <= m.until || !whole && m.until != after {
		return
	}
	if !whole {
		m.older, m.newer, m.until = generation{after: position}, generation{after: position}, position
		return
	}
	if m.newer.count >= generationMoves {
		m.older, m.newer = m.newer, generation{after: m.until}
	}
	if m.newer.byRef == nil {
		m.newer.byRef = make(map[reflog.Ref][]loggedMove)
	}
	for _, f := range found {
		if f.position > m.until {
			m.newer.byRef[f.ref], m.newer.count = append(m.newer.byRef[f.ref], f.loggedMove), m.newer.count+1
		}
	}
	m.until = position
}

// within lists the moves of a ref in a stretch, which ends within the view. With errLogGap it lists those that are left.
func (m *recentMoves) within(view repo.View, ref reflog.Ref, s stretch) (moves []loggedMove, _ error) {
	m.mu.RLock()
	// Nothing is written within the length that these slices have now.
	older, newer := m.older.byRef[ref], m.newer.byRef[ref]
	covered, until := s.after >= m.older.after, min(m.until, s.until)
	m.mu.RUnlock()
	if covered && s.after < until {
		moves, s.after = slices.Concat(between(older, s.after, until), between(newer, s.after, until)), until
	}
	err := readMoves(view, s, func(moved reflog.Ref, how loggedMove) {
		if moved == ref {
			moves = append(moves, how)
		}
	})
	return moves, err
}

func between(moves []loggedMove, after, until reflog.Position) []loggedMove {
	beyond := func(position reflog.Position) int {
		return sort.Search(len(moves), func(i int) bool { return moves[i].position > position })
	}
	return moves[beyond(after):beyond(until)]
}
