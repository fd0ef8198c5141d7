package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/ledger/ledgertest"
)

var (
	noon   = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	first  = chunk.Addr{1}
	second = chunk.Addr{2}
)

type history struct {
	head ledger.Head
	refs ledgertest.Refs
}

func newHistory() *history { return &history{refs: ledgertest.Refs{}} }

func (h *history) state(name string) ledger.State {
	return h.refs[ledger.Ref{Database: "db", Name: name}]
}

func (h *history) next(p ledger.Proposal) (*ledger.Entry, error) {
	p.Database = "db"
	return ledger.Next(h.head, h.refs, &p, noon)
}

func (h *history) apply(t testing.TB, e *ledger.Entry) {
	head, err := h.head.Extend(e, h.refs)
	require.NoError(t, err)
	h.head = head
	h.refs.Apply(e.Changes)
}

// set points a ref at target, or deletes it.
func (h *history) set(t testing.TB, name string, target chunk.Addr) *ledger.Entry {
	e, err := h.next(ledger.Proposal{Scope: ledger.AnyDatabase, Updates: []ledger.Update{{Name: name, Expect: h.state(name), Target: target}}})
	require.NoError(t, err)
	h.apply(t, e)
	return e
}

func TestFollowerOfEncodedEntriesEqualsPrimary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	primary, follower := newHistory(), newHistory()
	incarnations := map[string]bool{}
	for range 2000 {
		name, target := fmt.Sprint("b", random.IntN(12)), chunk.Addr{byte(random.IntN(4))}
		if primary.state(name).Target == target {
			continue
		}
		made := primary.set(t, name, target)
		decoded, err := ledger.Decode(made.Bytes())
		require.NoError(t, err)
		require.Equal(t, made, decoded)
		follower.apply(t, decoded)
		require.Equal(t, primary, follower)
		require.Equal(t, follower.refs.Digest(), follower.head.Digest)
		if c := made.Changes[0]; c.Kind == ledger.Create {
			key := fmt.Sprint(name, "@", c.Incarnation)
			require.False(t, incarnations[key], "incarnation %s was used twice", key)
			incarnations[key] = true
		}
	}
}

func TestWriteNeverLandsOnANamesake(t *testing.T) {
	h := newHistory()
	h.set(t, "b", first)
	seen := h.state("b")
	h.set(t, "b", chunk.Addr{})
	h.set(t, "b", first)

	_, err := h.next(ledger.Proposal{Updates: []ledger.Update{{Name: "b", Expect: seen, Target: second}}})
	require.EqualError(t, err, "db/b was deleted and created again")
	_, err = h.next(ledger.Proposal{Guards: []ledger.Guard{{Name: "b", Incarnation: seen.Incarnation}}, Updates: []ledger.Update{{Name: "c", Target: first}}})
	require.EqualError(t, err, "db/b was deleted and created again")
}

func TestRetriedCreateCannotReviveADeletedRef(t *testing.T) {
	h := newHistory()
	h.set(t, "main", first)
	create := ledger.Proposal{NoTombstoneSince: h.head.Position, Updates: []ledger.Update{{Name: "b", Target: first}}}
	e, err := h.next(create)
	require.NoError(t, err)
	h.apply(t, e)
	h.set(t, "b", chunk.Addr{})

	_, err = h.next(create)
	require.ErrorIs(t, err, ledger.ErrTombstoneSince)
}

func TestDatabaseExistsWhileItHasRefs(t *testing.T) {
	h := newHistory()
	create := []ledger.Update{{Name: "c", Target: first}}
	_, err := h.next(ledger.Proposal{Updates: create})
	require.ErrorIs(t, err, ledger.ErrNoDatabase)

	h.set(t, "a", first)
	h.set(t, "b", second)
	_, err = h.next(ledger.Proposal{Scope: ledger.CreateDatabase, Updates: create})
	require.ErrorIs(t, err, ledger.ErrDatabaseExists)

	drop, err := h.next(ledger.Proposal{Scope: ledger.DropDatabase})
	require.NoError(t, err)
	h.apply(t, drop)
	require.Empty(t, h.refs)
	require.Zero(t, h.head.Digest)
	require.Equal(t, drop.Position, h.head.LastTombstone)
}

