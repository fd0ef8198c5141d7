package vcs

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// chain is shared by the commits of a queue that build on each other.
type chain struct {
	// broken is set when one of them fails.
	broken atomic.Bool
	// writing is held while one is written.
	writing sync.Mutex
}

// queuedCommit is on its way to the log. The next writer needs only its tables, so it may take its turn before the commit
// itself is written.
type queuedCommit struct {
	*chain
	root        chunk.Addr
	incarnation reflog.Position
	locks       table.LockMark
	// Its draft reads view, and writes to stage.
	view  repo.View
	stage chunk.Getter
	// write does its work once, and first that of the commits before. The caller holds the chain's lock.
	write func() (writtenCommit, error)
	// position may be read once ended is closed.
	position reflog.Position
	ended    chan struct{}
}

// writtenCommit moves its branch from before to head.
type writtenCommit struct {
	before chunk.Addr
	head   branchHead
	link   repo.Link
}

// written does not wait for the commit's own writer, which may have yet to get a processor.
func (c *queuedCommit) written() (writtenCommit, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.write()
}

// Get has the new chunks of the commits up to this one that have yet to land. Most that are wanted are its own.
func (c *queuedCommit) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if data, err := c.stage.Get(ctx, addr); err == nil {
		return data, nil
	}
	written, err := c.written()
	if err != nil {
		return nil, chunk.Missing(addr)
	}
	return written.link.Get(ctx, addr)
}

// end takes zero for a commit that may not have landed.
func (c *queuedCommit) end(position reflog.Position) {
	if c.position = position; position == 0 {
		c.broken.Store(true)
	}
	c.view.Release()
	close(c.ended)
}

// confirm decides what to report of a draft that failed with err when it was replayed on c, which may be nil. The error
// stands only if c lands, and not before the draft's position. Otherwise the draft must try again.
func (c *queuedCommit) confirm(ctx context.Context, position reflog.Position, err error) error {
	if c == nil {
		return err
	}
	if err := parallel.Await(ctx, c.ended); err != nil {
		return err
	}
	if c.broken.Load() || c.position < position {
		return errOvertaken
	}
	return err
}

// writeAfter writes the commit of a draft that has been replayed on earlier, which has no link if it has landed.
func (r *Repo) writeAfter(ctx context.Context, earlier writtenCommit, d *draft) (writtenCommit, error) {
	made, err := r.commitOn(ctx, d, earlier.head.Commit)
	if err != nil {
		return writtenCommit{}, err
	}
	r.heads.Set(made.Addr, made)
	return writtenCommit{
		before: earlier.head.Addr,
		head:   branchHead{reflog.State{Incarnation: earlier.head.state.Incarnation, Target: made.Addr}, made},
		link:   r.sequencer.Chain(d.proposal(earlier.head.state, made.Addr), d.stage.Stage, earlier.link),
	}, nil
}

// beginChain returns what the first commit of a chain builds on.
func (r *Repo) beginChain(ctx context.Context, view repo.View, d *draft) (*queuedCommit, error) {
	head, err := r.headIn(ctx, view, d)
	if err != nil {
		return nil, err
	}
	return &queuedCommit{
		chain: new(chain), root: head.Root, incarnation: head.state.Incarnation,
		write: func() (writtenCommit, error) { return writtenCommit{head: head}, nil },
	}, nil
}
