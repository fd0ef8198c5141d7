package tree

import (
	"context"
	"runtime"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// FoundTogether is the most keys that FindCached takes.
const FoundTogether = 32

// FindCached is Find for scattered keys, as far as the Cache has their nodes. It leaves the zero Entry for any other key.
//
// One search waits for memory five times at each level, and each address comes from the wait before. So all searches
// take each of those steps together, in a loop so short that the processor overlaps their waits.
func (t Tree) FindCached(ctx context.Context, keys [][]byte) (found [FoundTogether]Entry) {
	var nodes [FoundTogether]*Node
	var guessers [FoundTogether]guesser
	for i, key := range keys {
		nodes[i], guessers[i] = t.Root, t.Layout.guesserFor(key)
	}
	for level := int(t.Root.level); level >= 0; level-- {
		var next [FoundTogether]subtree
		for i, n := range nodes {
			if n == nil {
				continue
			}
			switch at, isEqual, err := t.Layout.locate(ctx, &guessers[i], n, keys[i]); {
			case err != nil || at == n.count:
			case level > 0:
				next[i] = subtree{n, at}
			case isEqual:
				found[i] = Entry{n.keys.at(at), n.values.at(at)}
			}
		}
		nodes = t.Source.Cache.children(next[:len(keys)])
	}
	for _, entry := range found[:len(keys)] {
		touchAll(entry.Value)
	}
	return found
}

// children gives those that are kept, ready for a search.
func (c *Cache) children(places []subtree) (nodes [FoundTogether]*Node) {
	addrs, areLeaves := make([]chunk.Addr, 0, FoundTogether), false
	for _, at := range places {
		if at.node != nil {
			addrs, areLeaves = append(addrs, at.addr()), at.node.level == 1
			runtime.KeepAlive(at.node.ends[at.index])
		}
	}
	if c == nil || len(addrs) == 0 {
		return nodes
	}
	c.part(areLeaves).Touch(addrs)
	for i, at := range places {
		if at.node != nil {
			nodes[i] = c.get(at.addr(), areLeaves)
		}
	}
	for _, n := range nodes {
		if n != nil {
			runtime.KeepAlive(len(n.keys.data) + len(n.values.offsets) + n.count + len(n.ends))
		}
	}
	for i, n := range nodes {
		if n == nil || !n.fitsUnder(places[i].node, places[i].index) {
			nodes[i] = nil
			continue
		}
		touchAll(n.keys.data)
		touchAll(n.values.offsets)
	}
	return nodes
}

// touchAll is chunk.Touch for bytes that may begin anywhere in a line.
func touchAll(data []byte) {
	if chunk.Touch(data); len(data) > 0 {
		runtime.KeepAlive(data[len(data)-1])
	}
}
