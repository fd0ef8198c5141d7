// Package chunk defines immutable, content-addressed chunks: all that replication knows of a database.
package chunk

import (
	"context"
	"encoding/base32"
	"errors"
	"fmt"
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
func (a Addr) IsZero() bool { return a == Addr{} }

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
}

// Format is a database format, as replication sees it.
type Format interface {
	Hash(data []byte) Addr
	// Children appends the non-zero addresses that data points at, in a fixed order, possibly with repeats.
	// It fails on bytes that it does not fully understand, since those could hide an address.
	Children(dst []Addr, data []byte) ([]Addr, error)
	// Parents lists the children of a commit that are earlier commits, the most similar first. Other chunks have none.
	// It only guides the choice of deltas, so a wrong answer costs nothing but bytes.
	Parents(data []byte) []Addr
}

// Getter reads chunks. Callers must not change the bytes. An absent chunk is a *MissingError.
type Getter interface {
	Get(ctx context.Context, addr Addr) ([]byte, error)
}

// Putter takes new chunks, in any order, and owns data afterwards.
type Putter interface {
	Put(ctx context.Context, data []byte) (Addr, error)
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

// Unshared cuts the addresses that two lists of children have in common from both ends of each, which is nearly all of
// them if one chunk is an edit of the other. start is how many it cut from the front.
func Unshared(a, b []Addr) (restA, restB []Addr, start int) {
	for ; len(a) > 0 && len(b) > 0 && a[0] == b[0]; start++ {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return a, b, start
}
