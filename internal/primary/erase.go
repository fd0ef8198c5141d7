package primary

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

// erasure asks for the Raft log's files to be rid of the entries up to an index.
type erasure struct {
	upTo uint64
	done chan error
}

// EraseRaftLog calls checkpoint, which must make one in the store, and then takes what was applied before off the disk.
// A mere flush would not do: damage to the last one passes for a crash, and only the Raft log could make up for that.
//
// The entries stay in memory for as long as ever, so a voter that lags needs no snapshot unless this one restarts.
func (g *Group) EraseRaftLog(ctx context.Context, checkpoint func() error) error {
	e := erasure{upTo: g.raftLog.erasable(), done: make(chan error, 1)}
	if err := checkpoint(); err != nil {
		return err
	}
	err := g.seat.displaced()
	if err == nil {
		err = g.raftLog.erase(ctx, e)
	}
	if s := g.seat.standing(); err == nil && s.current && !s.Blank {
		err = g.opts.FS.RemoveAll(wal.Aside(wal.DirIn(g.opts.Dir)))
	}
	if err != nil {
		return fmt.Errorf("erase the Raft log: %w", err)
	}
	return nil
}

func (rl *raftLog) erase(ctx context.Context, e erasure) error {
	// Most files can go without holding up a write.
	if err := rl.log.Tidy(min(e.upTo, rl.erasable())); err != nil {
		return err
	}
	select {
	case rl.erasures <- e:
		return <-e.done
	case <-ctx.Done():
		return ctx.Err()
	case <-rl.life.Done():
		return errStopping
	}
}

// erasable spares the last entry that is both applied and on this voter's disk. Its term tells a start whether the
// entries after it continue the store.
func (rl *raftLog) erasable() uint64 {
	var index uint64
	rl.seat.tell(func(core *consensus.Core) { index, _ = core.Surplus(0) })
	return max(index, 1) - 1
}
