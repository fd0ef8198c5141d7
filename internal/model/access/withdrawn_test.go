package access

import (
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// logView has only a log, whose positions begin at 1. It counts the events that are read.
type logView struct {
	repo.View
	events []reflog.Event
	reads  int
}

func (v *logView) Head() reflog.Head {
	return reflog.Head{Mark: reflog.Mark{Position: reflog.Position(len(v.events))}}
}

func (v *logView) Ref(reflog.Ref) (reflog.State, error) {
	return reflog.State{Incarnation: 1, Target: chunk.Addr{1}}, nil
}

func (v *logView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for _, event := range v.events[after:] {
			if v.reads++; !yield(event, nil) {
				return
			}
		}
	}
}

func (v *logView) add(changes ...reflog.Change) {
	after := v.Head().Position
	v.events = append(v.events, reflog.Event{After: after, Position: after + 1, Changes: changes})
}

func readerSince(at map[Pattern]reflog.Position) *Rights {
	r := &Rights{Role: Limited, Grants: Grants{}, granted: newGrantHistory(at)}
	for pattern := range at {
		r.Grants[pattern] = ReadOnly
	}
	return r
}

func branchOfAtlas(name string) reflog.Ref {
	return reflog.Ref{Database: "atlas", Name: reflog.BranchPrefix + name}
}

func TestAUsersLogHasJustTheCommitsThatARefReachedWhileItWasGranted(t *testing.T) {
	const length = 40
	for seed := range uint64(200) {
		random, view := rand.New(rand.NewPCG(seed, 1)), &logView{}
		given := map[Pattern]reflog.Position{"atlas/a": reflog.Position(1 + random.IntN(length)), "atlas/*b": reflog.Position(1 + random.IntN(length))}
		reached, want := map[string][]chunk.Addr{}, map[chunk.Addr]bool{}
		for position := reflog.Position(1); position <= length; position++ {
			name := []string{"a", "b", "c"}[random.IntN(3)]
			c := reflog.Change{Ref: branchOfAtlas(name), Kind: reflog.Create, New: chunk.Addr{byte(position)}}
			if past := reached[name]; past != nil {
				c.Old, c.Kind = past[len(past)-1], []reflog.Kind{reflog.Move, reflog.Move, reflog.Force, reflog.Delete}[random.IntN(4)]
			}
			if c.Kind != reflog.Move {
				reached[name] = nil
			}
			if c.Kind == reflog.Delete {
				c.New = chunk.Addr{}
			} else {
				reached[name] = append(reached[name], c.New)
			}
			view.add(c)
			for pattern, at := range given {
				for name, commits := range reached {
					for _, addr := range commits {
						if at <= position && pattern.Matches(branchOfAtlas(name)) {
							want[addr] = true
						}
					}
				}
			}
		}
		rights, shown, heads := readerSince(given), map[chunk.Addr]bool{}, map[reflog.Ref]chunk.Addr{}
		for _, after := range random.Perm(length) { // pages come in any order
			for _, err := range rights.Filter(view).Events(reflog.Position(after)) {
				require.NoError(t, err)
				break
			}
		}
		for event, err := range rights.Filter(view).Events(0) {
			require.NoError(t, err)
			for _, c := range event.Changes {
				require.Equal(t, heads[c.Ref], c.Old, "seed %d: each change follows the last", seed)
				heads[c.Ref], shown[c.New] = c.New, true
			}
		}
		delete(shown, chunk.Addr{})
		require.Equal(t, want, shown, "seed %d", seed)
	}
}

func TestThePagesOfAUsersLogShareOneSearchForWithdrawals(t *testing.T) {
	const length = 1000
	view := &logView{}
	for range length {
		view.add(reflog.Change{Ref: branchOfAtlas("a"), Kind: reflog.Move})
	}
	filtered := readerSince(map[Pattern]reflog.Position{"atlas": length}).Filter(view)
	for after := range reflog.Position(length) {
		for _, err := range filtered.Events(after) {
			require.NoError(t, err)
			break
		}
	}
	require.Equal(t, 2*length, view.reads)
}

func TestAGrantOpensNoRefOfAViewThatIsOlderThanItself(t *testing.T) {
	view, rights := &logView{}, readerSince(map[Pattern]reflog.Position{"atlas": 2})
	for _, isOpen := range []bool{false, true} {
		view.add()
		state, err := rights.Filter(view).Ref(branchOfAtlas("a"))
		require.NoError(t, err)
		require.Equal(t, isOpen, state.Exists())
	}
	require.False(t, rights.Equal(readerSince(map[Pattern]reflog.Position{"atlas": 1})), "nor does it keep what an earlier one opened")
}
