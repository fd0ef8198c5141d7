package vcs

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
)

// With these, heads takes about 1.5 MB, and 6 MB at worst.
const (
	headSlots   = 4096
	maxHeadText = 1 << 10
)

// heads keeps the commits that branches were last found at. An address is a hash, so it picks its own slot.
type heads [headSlots]atomic.Pointer[commit.Commit]

func (h *heads) load(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (*commit.Commit, error) {
	slot := &h[binary.LittleEndian.Uint32(addr[:])%headSlots]
	if c := slot.Load(); c != nil && c.Addr == addr {
		return c, nil
	}
	c, err := commit.Load(ctx, chunks, addr)
	if err == nil && len(c.Message)+len(c.Signature)+len(c.Author.Name)+len(c.Author.Email) <= maxHeadText {
		slot.Store(c)
	}
	return c, err
}
