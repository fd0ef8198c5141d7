package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoOfferWaitsForADiskThatHangs(t *testing.T) {
	c := start(t, t.TempDir(), 100*limit)
	c.reserving.Lock() // as while a file is being made
	const tooMany = 2 * mostOffered / chunkSize
	for i := range tooMany {
		c.Offer(addrOf(i), contentOf(i))
	}
	require.Zero(t, c.Size())
	require.Equal(t, contentOf(1), c.Get(addrOf(1)))
	require.Nil(t, c.Get(addrOf(tooMany-1)), "there is no bound")

	c.reserving.Unlock()
	c.offers.settle()
	require.True(t, c.isOnDisk(addrOf(1)))
	require.Zero(t, c.offers.weight)
}

func BenchmarkKeep(b *testing.B) {
	for name, keep := range map[string]func(*Cache, int){
		"put":   func(c *Cache, i int) { c.Put(addrOf(i), contentOf(i)) },
		"offer": func(c *Cache, i int) { c.Offer(addrOf(i), contentOf(i)) },
	} {
		b.Run(name, func(b *testing.B) {
			c := start(b, b.TempDir(), 1<<30)
			for i := 0; b.Loop(); i++ {
				keep(c, i)
			}
		})
	}
}
