// Package chunk defines immutable, content-addressed chunks: all that replication knows of a database.
package chunk

import (
	"context"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
)

const (
	// AddrSize is the length of an address in bytes.
	AddrSize = 20
	// MaxSize bounds a chunk's uncompressed length.
	MaxSize = 16<<20 + 4
)

// Addr is the hash of a chunk's uncompressed bytes. The zero Addr means "none".
type Addr [AddrSize]byte

var addrEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// ParseAddr reads the 32-character form that String gives.
func ParseAddr(s string) (Addr, error) {
	raw, err := addrEncoding.DecodeString(s)
	if err != nil || len(raw) != AddrSize || len(s) != addrEncoding.EncodedLen(AddrSize) {
		return Addr{}, fmt.Errorf("%q is not a hash: want 32 characters of 0-9 and a-v", s)
	}
	return Addr(raw), nil
}

func (a Addr) String() string { return addrEncoding.EncodeToString(a[:]) }

// IsZero reports whether a names no chunk.
func (a Addr) IsZero() bool { return a.Equal(&Addr{}) }

// Equal is == for loops over many addresses. The operator costs a call.
func (a *Addr) Equal(b *Addr) bool {
	return [16]byte(a[:]) == [16]byte(b[:]) && [4]byte(a[16:]) == [4]byte(b[16:])
}

// MarshalText gives the form of String.
func (a Addr) MarshalText() ([]byte, error) { return addrEncoding.AppendEncode(nil, a[:]), nil }

// UnmarshalText is ParseAddr.
func (a *Addr) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddr(string(text))
	return err
}

// Chunk is uncompressed bytes whose hash is known to be Addr. Nobody may change Data.
type Chunk struct {
	Addr Addr
	Data []byte
	// Lineage is nil but for a node that has just been made from others. Whoever is given it may drop it.
	Lineage *Lineage
}

// Format is a database format, as replication sees it.
type Format interface {
	Hash(data []byte) Addr
	// HashAll sets the Addr of each chunk from its Data. From a few dozen chunks on it may be several times quicker.
	HashAll(chunks []Chunk)
	// Children appends the non-zero addresses that data points at, in a fixed order, possibly with repeats.
	// It fails on bytes that it does not fully understand, since those could hide an address.
	Children(dst []Addr, data []byte) ([]Addr, error)
	// Parents lists the children of a commit that are earlier commits, the most similar first. Other chunks have none.
	// The outcomes of a Raft log depend on it, so it may never change its answer.
	Parents(data []byte) []Addr
	// Keys appends what the first children are listed under, in the order of Children, with nil for a child that has no
	// key. A child's next version mostly has the same key. It only guides the choice of deltas.
	Keys(dst [][]byte, data []byte) [][]byte
	// OpenNode reports whether data is a sound node of a tree, and if so makes n point into it. It reuses n.Weights.
	OpenNode(n *Node, data []byte) bool
	// EncodeNode is the reverse, for a node in the usual layout. It uses the capacity of buf if that is ample.
	// Stored patches depend on these two and on the order of Children, so none of them may ever change its answer.
	EncodeNode(buf []byte, n *Node) []byte
}

// Getter reads chunks. Callers must not change the bytes. An absent chunk is a *MissingError.
type Getter interface {
	Get(ctx context.Context, addr Addr) ([]byte, error)
}

// Filler is a Getter that can use the capacity of buf for its result, which then begins where buf does.
type Filler interface {
	GetInto(ctx context.Context, addr Addr, buf []byte) ([]byte, error)
}

// GetInto uses buf if from is a Filler.
func GetInto(ctx context.Context, from Getter, addr Addr, buf []byte) ([]byte, error) {
	if filler, fills := from.(Filler); fills {
		return filler.GetInto(ctx, addr, buf)
	}
	return from.Get(ctx, addr)
}

// Putter takes new chunks, in any order, and owns data afterwards.
type Putter interface {
	Put(ctx context.Context, data []byte) (Addr, error)
	// PutChunk is Put for a chunk that the caller has hashed.
	PutChunk(ctx context.Context, c Chunk) error
}

// HashAndPut is Put in terms of PutChunk.
func HashAndPut(ctx context.Context, format Format, out Putter, data []byte) (Addr, error) {
	c := Chunk{Addr: format.Hash(data), Data: data}
	return c.Addr, out.PutChunk(ctx, c)
}

// ReadWriter reads back what it was given, and whatever lies under it.
type ReadWriter interface {
	Getter
	Putter
}

// MissingError names at least one chunk that was needed and absent.
type MissingError struct {
	Addrs []Addr
}

// Missing returns a *MissingError.
func Missing(addrs ...Addr) error { return &MissingError{Addrs: addrs} }

// IsMissing reports whether err is or wraps a *MissingError.
func IsMissing(err error) bool {
	_, missing := errors.AsType[*MissingError](err)
	return missing
}

func (e *MissingError) Error() string {
	if len(e.Addrs) == 1 {
		return fmt.Sprintf("chunk %s is missing", e.Addrs[0])
	}
	return fmt.Sprintf("chunk %s and %d more are missing", e.Addrs[0], len(e.Addrs)-1)
}

// DropShared drops from children, in place, addresses that base has too. If one list is an edit of the other, in however
// many places, that is nearly all that they share. It compares only nearby places, and so may keep some.
func DropShared(children, base []Addr) []Addr {
	const nearby = 8
	end := sharedEnd(children, base)
	children, base = children[:len(children)-end], base[:len(base)-end]
	kept, start := children[:0], SharedStart(children, base)
	children, base = children[start:], base[start:]
	// An edit may have replaced the first addresses of base, as many as were kept since the last shared one.
	replaced := 0
	for _, addr := range children {
		if len(base) > 0 && base[0].Equal(&addr) {
			base, replaced = base[1:], 0
		} else if i := slices.Index(base[:min(len(base), replaced+nearby)], addr); i >= 0 {
			base, replaced = base[i+1:], 0
		} else {
			kept, replaced = append(kept, addr), min(replaced+1, 4*nearby)
		}
	}
	return kept
}
