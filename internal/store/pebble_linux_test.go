package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/chunk/chunktest"
)

// rival is the least that a store must do: hold small chunks by address, and refs by name.
type rival interface {
	put(chunks []chunk.Chunk, ref string)
	has(addr chunk.Addr) bool
	ref(name string) bool
	sync()
}

type pebbleRival struct {
	t     *testing.T
	db    *pebble.DB
	batch *pebble.Batch
}

func newPebbleRival(t *testing.T) rival {
	opts := &pebble.Options{CacheSize: 16 << 20, MemTableSize: 4 << 20, FormatMajorVersion: pebble.FormatNewest}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(t.TempDir(), opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &pebbleRival{t: t, db: db, batch: db.NewBatch()}
}

// put stores only a location for each chunk: Pebble is spared the packs and the log.
func (p *pebbleRival) put(chunks []chunk.Chunk, ref string) {
	for _, c := range chunks {
		if !p.has(c.Addr) {
			_ = p.batch.Set(append([]byte{'c'}, c.Addr[:]...), c.Addr[:12], nil)
		}
	}
	p.ref(ref)
	_ = p.batch.Set([]byte("r"+ref), chunks[0].Addr[:], nil)
}

func (p *pebbleRival) get(key []byte) bool {
	_, closer, err := p.db.Get(key)
	return err == nil && closer.Close() == nil
}

func (p *pebbleRival) has(addr chunk.Addr) bool { return p.get(append([]byte{'c'}, addr[:]...)) }
func (p *pebbleRival) ref(name string) bool     { return p.get([]byte("r" + name)) }

func (p *pebbleRival) sync() {
	require.NoError(p.t, p.batch.Commit(pebble.Sync))
	p.batch = p.db.NewBatch()
}

type ownRival struct{ *fixture }

func newOwnRival(t *testing.T) rival {
	opts := diskOptions(t)
	opts.SyncInterval = time.Hour
	return ownRival{newFixture(t, opts, defaultLimits())}
}

func (o ownRival) put(chunks []chunk.Chunk, ref string) {
	o.push(ref, chunktest.Commit{Root: chunks[0].Addr, Chunks: chunks})
	o.origin.heads, o.origin.records = append(o.origin.heads[:0], o.origin.head()), nil
}

func (o ownRival) has(addr chunk.Addr) bool {
	view := o.View()
	defer view.Release()
	found, _ := view.Has(addr)
	return found
}

func (o ownRival) ref(name string) bool {
	view := o.View()
	defer view.Release()
	state, _ := view.Ref(branch(name))
	return state.Exists()
}

func (o ownRival) sync() { require.NoError(o.t, o.Sync(o.t.Context())) }

func bytesWritten() int {
	text, _ := os.ReadFile("/proc/self/io")
	n, _ := strconv.Atoi(string(regexp.MustCompile(`wchar: (\d+)`).FindSubmatch(text)[1]))
	return n
}

// TestScaleRivals gives each 2,000,000 chunks and 40,000 refs, and then entries of 8 new chunks and 12 look-ups of old ones.
func TestScaleRivals(t *testing.T) {
	needsScale(t)
	for name, start := range map[string]func(*testing.T) rival{"pebble": newPebbleRival, "own": newOwnRival} {
		t.Run(name, func(t *testing.T) {
			r, made := start(t), 0
			numbered := func(n int) chunk.Chunk { return chunktest.New(strconv.AppendInt(nil, int64(n), 10)) }
			name := func(n int) string { return fmt.Sprint("refs/heads/editor-", n%40_000) }
			entry := func(n, count int) {
				chunks := make([]chunk.Chunk, count)
				for i := range chunks {
					chunks[i] = numbered(made)
					made++
				}
				if r.put(chunks, name(n)); n%200 == 199 {
					r.sync()
				}
			}
			for n := range 40_000 {
				entry(n, 50)
			}
			measure := func(what string, times int, work func(n int)) {
				cpu, written := cpuTime(t), bytesWritten()
				for n := range times {
					work(n)
				}
				t.Logf("%s: %v of CPU, %d bytes written", what, (cpuTime(t)-cpu)/time.Duration(times), (bytesWritten()-written)/times)
			}
			old := func(int) {
				if !r.has(numbered(rand.IntN(2_000_000)).Addr) {
					t.Fatal("a chunk is lost")
				}
			}
			measure("entry", 50_000, func(n int) {
				for range 12 {
					old(n)
				}
				entry(n, 8)
			})
			measure("chunk look-up", 300_000, old)
			measure("ref look-up", 300_000, func(int) {
				if !r.ref(name(rand.IntN(40_000))) {
					t.Fatal("a ref is lost")
				}
			})
			t.Log(privateMemory())
		})
	}
}
