package store

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxEarlyLeaves bounds the leaves that one stage has made present, whose leases take 20 bytes each. Further edits are
// staged whole.
const maxEarlyLeaves = 1 << 20

// PutEdits stages verified chunks so that they can be stored as deltas. edits[i] says how chunks[i] was made. It keeps
// the chunks and the edits.
//
// A leaf needs no other chunk, so it becomes present at once, and is leased until the stage closes. Most edits are of
// leaves, so a stage of any size keeps nearly all its deltas. Those of other chunks last while the stage is in memory.
func (st *Stage) PutEdits(ctx context.Context, chunks []chunk.Chunk, edits []chunk.Edit) error {
	if err := st.store.ClaimRoom(chunks); err != nil {
		return err
	}
	var leaves Batch
	var addrs []chunk.Addr
	for i, c := range chunks {
		edit := edits[i]
		if edit.IsLeaf && st.earlyLeaves.Add(1) <= maxEarlyLeaves {
			leaves.Chunks, leaves.Edits, addrs = append(leaves.Chunks, c), append(leaves.Edits, edit), append(addrs, c.Addr)
			continue
		}
		if err := st.put(ctx, c, form{edit: edit}, true); err != nil {
			return err
		}
	}
	if len(addrs) == 0 {
		return nil
	}
	lease, err := st.admitSmall(ctx, leaves, addrs)
	if err != nil {
		return err
	}
	st.mu.Lock()
	closed := st.closed
	st.leases = append(st.leases, lease)
	st.mu.Unlock()
	if closed {
		lease.Release()
		return ErrClosed
	}
	return nil
}
