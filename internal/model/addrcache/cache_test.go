package addrcache_test

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func addrOf(n int) chunk.Addr {
	sum := sha256.Sum256([]byte(strconv.Itoa(n)))
	return chunk.Addr(sum[:chunk.AddrSize])
}

// hundreds returns a cache with the bytes for count values.
func hundreds(count int64) *addrcache.Cache[int] {
	return addrcache.New(100*count, 100, func(int) int { return 100 })
}

func TestItStaysWithinItsBytesAndGivesOnlyWhatWasSet(t *testing.T) {
	const values = 2000
	weigh := func(n int) int { return 1 + n*n%997 }
	for _, maxBytes := range []int64{0, 500, 5000, 200_000} {
		cache := addrcache.New(maxBytes, 500, weigh)
		var group sync.WaitGroup
		for seed := range uint64(4) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 20_000 {
					n := random.IntN(1 + random.IntN(values))
					got, err := cache.Load(addrOf(n), func() (int, error) { return n, nil })
					if !assert.NoError(t, err) || !assert.Equal(t, n, got) {
						return
					}
				}
			})
		}
		group.Wait()

		// A light value may take a heavy one's way, so the cache is not full at every instant. It must get there again.
		var fullest int64
		for next := values; next < values+200; next++ {
			var kept int64
			for n := range next {
				if _, found := cache.Get(addrOf(n)); found {
					kept += int64(weigh(n))
				}
			}
			require.LessOrEqual(t, kept, maxBytes)
			fullest = max(fullest, kept)
			cache.Set(addrOf(next), next)
		}
		assert.GreaterOrEqual(t, fullest, maxBytes-250)
	}
}

func TestAddressesThatBeginAlikeAreToldApart(t *testing.T) {
	cache := hundreds(10)
	_, found := cache.Get(chunk.Addr{})
	assert.False(t, found)
	cache.Set(chunk.Addr{19: 1}, 1)
	_, found = cache.Get(chunk.Addr{19: 2})
	assert.False(t, found)
}

func TestValuesInUseOutlastAScan(t *testing.T) {
	const hot, scanned = 100, 20_000
	cache, loads := hundreds(1000), 0
	for i := range scanned {
		cache.Set(addrOf(hot+i), 0)
		_, err := cache.Load(addrOf(i%hot), func() (int, error) { loads++; return 0, nil })
		require.NoError(t, err)
	}
	assert.Less(t, loads, 2*hot)
}

func TestAFailedLoadIsNotKept(t *testing.T) {
	cache, failure := hundreds(10), errors.New("unreadable")
	_, err := cache.Load(addrOf(1), func() (int, error) { return 1, failure })
	require.ErrorIs(t, err, failure)
	_, found := cache.Get(addrOf(1))
	assert.False(t, found)
}

func TestACrowdedCacheWantsOnlyWhatIsAskedForTwice(t *testing.T) {
	addr := func(n byte) chunk.Addr { return chunk.Addr{n, n, n, n, n, n, n, n} }
	c := addrcache.New(4, 1, func(int) int { return 1 })
	for n := range byte(5) {
		require.True(t, c.Wants(addr(1+n)))
		c.Set(addr(1+n), 0)
	}
	require.False(t, c.Wants(addr(10)))
	require.False(t, c.Wants(addr(11)))
	require.True(t, c.Wants(addr(10)))
	require.False(t, c.Wants(addr(12)))
	require.False(t, c.Wants(addr(10)), "it was too long ago")
}

func TestAValueThatIsWantedSoonOutlastsTheNextOnes(t *testing.T) {
	const room, later, count = 2000, 500, 20_000
	cache, lost := hundreds(room), 0
	for n := range count {
		if cache.SetUsed(addrOf(n), n); n >= later && !cache.Has(addrOf(n-later)) {
			lost++
		}
	}
	require.Less(t, lost, count/20) // Set loses two fifths
}

func TestAPartThatValuesShareCountsOnceAndUntilTheLastHasLeft(t *testing.T) {
	// A value's part is its thousands, and weighs as many kB.
	cache := addrcache.NewSharing(10_000, 1, func(int) int { return 10 }, func(n int) int { return n / 1000 * 1000 },
		func(part int) int { return part })
	kept := func(first, end int) (count int) {
		for n := first; n < end; n++ {
			if cache.Has(addrOf(n)) {
				count++
			}
		}
		return count
	}
	for _, first := range []int{6000, 7000} {
		for n := first; n < first+100; n++ {
			cache.Set(addrOf(n), n)
		}
		require.Equal(t, 100, kept(first, first+100))
		cache.Set(addrOf(10_000), 10_000)
		require.Equal(t, 100, kept(first, first+100), "what can never fit pushes nothing out")
		for n := first; n < first+100; n++ {
			cache.Delete(addrOf(n))
		}
	}
	for n := 3000; n < 9000; n += 1000 {
		cache.Set(addrOf(n), n)
	}
	require.LessOrEqual(t, kept(3000, 9000), 2)
}
