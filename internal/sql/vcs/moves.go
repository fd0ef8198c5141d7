package vcs

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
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

// readMoves visits the moves after a position, up to that of the view. Refs that are made or deleted do not move.
// If the log lacks some, it visits the others, and returns errLogGap.
func readMoves(view repo.View, after reflog.Position, visit func(reflog.Ref, loggedMove)) (gap error) {
	if after >= view.Head().Position {
		return nil
	} else if oldest := view.OldestEvent(); after < oldest {
		after, gap = oldest, errLogGap
	}
	for event, err := range view.Events(after) {
		if _, pruned := errors.AsType[*reflog.PrunedError](err); pruned {
			return errLogGap
		} else if err != nil {
			return err
		} else if event.Resync {
			gap = errLogGap
			continue
		}
		for _, c := range event.Changes {
			if c.Kind != reflog.Create && c.Kind != reflog.Delete {
				visit(c.Ref, loggedMove{move{c.Old, c.New}, event.Position})
			}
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
	whole := position-after <= maxStride &&
		readMoves(view, after, func(ref reflog.Ref, moved loggedMove) { found = append(found, refMove{ref, moved}) }) == nil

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

// since lists the moves of a ref after a position, up to that of the view. With errLogGap it lists those that are left.
func (m *recentMoves) since(view repo.View, ref reflog.Ref, after reflog.Position) (moves []loggedMove, _ error) {
	m.mu.RLock()
	// Nothing is written within the length that these slices have now.
	older, newer := m.older.byRef[ref], m.newer.byRef[ref]
	covered, until := after >= m.older.after, min(m.until, view.Head().Position)
	m.mu.RUnlock()
	if covered && after < until {
		moves, after = slices.Concat(between(older, after, until), between(newer, after, until)), until
	}
	err := readMoves(view, after, func(moved reflog.Ref, how loggedMove) {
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
