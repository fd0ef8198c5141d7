package reflog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

var (
	noon   = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	first  = chunk.Addr{1}
	second = chunk.Addr{2}
)

type history struct {
	head reflog.Head
	refs reflogtest.Refs
}

func newHistory() *history { return &history{refs: reflogtest.Refs{}} }

func (h *history) state(name string) reflog.State {
	return h.refs[reflog.Ref{Database: "db", Name: name}]
}

func (h *history) next(p reflog.Proposal) (*reflog.Entry, error) {
	p.Database = "db"
	return reflog.Next(h.head, h.refs, &p, noon)
}

func (h *history) apply(t testing.TB, e *reflog.Entry) {
	head, err := h.head.Extend(e, h.refs)
	require.NoError(t, err)
	h.head = head
	h.refs.Apply(e.Changes)
}

// set points a ref at target, or deletes it.
func (h *history) set(t testing.TB, name string, target chunk.Addr) *reflog.Entry {
	e, err := h.next(reflog.Proposal{
		Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: name, Expect: h.state(name), Target: target}},
	})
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
		decoded, err := reflog.Decode(made.Bytes())
		require.NoError(t, err)
		require.Equal(t, made, decoded)
		follower.apply(t, decoded)
		require.Equal(t, primary, follower)
		require.Equal(t, follower.refs.Digest(), follower.head.Digest)
		if c := made.Changes[0]; c.Kind == reflog.Create {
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

	_, err := h.next(reflog.Proposal{Updates: []reflog.Update{{Name: "b", Expect: seen, Target: second}}})
	require.EqualError(t, err, "db/b was deleted and created again")
	_, err = h.next(reflog.Proposal{
		Guards:  []reflog.Guard{{Name: "b", Incarnation: seen.Incarnation}},
		Updates: []reflog.Update{{Name: "c", Target: first}},
	})
	require.EqualError(t, err, "db/b was deleted and created again")
}

func TestRetriedCreateCannotReviveADeletedRef(t *testing.T) {
	h := newHistory()
	h.set(t, "main", first)
	create := reflog.Proposal{NoTombstoneSince: h.head.Position, Updates: []reflog.Update{{Name: "b", Target: first}}}
	e, err := h.next(create)
	require.NoError(t, err)
	h.apply(t, e)
	h.set(t, "b", chunk.Addr{})

	_, err = h.next(create)
	require.ErrorIs(t, err, reflog.ErrTombstoneSince)
}

func TestDatabaseExistsWhileItHasRefs(t *testing.T) {
	h := newHistory()
	create := []reflog.Update{{Name: "c", Target: first}}
	_, err := h.next(reflog.Proposal{Updates: create})
	require.ErrorIs(t, err, reflog.ErrNoDatabase)

	h.set(t, "a", first)
	h.set(t, "b", second)
	_, err = h.next(reflog.Proposal{Scope: reflog.CreateDatabase, Updates: create})
	require.ErrorIs(t, err, reflog.ErrDatabaseExists)

	drop, err := h.next(reflog.Proposal{Scope: reflog.DropDatabase})
	require.NoError(t, err)
	h.apply(t, drop)
	require.Empty(t, h.refs)
	require.Zero(t, h.head.Digest)
	require.Equal(t, drop.Position, h.head.LastTombstone)
}

func TestBadProposalsAreRefused(t *testing.T) {
	h := newHistory()
	h.set(t, "main", first)
	for name, updates := range map[string][]reflog.Update{
		"empty name": {{Target: first}},
		"NUL":        {{Name: "a\x00b", Target: first}},
		"long name":  {{Name: strings.Repeat("x", reflog.MaxRefName+1), Target: first}},
		"twice":      {{Name: "a", Target: first}, {Name: "a", Target: second}},
	} {
		_, err := h.next(reflog.Proposal{Updates: updates})
		require.ErrorIs(t, err, reflog.ErrInvalid, name)
	}
	_, err := h.next(reflog.Proposal{Updates: []reflog.Update{{Name: "main", Expect: h.state("main"), Target: first}}})
	require.ErrorIs(t, err, reflog.ErrNoChange)
}

