package tree

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// hashedTogether is enough leaves to keep the lanes of the hash busy, and few enough to stay in a core's cache.
const hashedTogether = 64

// closedNodes holds finished nodes back, since many are quicker to hash together than one by one. Where a node ends
// does not depend on the addresses in it, so until then its parent has a blank in the place of its address.
type closedNodes struct {
	levels []closedLevel
	// cache, unless it is nil, gets the first mostCached nodes, since the next edits will read many of them.
	cache  *Cache
	cached int
}

// mostCached keeps a bulk edit from emptying the cache.
const mostCached = 512

// InBulk is for one of many parts of a bulk edit. Its nodes stay out of the cache, and get no lineages.
func (e *Editor) InBulk() { e.closed.cache, e.traces = nil, false }

type closedLevel struct {
	nodes []chunk.Chunk
	// blanks[i] is where the address of nodes[i] belongs.
	blanks []blank
}

type blank struct {
	// parent is a place among the nodes of the next level. One past the last stands for the open node.
	parent int
	entry  int
}

// add takes the present content of o, which is to be an entry of the open node above it.
func (c *closedNodes) add(o *openNode, lineage *chunk.Lineage, entry int) {
	for len(c.levels) < int(o.raw.Level)+2 {
		c.levels = append(c.levels, closedLevel{})
	}
	level, above := &c.levels[o.raw.Level], &c.levels[o.raw.Level+1]
	level.nodes = append(level.nodes, chunk.Chunk{Data: o.encode(), Lineage: lineage})
	level.blanks = append(level.blanks, blank{parent: len(above.nodes), entry: entry})
}

func (c *closedNodes) areMany() bool { return len(c.levels[0].nodes) >= hashedTogether }

// store puts all nodes, from the leaves up, and fills in their blanks. It does so even if the cache has a node, as the
// store may have dropped it.
func (c *closedNodes) store(ctx context.Context, out chunk.Putter, open []*openNode) error {
	for height := 0; height+1 < len(c.levels); height++ {
		level, parents := &c.levels[height], c.levels[height+1].nodes
		serial.Format{}.HashAll(level.nodes)
		var addrs []byte
		for i, blank := range level.blanks {
			if blank.parent == len(parents) {
				addrs = open[height+1].raw.Values
			} else if i == 0 || blank.parent != level.blanks[i-1].parent {
				parent, err := serial.DecodeNode(parents[blank.parent].Data)
				if err != nil {
					return err
				}
				addrs = parent.Values
			}
			copy(addrs[blank.entry*chunk.AddrSize:], level.nodes[i].Addr[:])
			if err := c.put(ctx, out, level.nodes[i]); err != nil {
				return err
			}
		}
		level.nodes, level.blanks = level.nodes[:0], level.blanks[:0]
	}
	return nil
}

func (c *closedNodes) put(ctx context.Context, out chunk.Putter, made chunk.Chunk) error {
	if err := out.PutChunk(ctx, made); err != nil || c.cache == nil || c.cached == mostCached {
		return err
	}
	n, err := ParseNode(made.Data)
	if err == nil {
		c.cache.part(n.level == 0).SetUsed(made.Addr, n)
		c.cached++
	}
	return err
}