func TestBadProposalsAreRefused(t *testing.T) {
	h := newHistory()
	h.set(t, "main", first)
	for name, updates := range map[string][]ledger.Update{
		"empty name": {{Target: first}},
		"NUL":        {{Name: "a\x00b", Target: first}},
		"long name":  {{Name: strings.Repeat("x", ledger.MaxRefName+1), Target: first}},
		"twice":      {{Name: "a", Target: first}, {Name: "a", Target: second}},
	} {
		_, err := h.next(ledger.Proposal{Updates: updates})
		require.ErrorIs(t, err, ledger.ErrInvalid, name)
	}
	_, err := h.next(ledger.Proposal{Updates: []ledger.Update{{Name: "main", Expect: h.state("main"), Target: first}}})
	require.ErrorIs(t, err, ledger.ErrNoChange)
}

func TestExtendTakesOnlyTheNextEntryOfItsOwnHistory(t *testing.T) {
	primary, other, follower := newHistory(), newHistory(), newHistory()
	one, two, three := primary.set(t, "b", first), primary.set(t, "b", second), primary.set(t, "b", chunk.Addr{})
	other.set(t, "b", second)
	forked := other.set(t, "b", first)
	follower.apply(t, one)

	for e, want := range map[*ledger.Entry]error{one: ledger.ErrNotNext, three: ledger.ErrNotNext, forked: ledger.ErrFork} {
		_, err := follower.head.Extend(e, follower.refs)
		require.ErrorIs(t, err, want)
	}
	_, err := follower.head.Extend(two, ledgertest.Refs{})
	require.ErrorIs(t, err, ledger.ErrMismatch)
}

// The hash chain makes these bytes part of every stored log.
func TestEncodingIsStable(t *testing.T) {
	require.Equal(t, "d77022710bce", newHistory().set(t, "refs/heads/main", first).Hash.String())
}

// A voter of a release with seals may replay a write that one without them has already given to followers.
func TestASealTravelsWithItsEntryAndLeavesTheHash(t *testing.T) {
	e, sealer := ledger.BeginEpoch(ledger.Head{}, 1, ledger.RequestID{}, time.Unix(0, 0)), ledger.NewSealer([]byte("secret"))
	unsealed, err := ledger.Decode(e.Bytes())
	require.NoError(t, err)
	require.Zero(t, unsealed.Seal)

	sealer.Seal(e)
	sealed, err := ledger.Decode(e.Bytes())
	require.NoError(t, err)
	head, err := ledger.Head{}.Extend(sealed, nil)
	require.NoError(t, err)
	require.Equal(t, unsealed.Mark, head.Mark)
	require.Equal(t, sealer.Of(head.Mark), head.Seal)
	require.NotEqual(t, ledger.NewSealer([]byte("guess")).Of(head.Mark), head.Seal)
}

func BenchmarkSeal(b *testing.B) {
	sealer, mark := ledger.NewSealer([]byte("secret")), ledger.Mark{Position: 1 << 30}
	b.ReportAllocs()
	for b.Loop() {
		sealer.Of(mark)
	}
}

func FuzzDecode(f *testing.F) {
	h := newHistory()
	for _, target := range []chunk.Addr{first, second, {}} {
		f.Add(h.set(f, "b", target).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := ledger.Decode(data)
		if err != nil {
			return
		}
		for _, c := range e.Changes {
			require.True(t, c.Before().Exists() || c.After().Exists())
		}
		_, err = ledger.Decode(data[:len(data)-1])
		require.Error(t, err)
	})
}
