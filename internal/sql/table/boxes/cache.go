// Package boxes finds the shapes in an area without reading those that lie elsewhere.
//
// Dolt's spatial index files a shape under the smallest aligned square that holds it, and has no box. So a search of it
// reads every shape that crosses the middle of any square around the area. This package derives the missing boxes, by
// region and when they are first wanted:
//
//   - A pack is a tree of boxes over the entries of one square, with their rows. A square that has too many is split:
//     its pack then has only the entries of its own cell, and each quarter has another.
//   - A region says which pack is true of a square. An edit replaces only the regions on the way to its cell, so all
//     versions of a table share the others, and any of them may build a pack for all.
//   - An anchor is a version of a table with its regions. Any other version is an anchor and its differences from that.
//
// All of it is a cache, and may be lost at any time. It reads only chunks that the node has. A search that it cannot
// answer is left to the index, which gives the same rows in the same order. See journal/boxes.md.
package boxes

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/addrcache"
)

// limits are the sizes of the parts. Tests have smaller ones.
type limits struct {
	// A square with more than splitAbove entries is split. One whose own cell has more than mostInPack is left to the index.
	splitAbove, mostInPack int
	inPage                 int
	// A pack with more changes than mostInPatch is built again.
	mostInPatch int
	// A version with up to fewChanges never becomes an anchor for their sake, and one with over mostChanges always.
	fewChanges, mostChanges int
	// A new version is compared with anchors for firstSteps differences, and a much wanted one for mostSteps.
	firstSteps, mostSteps int
	// isFree lets that work begin without credit.
	isFree bool
}

var usualLimits = limits{
	splitAbove: 1024, mostInPack: 1 << 18, inPage: 24, mostInPatch: 128,
	fewChanges: 32, mostChanges: 512, firstSteps: 512, mostSteps: 1 << 14,
}

// unspilledBytes spares a node with few shapes the file.
const unspilledBytes = 8 << 20

// mostBuilders bounds the memory and the processors that go to making packs.
const mostBuilders = 4

// Cache serves all tables of a node. It is safe for concurrent use.
type Cache struct {
	limits
	packs *addrcache.Cache[*pack]
	// pages shares its room with the leaves of tables, which searches by place then need less.
	pages *tree.Cache
	// file has them too, once pageBytes says that many were made or one was lost. It may be nil.
	file      *ring
	pageBytes atomic.Int64
	lineages  *addrcache.Cache[*lineage]
	versions  *addrcache.Cache[version]
	// lineageBytes bounds one lineage, so that several fit.
	lineageBytes int

	// counter gives identities, which are never zero.
	counter atomic.Uint64
	// mu guards building, and makes the changes to a lineage follow each other.
	mu       sync.Mutex
	building map[packName]chan struct{}
	builders chan struct{}
}

// NewCache returns one of about maxBytes, beside what it puts into pages.
func NewCache(maxBytes int64, pages *tree.Cache) *Cache {
	const typicalBytes = 256
	return &Cache{
		limits: usualLimits, pages: pages, lineageBytes: int(maxBytes * 3 / 32),
		building: map[packName]chan struct{}{}, builders: make(chan struct{}, mostBuilders),
		packs:    addrcache.New(maxBytes*10/16, typicalBytes, (*pack).bytes),
		lineages: addrcache.New(maxBytes*3/16, 4*typicalBytes, (*lineage).bytes),
		versions: addrcache.New(maxBytes*3/16, typicalBytes, version.bytes),
	}
}

// SpillTo lets pages go to a file without a name in dir, of a size that suits a node's cache. It must come before any
// other use.
func (c *Cache) SpillTo(dir string, cacheBytes int64) disk.Spare {
	const leastBytes, timesTheCache = 512 << 20, 8
	c.file = &ring{dir: dir, size: max(leastBytes, timesTheCache*cacheBytes)}
	return c.file
}

// once calls build unless another search is building that pack. Then it waits for the end of that, which costs no
// processor, as a search of the index would, and returns nil.
func (c *Cache) once(ctx context.Context, name packName, build func() (*pack, error)) (*pack, error) {
	c.mu.Lock()
	done, isUnderWay := c.building[name]
	if !isUnderWay {
		done = make(chan struct{})
		c.building[name] = done
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.building, name)
			close(done)
		}()
	}
	c.mu.Unlock()
	builders := c.builders
	if isUnderWay {
		builders = nil
	}
	select {
	case builders <- struct{}{}:
		defer func() { <-builders }()
		return build()
	case <-done:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
