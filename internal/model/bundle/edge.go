package bundle

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Each round of a search for the edge reads twice as many commits as the last, within these bounds. The receiver waits
// meanwhile, so even a cold disk must read the longest in seconds.
const firstRound, longestRound = 512, 1 << 14

// Asker returns those of some commits that the receiver of a history has.
type Asker func(commits []chunk.Addr) (had []chunk.Addr, _ error)

// FindEdge returns commits that the receiver has, such that every way down from Wants meets one of them before any other
// that it has. It reads about as many commits as the receiver lacks, however many lie behind them, and asks once or
// twice a round. It uses up the marks of Stored.
func (h History) FindEdge(ctx context.Context, ask Asker) ([]chunk.Addr, error) {
	if err := markAll(ctx, h.Stored, h.Haves); err != nil {
		return nil, err
	}
	edge, todo := slices.Clone(h.Haves), slices.Clone(h.Wants)
	for size := firstRound; len(todo) > 0; size = min(2*size, longestRound) {
		r := round{parents: map[chunk.Addr][]chunk.Addr{}}
		var err error
		if todo, err = r.read(ctx, h, todo, size); err != nil {
			return nil, err
		}
		had, err := r.had(ask)
		if err != nil {
			return nil, err
		}
		for _, commit := range had {
			if _, wasAsked := r.parents[commit]; wasAsked {
				delete(r.parents, commit)
				edge = append(edge, commit)
			}
		}
		for _, commit := range r.commits {
			todo = append(todo, slices.DeleteFunc(r.parents[commit], r.has)...)
		}
	}
	return edge, nil
}

// round is the commits that are read before the receiver is asked.
type round struct {
	commits []chunk.Addr
	parents map[chunk.Addr][]chunk.Addr
}

func (r *round) has(commit chunk.Addr) bool {
	_, found := r.parents[commit]
	return found
}

// read marks and adds the unmarked commits that are nearest to heads, up to a size. It returns the heads that it has not
// come to.
func (r *round) read(ctx context.Context, h History, heads []chunk.Addr, size int) (rest []chunk.Addr, _ error) {
	queue, next := slices.Clip(heads), 0
	for ; next < len(queue) && len(r.commits) < size; next++ {
		commit := queue[next]
		parents, fresh, err := h.markCommit(ctx, commit)
		if err != nil {
			return nil, err
		} else if fresh {
			r.commits, r.parents[commit], queue = append(r.commits, commit), parents, append(queue, parents...)
		}
	}
	return heads[min(next, len(heads)):], nil
}

// had asks first about the commits that have no parent in the round. If the receiver lacks those, it lacks all.
func (r *round) had(ask Asker) ([]chunk.Addr, error) {
	oldest := slices.DeleteFunc(slices.Clone(r.commits), func(commit chunk.Addr) bool {
		return slices.ContainsFunc(r.parents[commit], r.has)
	})
	if len(oldest) == 0 {
		return nil, nil
	}
	if had, err := ask(oldest); len(had) == 0 || err != nil {
		return nil, err
	}
	return ask(r.commits)
}
