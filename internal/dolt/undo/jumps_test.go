package undo

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// filledIn is a log that ends with a jump, of which the entries after unbroken have come since.
type filledIn struct {
	repo.View
	jump     reflog.Event
	unbroken reflog.Position
}

func (f filledIn) Jumps() []repo.Jump {
	return []repo.Jump{{After: f.jump.After, Last: f.jump.Position}}
}

func (f filledIn) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		switch {
		case after >= f.unbroken:
			f.View.Events(after)(yield)
		case after == f.jump.After:
			yield(f.jump, nil)
		default:
			yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: f.unbroken})
		}
	}
}

func TestAJumpStandsOnlyForWhatWasNotFilledIn(t *testing.T) {
	const last = 30
	node, random := newNode(t), rand.New(rand.NewPCG(5, 6))
	for range last - 1 {
		branch := fmt.Sprint("b", random.IntN(4))
		if refs, _ := remotetest.Refs(t, node, "atlas"); !refs["refs/heads/"+branch].IsZero() && random.IntN(2) == 0 {
			remotetest.Point(t, node, "atlas", "refs/heads/"+branch, chunk.Addr{})
		} else {
			point(t, node, branch)
		}
	}
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	digests := map[reflog.Position]reflog.Digest{}
	for after := range reflog.Position(last - 1) {
		net := netChanges{}
		for event, err := range view.Events(after) {
			require.NoError(t, err)
			net.add(event.Changes)
			digests[event.Position] = digestAfter(digests[event.After], event)
		}
		jump := reflog.Event{After: after, Position: last, Resync: true, Changes: net.list()}
		for unbroken := after + 2; unbroken <= last; unbroken++ {
			next := unbroken
			for event, err := range withShortJumps(filledIn{view, jump, unbroken}, after) {
				require.NoError(t, err)
				require.Equal(t, next, event.Position)
				require.Equal(t, digests[next], digestAfter(digests[event.After], event))
				next++
			}
			require.EqualValues(t, last+1, next)
		}
	}
}

func digestAfter(digest reflog.Digest, event reflog.Event) reflog.Digest {
	for _, c := range event.Changes {
		digest = digest.Apply(c)
	}
	return digest
}