func TestExtendTakesOnlyTheNextEntryOfItsOwnHistory(t *testing.T) {
	primary, other, follower := newHistory(), newHistory(), newHistory()
	one, two, three := primary.set(t, "b", first), primary.set(t, "b", second), primary.set(t, "b", chunk.Addr{})
	other.set(t, "b", second)
	forked := other.set(t, "b", first)
	follower.apply(t, one)

	for e, want := range map[*reflog.Entry]error{
		one: reflog.ErrNotNext, three: reflog.ErrNotNext, forked: reflog.ErrFork,
	} {
		_, err := follower.head.Extend(e, follower.refs)
		require.ErrorIs(t, err, want)
	}
	_, err := follower.head.Extend(two, reflogtest.Refs{})
	require.ErrorIs(t, err, reflog.ErrMismatch)
}

// The hash chain makes these bytes part of every stored log.
func TestEncodingIsStable(t *testing.T) {
	require.Equal(t, "d77022710bce", newHistory().set(t, "refs/heads/main", first).Hash.String())
}

func TestAMACTravelsWithItsEntryAndLeavesTheHash(t *testing.T) {
	e, signer := reflog.BeginEpoch(reflog.Head{}, 1, reflog.Loss{}, time.Unix(0, 0)), reflog.NewSigner([]byte("secret"))
	unsigned, err := reflog.Decode(e.Bytes())
	require.NoError(t, err)
	require.Zero(t, unsigned.MAC)

	signer.Sign(e)
	signed, err := reflog.Decode(e.Bytes())
	require.NoError(t, err)
	head, err := reflog.Head{}.Extend(signed, nil)
	require.NoError(t, err)
	require.Equal(t, unsigned.Mark, head.Mark)
	require.Equal(t, signer.Of(head.Mark), head.MAC)
	require.NotEqual(t, reflog.NewSigner([]byte("guess")).Of(head.Mark), head.MAC)
}

func BenchmarkMAC(b *testing.B) {
	signer, mark := reflog.NewSigner([]byte("secret")), reflog.Mark{Position: 1 << 30}
	b.ReportAllocs()
	for b.Loop() {
		signer.Of(mark)
	}
}

func FuzzDecode(f *testing.F) {
	h := newHistory()
	for _, target := range []chunk.Addr{first, second, {}} {
		f.Add(h.set(f, "b", target).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := reflog.Decode(data)
		if err != nil {
			return
		}
		for _, c := range e.Changes {
			require.True(t, c.Before().Exists() || c.After().Exists())
		}
		_, err = reflog.Decode(data[:len(data)-1])
		require.Error(t, err)
	})
}

func TestOnlyThePrimariesSignatureShowsThatTheyMadeAnEntry(t *testing.T) {
	signer, now := reflog.NewSigner([]byte("secret")), time.Now()
	for _, loss := range []reflog.Loss{{}, {Targets: []chunk.Addr{first}, Since: 1}, {Since: 1 << 50}} {
		e := reflog.BeginEpoch(reflog.Head{}, reflog.NextEpoch(0, now), loss, now)
		hash := e.Hash
		require.False(t, signer.Key().Made(e))
		reflog.NewSigner([]byte("guess")).Sign(e)
		require.False(t, signer.Key().Made(e))

		signer.Sign(e)
		decoded, err := reflog.Decode(e.Bytes())
		require.NoError(t, err)
		require.True(t, signer.Key().Made(decoded))
		require.Equal(t, hash, decoded.Hash)
		require.Equal(t, loss.Since, decoded.LostSince)
		for i := range len(e.Bytes()) - 8 { // only the primaries check the MAC
			changed := slices.Clone(e.Bytes())
			changed[i] ^= 1
			decoded, err := reflog.Decode(changed)
			require.False(t, err == nil && signer.Key().Made(decoded), "byte %d", i)
		}
	}
}

func BenchmarkSignature(b *testing.B) {
	e, signer := reflog.BeginEpoch(reflog.Head{}, 1, reflog.Loss{}, time.Now()), reflog.NewSigner([]byte("secret"))
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			signer.Sign(e)
		}
	})
	b.Run("check", func(b *testing.B) {
		for key := signer.Key(); b.Loop(); {
			key.Made(e)
		}
	})
}
