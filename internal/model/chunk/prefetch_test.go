package chunk_test

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// distant has every chunk but those of absent, a round trip away.
type distant struct {
	here, absent map[chunk.Addr]bool
	coming       []chunk.Addr
	roundTrips   int
}

func newDistant() *distant {
	return &distant{here: map[chunk.Addr]bool{}, absent: map[chunk.Addr]bool{}}
}

func (d *distant) IsCold() bool                { return d.roundTrips > 0 }
func (d *distant) Prefetch(addrs []chunk.Addr) { d.coming = append(d.coming, addrs...) }

func (d *distant) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if d.here[addr] {
		return nil, nil
	}
	if err := chunk.Postpone(ctx, addr); err != nil {
		return nil, err
	}
	d.roundTrips++
	for _, arrived := range append(d.coming, addr) {
		d.here[arrived] = !d.absent[arrived]
	}
	d.coming = nil
	if d.absent[addr] {
		return nil, chunk.Missing(addr)
	}
	return nil, nil
}

func link(item, depth int) (addr chunk.Addr) {
	binary.LittleEndian.PutUint64(addr[:], uint64(item)<<32|uint64(depth))
	return addr
}

// chains reads some chunks for each item, one after another.
func (d *distant) chains(depth int) chunk.Reads[int] {
	return func(ctx context.Context, item int) error {
		for i := range depth {
			if _, err := d.Get(ctx, link(item, i)); err != nil {
				return err
			}
		}
		return nil
	}
}

func numbers(count int) (items []int) {
	for i := range count {
		items = append(items, i)
	}
	return items
}

func TestPrefetchingYieldsEachItemOnceInFewRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	counts := []int{0, 1, 2, 128, 129, 130, 2177, 2178, chunk.MaxPrefetched + 1, 30_000}
	for _, count := range counts {
		d, depth := newDistant(), 1+random.IntN(8)
		var got []int
		for item, err := range chunk.Prefetching(t.Context(), d, chunk.Each(numbers(count)), d.chains(depth)) {
			require.NoError(t, errors.Join(err, d.chains(depth)(t.Context(), item)))
			got = append(got, item)
		}
		require.Equal(t, numbers(count), got)
		require.Len(t, d.here, count*depth)
		windows := 4 + count*depth/chunk.MaxPrefetched
		require.LessOrEqual(t, d.roundTrips, windows*depth, "%d items of %d chunks", count, depth)
	}
}

func TestALoopThatStopsEarlyFetchesLittle(t *testing.T) {
	d := newDistant()
	for item, err := range chunk.Prefetching(t.Context(), d, chunk.Each(numbers(30_000)), d.chains(1)) {
		require.NoError(t, errors.Join(err, d.chains(1)(t.Context(), item)))
		if item == 10 {
			break
		}
	}
	require.Less(t, len(d.here), 200)
}

func TestInnerLoopsShareTheRoundsAndTheBoundOfTheOuter(t *testing.T) {
	for inner, wantCovered := range map[int]int{10: 50, 100_000: 1} {
		d := newDistant()
		covered, err := chunk.Prefetch(t.Context(), d, numbers(50), func(ctx context.Context, outer int) error {
			_, err := chunk.Prefetch(ctx, d, numbers(inner), func(ctx context.Context, item int) error {
				return d.chains(2)(ctx, outer*inner+item)
			})
			return err
		})
		require.NoError(t, err)
		require.Equal(t, wantCovered, covered)
		require.LessOrEqual(t, d.roundTrips, 2)
		require.Equal(t, min(2*50*inner, chunk.MaxPrefetched), len(d.here))
	}
}

func TestTheLoopMeetsErrorsInTheirPlace(t *testing.T) {
	d, broken := newDistant(), errors.New("the list is broken")
	d.absent[link(5, 0)] = true
	items := func(yield func(int, error) bool) {
		for i := 0; i < 9 && yield(i, nil); i++ {
		}
		yield(0, broken)
	}
	var failures []error
	for item, err := range chunk.Prefetching(t.Context(), d, items, d.chains(1)) {
		if err == nil {
			err = d.chains(1)(t.Context(), item)
		}
		failures = append(failures, err)
	}
	require.Equal(t, []error{5: chunk.Missing(link(5, 0)), 9: broken}, failures)
}

// busy drops its first requests to prefetch.
type busy struct {
	*distant
	drops int
}

func (b *busy) Prefetch(addrs []chunk.Addr) {
	b.drops--
	if b.drops < 0 {
		b.distant.Prefetch(addrs)
	}
}

func TestADroppedRequestIsMadeAgain(t *testing.T) {
	b := &busy{newDistant(), 3}
	covered, err := chunk.Prefetch(t.Context(), b, numbers(5000), b.chains(1))
	require.NoError(t, err)
	require.Len(t, b.here, covered)
	require.LessOrEqual(t, b.roundTrips, 8)
}
