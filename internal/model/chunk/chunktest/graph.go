package chunktest

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Shape is the form of a tree: Fanout to the power of Depth leaves of LeafSize bytes each.
type Shape struct {
	Depth, Fanout, LeafSize int
}

// Commit is a new root over a tree, and the chunks that were made for it, children first.
type Commit struct {
	Root   chunk.Addr
	Chunks []chunk.Chunk
	// Replaces maps a new chunk to the one that it is an edit of.
	Replaces map[chunk.Addr]chunk.Addr
}

// Graph makes commits from a seed and remembers every chunk, so it can stand in for an upstream node.
// It is safe for concurrent use.
type Graph struct {
	mu     sync.Mutex
	random *rand.Rand
	chunks map[chunk.Addr][]byte
}

// NewGraph returns an empty graph. The same seed and calls give the same chunks.
func NewGraph(seed uint64) *Graph {
	return &Graph{random: rand.New(rand.NewPCG(seed, 0)), chunks: map[chunk.Addr][]byte{}}
}

// Get implements chunk.Getter.
func (g *Graph) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	data, ok := g.chunks[addr]
	if !ok {
		return nil, chunk.Missing(addr)
	}
	return data, nil
}

// Tree makes a commit with no parent over a new tree.
func (g *Graph) Tree(shape Shape) Commit {
	g.mu.Lock()
	defer g.mu.Unlock()
	var commit Commit
	commit.Root = g.add(&commit, commitPayloadSize, g.tree(&commit, shape))
	return commit
}

// Over makes a commit with no parent over a tree that the graph has.
func (g *Graph) Over(tree chunk.Addr) (commit Commit) {
	g.mu.Lock()
	defer g.mu.Unlock()
	commit.Root = g.add(&commit, commitPayloadSize, tree)
	return commit
}

// Edit makes a child of parent, a root of this graph, in which one random leaf and the path to it are new.
func (g *Graph) Edit(parent chunk.Addr) Commit { return g.edit(parent, parent) }

// Amend is Edit without the link to parent, so the replaced chunks can become garbage.
func (g *Graph) Amend(parent chunk.Addr) Commit { return g.edit(parent) }

const commitPayloadSize = 64

func (g *Graph) edit(root chunk.Addr, parents ...chunk.Addr) Commit {
	g.mu.Lock()
	defer g.mu.Unlock()
	commit := Commit{Replaces: map[chunk.Addr]chunk.Addr{}}
	tree := g.rewrite(&commit, g.children(root)[0])
	commit.Root = g.add(&commit, commitPayloadSize, append([]chunk.Addr{tree}, parents...)...)
	return commit
}

func (g *Graph) tree(commit *Commit, shape Shape) chunk.Addr {
	if shape.Depth == 0 {
		return g.add(commit, shape.LeafSize)
	}
	shape.Depth--
	children := make([]chunk.Addr, shape.Fanout)
	for i := range children {
		children[i] = g.tree(commit, shape)
	}
	return g.add(commit, 0, children...)
}

func (g *Graph) rewrite(commit *Commit, old chunk.Addr) (addr chunk.Addr) {
	if children := g.children(old); len(children) == 0 {
		addr = g.add(commit, len(g.chunks[old])-1)
	} else {
		i := g.random.IntN(len(children))
		children[i] = g.rewrite(commit, children[i])
		addr = g.add(commit, 0, children...)
	}
	commit.Replaces[addr] = old
	return addr
}

func (g *Graph) children(addr chunk.Addr) []chunk.Addr {
	children, err := Format{}.Children(nil, g.chunks[addr])
	if err != nil {
		panic("chunktest: " + addr.String() + " is not in this graph")
	}
	return children
}

// add makes a chunk whose payload compresses to about half.
func (g *Graph) add(commit *Commit, payloadSize int, children ...chunk.Addr) chunk.Addr {
	const run = 32
	payload := make([]byte, 0, payloadSize+2*run)
	for len(payload) < payloadSize {
		for range run / 8 {
			payload = binary.LittleEndian.AppendUint64(payload, g.random.Uint64())
		}
		payload = append(payload, payload[len(payload)-run:]...)
	}
	return g.keep(commit, New(payload[:payloadSize], children...))
}

func (g *Graph) keep(commit *Commit, c chunk.Chunk) chunk.Addr {
	g.chunks[c.Addr] = c.Data
	commit.Chunks = append(commit.Chunks, c)
	return c.Addr
}

// Scatter makes a commit over the tree of from, with a few bytes changed in every leaf, as a scattered update does.
func (g *Graph) Scatter(from chunk.Addr, parents ...chunk.Addr) Commit {
	g.mu.Lock()
	defer g.mu.Unlock()
	commit := Commit{Replaces: map[chunk.Addr]chunk.Addr{}}
	tree := g.touchLeaves(&commit, g.children(from)[0])
	commit.Root = g.add(&commit, commitPayloadSize, append([]chunk.Addr{tree}, parents...)...)
	return commit
}

func (g *Graph) touchLeaves(commit *Commit, old chunk.Addr) chunk.Addr {
	var payload []byte
	children := g.children(old)
	for i, child := range children {
		children[i] = g.touchLeaves(commit, child)
	}
	if len(children) == 0 {
		payload = slices.Clone(g.chunks[old][1:])
		binary.LittleEndian.PutUint64(payload[g.random.IntN(len(payload)-7):], g.random.Uint64())
	}
	addr := g.keep(commit, New(payload, children...))
	commit.Replaces[addr] = old
	return addr
}
