// Package commit reads and writes Dolt's history: commits, their ancestor sets, tags and root values.
package commit

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Commit is a commit with its address.
type Commit struct {
	Addr chunk.Addr
	serial.Commit
}

// Meta is what a writer says about a commit. A zero Committer is the Author.
type Meta struct {
	Author, Committer serial.Signer
	Message           string
	// Mark is stored unless the commit is routine. One that is marked as a merge never is.
	Mark serial.Mark
	// Notes goes with the mark Noted.
	Notes serial.Notes `cbor:"-"`
}

func load[T any, Chunks chunk.Getter](
	ctx context.Context, chunks Chunks, addr chunk.Addr, decode func([]byte) (T, error),
) (T, error) {
	var value T
	data, err := chunks.Get(ctx, addr)
	if err != nil {
		return value, err
	}
	if value, err = decode(data); err != nil {
		return value, fmt.Errorf("chunk %s: %w", addr, err)
	}
	return value, nil
}

// Load reads a commit. Any other chunk gives serial.ErrMalformed.
func Load(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (*Commit, error) {
	c, err := load(ctx, chunks, addr, serial.DecodeCommit)
	if err != nil {
		return nil, err
	}
	return &Commit{Addr: addr, Commit: c}, nil
}

// LoadTag reads a tag. To write one, Put its encoding.
func LoadTag(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (serial.Tag, error) {
	return load(ctx, chunks, addr, serial.DecodeTag)
}

// Peel reads the commit that the target of a branch or of a tag stands for.
func Peel(ctx context.Context, chunks chunk.Getter, target chunk.Addr) (*Commit, error) {
	return load(ctx, chunks, target, func(data []byte) (*Commit, error) {
		if serial.KindOf(data) != serial.KindTag {
			c, err := serial.DecodeCommit(data)
			return &Commit{Addr: target, Commit: c}, err
		}
		tag, err := serial.DecodeTag(data)
		if err != nil {
			return nil, err
		}
		return Load(ctx, chunks, tag.Commit)
	})
}

// Write stores a commit of the root value at root. The cache may be nil.
func Write(
	ctx context.Context, out chunk.ReadWriter, cache *tree.Cache, root chunk.Addr, meta Meta, parents ...*Commit,
) (*Commit, error) {
	return write(ctx, out, cache, serial.Commit{Root: root}, meta, parents)
}

// write completes a commit that has its root value and its landmark.
func write(
	ctx context.Context, out chunk.ReadWriter, cache *tree.Cache, begun serial.Commit, meta Meta, parents []*Commit,
) (*Commit, error) {
	if meta.Committer == (serial.Signer{}) {
		meta.Committer = meta.Author
	}
	c := &Commit{Commit: begun}
	if c.Landmark == (serial.Landmark{}) || meta.Mark == serial.OwnMerge {
		c.Landmark, c.Mark, c.Notes = serial.Landmark{}, meta.Mark, meta.Notes
	}
	c.Height, c.Author, c.Committer, c.Message = 1, asStored(meta.Author), asStored(meta.Committer), meta.Message
	if c.Landmark != (serial.Landmark{}) {
		c.Latest = latestOver(c.Committer.Time, parents)
	}
	for _, parent := range parents {
		c.Parents, c.Height = append(c.Parents, parent.Addr), max(c.Height, parent.Height+1)
	}
	var err error
	if len(parents) > 0 {
		if c.Closure, err = writeClosure(ctx, out, cache, parents); err != nil {
			return nil, fmt.Errorf("list the commit's ancestors: %w", err)
		}
	}
	data := c.Encode()
	if len(data) >= chunk.MaxSize {
		return nil, fmt.Errorf("%w: a commit message of %d bytes; a commit must be under 16 MiB",
			tree.ErrTooLarge, len(meta.Message))
	}
	if c.Addr, err = out.Put(ctx, data); err != nil {
		return nil, err
	}
	return c, nil
}

func asStored(s serial.Signer) serial.Signer {
	s.Time = time.UnixMilli(s.Time.UnixMilli()).UTC()
	return s
}

// Initial stores the first commit of a database, which has no tables.
func Initial(ctx context.Context, out chunk.ReadWriter, collation uint16, meta Meta) (*Commit, error) {
	empty := Root{Tables: tree.Source{}.Empty(tree.Addresses()), Collation: collation}
	root, err := empty.Write(ctx, out)
	if err != nil {
		return nil, err
	}
	return Write(ctx, out, nil, root, meta)
}
