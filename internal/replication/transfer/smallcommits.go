package transfer

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// handfulSize is the size of the chunks at which unpacked commits are handed on to be stored.
const handfulSize = 256 << 10

// handful is some small commits of a copy that are unpacked, and may not be stored yet.
type handful struct {
	commits []bundle.Contents
	chunks  map[chunk.Addr][]byte
	size    int
}

func newHandful() *handful { return &handful{chunks: map[chunk.Addr][]byte{}} }

func (h *handful) add(commit bundle.Contents) {
	h.commits = append(h.commits, commit)
	for _, c := range commit.Chunks {
		h.chunks[c.Addr], h.size = c.Data, h.size+len(c.Data)
	}
}

// unstored has the bases for the next commit: in the handful that is growing, the one before it, and the store.
type unstored struct {
	growing, storing *handful
	stored           chunk.Filler
}

func (u *unstored) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return u.GetInto(ctx, addr, nil)
}

func (u *unstored) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	for _, h := range []*handful{u.growing, u.storing} {
		if data, found := h.chunks[addr]; found {
			return data, nil
		}
	}
	return u.stored.GetInto(ctx, addr, buf)
}

// takeSmallCommits stores one part. Each commit is made from the one before, so one core must unpack them all. Another
// stores them meanwhile.
func (c *copier) takeSmallCommits(ctx context.Context, parts *copyReader) (err error) {
	bases, body := &unstored{growing: newHandful(), stored: c.store}, parts.take()
	var storer errgroup.Group
	var roots []chunk.Chunk
	for commits := codec.NewReader(body); commits.More(); {
		next := newHandful()
		bases.storing, bases.growing = bases.growing, next
		err = c.unpackHandful(ctx, commits, bases)
		if err = cmp.Or(storer.Wait(), err); err != nil {
			return err
		}
		storer.Go(func() error {
			for _, commit := range next.commits {
				if err := c.storeSmallCommit(ctx, commit); err != nil {
					return err
				}
				roots = append(roots, commit.Chunks[0])
			}
			return nil
		})
	}
	if err := storer.Wait(); err != nil || len(roots) == 0 {
		return err
	}
	for _, root := range roots {
		c.addTip(root)
	}
	c.progress.add(uint64(len(body)))
	return c.note(ctx, roots[len(roots)-1].Addr, parts.bookmark())
}

func (c *copier) unpackHandful(ctx context.Context, commits *codec.Reader, bases *unstored) error {
	for commits.More() && bases.growing.size < handfulSize {
		commit, err := c.Unpack(ctx, bases, commits.Bytes())
		if err != nil {
			return err
		} else if len(commit.Chunks) > 0 {
			bases.growing.add(commit)
		}
	}
	return nil
}

// storeSmallCommit loads by hash any chunks that the source wrongly took this node to have.
func (c *copier) storeSmallCommit(ctx context.Context, commit bundle.Contents) error {
	err := c.storeContents(ctx, commit)
	if missing, isMissing := errors.AsType[*chunk.MissingError](err); isMissing {
		lease, pullErr := c.pull(ctx, missing.Addrs, nil)
		if pullErr != nil {
			return pullErr
		}
		defer lease.Release()
		err = c.storeContents(ctx, commit)
	}
	if err == nil {
		c.taken.Add(commit.Chunks[0].Addr)
	}
	return err
}
