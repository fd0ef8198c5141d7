package vcs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/repo"
	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// CommitOptions describes the commit that a transaction becomes.
type CommitOptions struct {
	commit.Meta
	// Branch takes the commit if the transaction has edited none. Only AllowEmpty and Amend make a commit then.
	Branch     *Checkout
	AllowEmpty bool
	// Amend replaces the head that the transaction read, which must not have moved.
	Amend bool
}

// Outcome is the end of a commit or a merge.
type Outcome struct {
	// Head is the branch's head afterwards, or zero if no branch was involved.
	Head chunk.Addr
	// Moved is false if there was nothing to do.
	Moved       bool
	FastForward bool
}

// Commit finishes the transaction. If its branch has moved, the edits are replayed on the new head, or it fails with a
// *table.ClashError, as it does if a row in its footprint has changed.
// If the branch is gone, or is another incarnation, it fails with a *ledger.ConflictError.
func (t *Tx) Commit(ctx *sql.Context, options CommitOptions) (Outcome, error) {
	t.finished = true
	if err := t.CheckOneBranch(); err != nil {
		return Outcome{}, err
	}
	c := t.Edited()
	if c == nil {
		if c = options.Branch; c == nil {
			return Outcome{}, t.checkLocks(ctx)
		}
	}
	t.clashed = c.Source
	root := c.Commit.Root
	if c.Root.Dirty() {
		var err error
		if root, err = c.Root.Flush(ctx); err != nil {
			return Outcome{}, err
		}
	}
	if root == c.Commit.Root && !options.AllowEmpty && !options.Amend {
		return Outcome{Head: c.Commit.Addr}, t.checkLocks(ctx)
	}
	if err := t.StartWriting(); err != nil {
		return Outcome{}, err
	}
	if c.Branch == "" {
		return Outcome{}, ErrNotBranch
	}
	head, err := t.land(ctx, c, root, options)
	if _, clash := errors.AsType[*table.ClashError](err); !clash {
		t.leaveQueues()
	}
	return Outcome{Head: head, Moved: err == nil}, err
}

// land tries heads until one holds. Each failure means that someone else's write succeeded.
func (t *Tx) land(ctx *sql.Context, c *Checkout, root chunk.Addr, options CommitOptions) (chunk.Addr, error) {
	q, err := t.takeTurn(ctx, c.Source.Ref)
	if err != nil {
		return chunk.Addr{}, err
	}
	head := c.Source.State
	// The queue's word saves a read. No view protects its chunks, so they may turn out to be gone.
	hearsay := q.position > t.view.Head().Position
	if hearsay {
		head = q.latest
	}
	// The transaction's own view keeps its base readable, and this one the head.
	var newer repo.View
	defer func() {
		if newer != nil {
			newer.Release()
		}
	}()
	for {
		if head.Incarnation != c.Source.Incarnation || options.Amend && head != c.Source.State {
			return chunk.Addr{}, &ledger.ConflictError{Ref: c.Source.Ref, Expected: c.Source.State, Found: head}
		}
		target, position, err := t.commitOn(ctx, c, head, root, options)
		if err == nil {
			q.latest, q.position = ledger.State{Incarnation: head.Incarnation, Target: target}, position
			return target, nil
		}
		_, moved := errors.AsType[*ledger.ConflictError](err)
		if errors.Is(err, repo.ErrUnknownOutcome) || !moved && (!chunk.IsMissing(err) || !hearsay) {
			return chunk.Addr{}, err
		}
		q.contested = q.contested || q.position != 0
		view, err := t.repo.node.Read(ctx, repo.Need{Latest: true})
		if err != nil {
			return chunk.Addr{}, err
		}
		if newer != nil {
			newer.Release()
		}
		newer, hearsay = view, false
		if head, err = view.Ref(c.Source.Ref); err != nil {
			return chunk.Addr{}, err
		}
	}
}

func (t *Tx) commitOn(ctx *sql.Context, c *Checkout, head ledger.State, root chunk.Addr, options CommitOptions) (target chunk.Addr, _ ledger.Position, err error) {
	if err := ctx.Err(); err != nil {
		return target, 0, err
	}
	parents := []*commit.Commit{c.Commit}
	switch {
	case options.Amend:
		parents = make([]*commit.Commit, len(c.Commit.Parents))
		for i, addr := range c.Commit.Parents {
			if parents[i], err = commit.Load(ctx, t.staged(), addr); err != nil {
				return target, 0, err
			}
		}
	case head.Target != c.Commit.Addr:
		if parents[0], err = commit.Load(ctx, t.stage, head.Target); err != nil {
			return target, 0, err
		}
		if root, err = t.replay(ctx, c, root, parents[0]); err != nil {
			return target, 0, err
		}
	}
	updates, err := t.checkOthers(ctx, c)
	if err != nil {
		return target, 0, err
	}
	made, err := commit.Write(ctx, t.staged(), t.repo.nodes, root, options.Meta, parents...)
	if err != nil {
		return target, 0, err
	}
	updates = append(updates, ledger.Update{Name: c.Source.Name, Expect: head, Target: made.Addr, Force: options.Amend})
	position, err := t.submit(ctx, &ledger.Proposal{Database: c.Database, Updates: updates})
	return made.Addr, position, err
}

// replay checks a checkout's footprint against a later head, and applies there the edits that led to root.
func (t *Tx) replay(ctx *sql.Context, c *Checkout, root chunk.Addr, head *commit.Commit) (chunk.Addr, error) {
	store := t.store(c.Database)
	store.Chunks = either{t.stage, c.view}
	err := c.Root.Footprint().Check(ctx, store, c.Commit.Root, head.Root)
	if err == nil {
		root, err = table.Merge(ctx, store, table.Replay, c.Commit.Root, head.Root, root)
	}
	if err != nil {
		return chunk.Addr{}, fmt.Errorf("branch %s changed since the transaction began: %w", c.Branch, err)
	}
	return root, nil
}

func (t *Tx) submit(ctx context.Context, p *ledger.Proposal) (ledger.Position, error) {
	_, _ = rand.Read(p.Request[:])
	position, err := t.repo.node.Submit(ctx, p, t.stage.Stage)
	if err == nil {
		t.owner.Wrote(position)
	}
	return position, err
}

// Reopen starts the transaction afresh after a clash. It keeps its turn on the branch, so that no writer on this node
// can cause another, and fails if the branch is no longer the same incarnation.
func (t *Tx) Reopen(ctx context.Context) error {
	t.forget()
	if _, err := t.View(ctx); err != nil {
		return err
	}
	found, err := t.view.Ref(t.clashed.Ref)
	if err != nil {
		return err
	}
	if found.Incarnation != t.clashed.Incarnation {
		return &ledger.ConflictError{Ref: t.clashed.Ref, Expected: t.clashed.State, Found: found}
	}
	t.finished = false
	return nil
}
