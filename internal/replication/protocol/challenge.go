package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// A primary signs each proof together with the Challenge of its ask, so no relay can pass an old proof off as new. A relay
// makes one ask for many: its Challenge is the root of a hash tree, whose leaves are a Challenge of its own and those of
// the asks that wait at it. Each asker gets the path from its leaf to the root.

// Challenge is a value that nobody above the asker knew before the ask.
type Challenge [16]byte

// maxPath is longer than any true path.
const maxPath = MaxHops * 20

func ownChallenge(secret Challenge, ask uint64) Challenge {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64(secret[:], ask))
	return Challenge(sum[:])
}

// with returns the parent of two nodes, which is the same in either order.
func (c Challenge) with(other Challenge) Challenge {
	if bytes.Compare(c[:], other[:]) > 0 {
		c, other = other, c
	}
	var both [2 * len(c)]byte
	copy(both[copy(both[:], c[:]):], other[:])
	sum := sha256.Sum256(both[:])
	return Challenge(sum[:])
}

// challengeTree has the leaves first, and the root last. An odd node goes up a level as it is.
type challengeTree [][]Challenge

func newChallengeTree(own Challenge, waiting []*RelayedAsk) challengeTree {
	level := append(make([]Challenge, 0, 1+len(waiting)), own)
	for _, w := range waiting {
		level = append(level, w.ask.Challenge)
	}
	tree := challengeTree{level}
	for len(level) > 1 {
		above := make([]Challenge, 0, (len(level)+1)/2)
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				above = append(above, pair[0].with(pair[1]))
			} else {
				above = append(above, pair[0])
			}
		}
		tree, level = append(tree, above), above
	}
	return tree
}

func (t challengeTree) root() Challenge { return t[len(t)-1][0] }

func (t challengeTree) path(leaf int) (path []Challenge) {
	for height, level := range t {
		if sibling := leaf>>height ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// Claim is the text that a primary signs.
func (p *Proof) Claim() []byte {
	root := p.Ask.Challenge
	for _, sibling := range p.Path[:min(len(p.Path), maxPath)] {
		root = root.with(sibling)
	}
	return fmt.Appendf(nil, "proof %x %d %d %x %t %d",
		root[:], p.Head.Epoch, p.Head.Position, p.Head.Hash[:], p.Pending, p.Stamp)
}
