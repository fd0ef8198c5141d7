package tree

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Measure says what counts of each entry.
type Measure struct {
	// ID is a hash, which measures share only if they give the same bytes.
	ID chunk.Addr
	// Of may reuse the memory of its last result. An entry for which it gives nil does not count.
	Of func(Entry) ([]byte, error)
}

// Sum adds up a hash of the measure of each entry, modulo 2^64, so their order does not matter. The hash has a secret, so
// no data can be made to collide, and only sums from one Cache can be compared. That keeps the sums of subtrees: a
// later version costs only what has changed.
func (t Tree) Sum(ctx context.Context, m Measure) (uint64, error) {
	secret := t.Source.Cache.notebook.secret()
	a := adder{Measure: m, source: t.Source.Lasting(), question: question{'m', string(m.ID[:])}, hashed: secret[:]}
	return a.under(ctx, t.Root)
}

// adder is one call of Sum.
type adder struct {
	Measure
	source   Source
	question question
	// hashed begins with the secret.
	hashed []byte
}

func (a *adder) under(ctx context.Context, n *Node) (sum uint64, err error) {
	err = a.source.prefetchLeaves(ctx, n, func(i int) bool {
		_, isNoted := a.source.Cache.notebook.recall(a.question, n, i)
		return isNoted || a.source.Cache.sums.under(n).Has(a.keyOf(n, i))
	})
	for i := 0; i < n.count && err == nil; i++ {
		var part uint64
		part, err = a.at(ctx, n, i)
		sum += part
	}
	return sum, err
}

// at measures an entry of a leaf, or the subtree under that of an inner node.
func (a *adder) at(ctx context.Context, n *Node, i int) (uint64, error) {
	if n.level == 0 {
		measured, err := a.Of(Entry{n.keys.at(i), n.values.at(i)})
		if measured == nil {
			return 0, err
		}
		a.hashed = append(a.hashed[:len(secret{})], measured...)
		hash := sha256.Sum256(a.hashed)
		return binary.LittleEndian.Uint64(hash[:]), err
	}
	known, notebook := a.source.Cache.sums.under(n), a.source.Cache.notebook
	if sum, found := known.Get(a.keyOf(n, i)); found {
		return sum, nil
	}
	if sum, found := notebook.recall(a.question, n, i); found {
		return sum, nil
	}
	child, err := a.source.child(ctx, n, i)
	if err != nil {
		return 0, err
	}
	sum, err := a.under(ctx, child)
	if err == nil {
		known.Set(a.keyOf(n, i), sum)
		notebook.note(a.question, n, i, sum)
	}
	return sum, err
}

func (m Measure) keyOf(parent *Node, child int) (key chunk.Addr) {
	subtle.XORBytes(key[:], m.ID[:], parent.values.at(child))
	return key
}
