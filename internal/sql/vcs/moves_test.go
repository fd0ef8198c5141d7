package vcs

import (
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

// roundRobinLog is a view of a log whose entries move three branches by turns.
type roundRobinLog struct {
	repo.View
	position reflog.Position
}

func movedAt(position reflog.Position) reflog.Ref {
	return reflog.Ref{Database: "db", Name: "abc"[position%3:][:1]}
}

func (l roundRobinLog) Head() (head reflog.Head) {
	head.Position = l.position
	return head
}

func (roundRobinLog) OldestEvent() reflog.Position { return 0 }

func (l roundRobinLog) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for at := after + 1; at <= l.position; at++ {
			if !yield(reflog.Event{Position: at, Changes: []reflog.Change{{Ref: movedAt(at), Kind: reflog.Force}}}, nil) {
				return
			}
		}
	}
}

func TestRecentMovesAreThoseOfTheLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var index recentMoves
	back := func(from reflog.Position) reflog.Position { return from - min(from, reflog.Position(random.IntN(700))) }
	for end := reflog.Position(0); end < 4*generationMoves; {
		end += reflog.Position(random.IntN(maxStride / 2))
		if end > 3*generationMoves && random.IntN(20) == 0 {
			end += maxStride
		}
		index.follow(roundRobinLog{position: end})
		index.follow(roundRobinLog{position: back(end)})
		require.LessOrEqual(t, max(index.older.count, index.newer.count), generationMoves+maxStride)

		view, ref := roundRobinLog{position: back(end + 100)}, movedAt(end)
		after := back(view.position)
		want, wantErr := new(recentMoves).within(view, ref, stretch{after, view.position})
		got, err := index.within(view, ref, stretch{after, view.position})
		require.NoError(t, wantErr)
		require.NoError(t, err)
		require.Equal(t, append([]loggedMove{}, want...), append([]loggedMove{}, got...))
	}
}

func TestTouchesKeepTheLatestInBoundedMemory(t *testing.T) {
	const perGeneration = 8
	var kept latest[move, touch]
	big := touch{keys: overlap.Touched{{Keys: [][]byte{make([]byte, touchesBytes/perGeneration-1000)}}}}
	for i := range byte(100) {
		kept.set(move{to: chunk.Addr{i}}, big)
		require.LessOrEqual(t, len(kept.older)+len(kept.newer), 2*perGeneration)
		_, found := kept.get(move{to: chunk.Addr{i - min(i, perGeneration)}})
		require.True(t, found)
	}
}
