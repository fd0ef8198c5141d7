package diskcache

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	chunkSize = 2000
	// held is about how many such chunks fit in limit.
	held  = 2000
	limit = held * (chunkSize + 200)
)

func addrOf(i int) chunk.Addr { return sha1.Sum(binary.AppendUvarint(nil, uint64(i))) }

func contentOf(i int) chunk.Packed {
	addr := addrOf(i)
	return bytes.Repeat(addr[:], chunkSize/chunk.AddrSize)
}

func start(t testing.TB, dir string, limit int64) *Cache {
	c := open(dir, limit, func(string) (free, total int64) { return 1 << 50, 1 << 50 })
	t.Cleanup(c.Close)
	c.tasks.Wait()
	return c
}

// visit reads a chunk as a node would, lets eviction finish, and reports a hit.
func visit(t testing.TB, c *Cache, i int) bool {
	if packed := c.Get(addrOf(i)); packed != nil {
		require.Equal(t, contentOf(i), packed)
		return true
	}
	c.Put(addrOf(i), contentOf(i))
	settle(c)
	return false
}

func settle(c *Cache) {
	for tending := true; tending; runtime.Gosched() {
		c.mu.Lock()
		tending = c.tending
		c.mu.Unlock()
	}
}

func hits(t testing.TB, c *Cache, from, to int) (count int) {
	for i := from; i < to; i++ {
		if visit(t, c, i) {
			count++
		}
	}
	return count
}

func filesOf(t *testing.T, dir string) (paths []string, size int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return paths, size
}

func TestAScanPushesOutNothingThatIsHot(t *testing.T) {
	dir := t.TempDir()
	c := start(t, dir, limit)
	require.Zero(t, hits(t, c, 0, held/2))
	require.Equal(t, held/2, hits(t, c, 0, held/2))
	hits(t, c, held, 6*held)
	require.Equal(t, held/2, hits(t, c, 0, held/2))
	_, size := filesOf(t, dir)
	require.Equal(t, size, c.Size())
	require.LessOrEqual(t, size, int64(limit))
}

func TestFavoredChunksAndThoseInUseElsewhereStay(t *testing.T) {
	c := start(t, t.TempDir(), limit)
	c.Consult(func(addr chunk.Addr) bool { return addr == addrOf(1) })
	hits(t, c, 0, 3)
	c.Favor(addrOf(0))
	hits(t, c, held, 4*held)
	require.Equal(t, []bool{true, true, false}, []bool{c.Has(addrOf(0)), c.Has(addrOf(1)), c.Has(addrOf(2))})

	c.Consult(func(chunk.Addr) bool { return true })
	hits(t, c, 4*held, 6*held)
	require.True(t, c.Has(addrOf(6*held-1)), "new chunks get in although all old ones are in use")
}

func TestARestartKeepsTheChunks(t *testing.T) {
	dir := t.TempDir()
	c := start(t, dir, limit)
	hits(t, c, 0, held/2)
	large := bytes.Repeat([]byte{7}, 3*usualRecord)
	c.Put(addrOf(-1), large)
	c = start(t, dir, limit) // the first was not closed, as after a kill
	require.Equal(t, held/2, hits(t, c, 0, held/2))
	require.EqualValues(t, large, c.Get(addrOf(-1)))
}

func TestDamagedFilesCostOnlyTime(t *testing.T) {
	for _, restart := range []bool{false, true} {
		dir, random := filepath.Join(t.TempDir(), "cache"), rand.New(rand.NewPCG(1, 2))
		c := start(t, dir, limit)
		for round := range 4 {
			hits(t, c, round*held, round*held+held/2)
			paths, _ := filesOf(t, dir)
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				switch random.IntN(4) {
				case 0:
					require.NoError(t, os.Remove(path))
				case 1:
					require.NoError(t, os.Truncate(path, random.Int64N(int64(len(data)+1))))
				case 2:
					for i := 0; i < len(data); i += 1 + random.IntN(200) {
						data[i] ^= 1 << random.IntN(8)
					}
					require.NoError(t, os.WriteFile(path, data, 0o600))
				}
			}
			if round == 2 {
				require.NoError(t, os.RemoveAll(dir))
			}
			if restart {
				c.Close()
				c = start(t, dir, limit)
			}
			for range 2 {
				hits(t, c, round*held, round*held+held/2)
			}
			require.Equal(t, held/2, hits(t, c, round*held, round*held+held/2))
		}
	}
}

func TestALoweredLimitKeepsWhatIsHot(t *testing.T) {
	dir := t.TempDir()
	c := start(t, dir, limit)
	hits(t, c, 0, held/2)
	hits(t, c, 0, held/20)
	c.SetLimit(limit / 8)
	settle(c)
	_, size := filesOf(t, dir)
	require.LessOrEqual(t, size, int64(limit/8))
	require.Equal(t, held/20, hits(t, c, 0, held/20))
	c.Clear()
	paths, _ := filesOf(t, dir)
	require.Empty(t, paths)
}

func TestTheStoreGetsItsRoom(t *testing.T) {
	dir := t.TempDir()
	var stored atomic.Int64
	c := open(dir, 1<<40, func(string) (free, total int64) {
		_, size := filesOf(t, dir)
		return limit - stored.Load() - size, limit
	})
	defer c.Close()
	hits(t, c, 0, 3*held/2)
	require.InDelta(t, limit*0.85, c.Size(), limit*0.05)
	stored.Store(limit * 95 / 100)
	require.Eventually(t, func() bool { return c.Size() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestManyAtOnce(t *testing.T) {
	c := start(t, t.TempDir(), limit/8)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 3000 {
				i := random.IntN(held / 4)
				if packed := c.Get(addrOf(i)); packed == nil {
					c.Put(addrOf(i), contentOf(i))
				} else if !bytes.Equal(packed, contentOf(i)) {
					t.Errorf("chunk %d has the wrong content", i)
				}
				if random.IntN(2000) == 0 {
					c.Clear()
				}
			}
		})
	}
	readers.Wait()
	settle(c)
	require.LessOrEqual(t, c.Size(), int64(limit/8))
}
