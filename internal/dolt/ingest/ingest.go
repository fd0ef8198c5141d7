// Package ingest makes one log entry of ref changes that were decided outside the cluster, by a push or a mirror's
// source.
//
// Their writers know nothing of incarnations, so a write names the position at which its writer saw the refs. It is
// accepted only if none of its refs has changed since. So it cannot revive a deleted branch, or change a new branch
// that has an old one's name.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// maxTries bounds how often a write gives way to deletes of other refs. After patientTries it asks them to wait.
	maxTries     = 100
	patientTries = 3
	// lullTries is for how many tries' time they wait. The first may still meet deletes that were on their way.
	lullTries = 3
)

// Reasons for which a write is not made, after which the writer should look at the refs again.
var (
	ErrChanged = errors.New("a ref has changed meanwhile")
	ErrUnseen  = errors.New("this node's log no longer shows what changed meanwhile")
)

// Move changes one ref. From is zero to create it, To to delete it.
type Move struct {
	Ref      string
	From, To chunk.Addr
	// Renew is as in reflog.Update.
	Renew bool
}

// Write is a set of moves that take effect together.
type Write struct {
	Database string
	// Request names the write. If the log has it after Since, it is not made again.
	Request reflog.RequestID
	Author  reflog.Author
	// Since is the position at which the writer saw the refs.
	Since reflog.Position
	// Moves are sorted by ref.
	Moves []Move
	// Source has the chunks that the node lacks.
	Source Source
	// Withheld, if set, is true for a chunk that the writer must bring even if the node has it.
	Withheld func(chunk.Addr) (bool, error)
	// Mirror is as in reflog.Proposal.
	Mirror string
	// Properties are given these texts in the same entry. An empty one is unset.
	Properties map[property.Property]string
	// Fenced says that every other write of these refs changes one of Properties too, to a text that never recurs. The
	// write then need not give way to the deletes of other refs.
	Fenced bool
	// Approve, if set, sees what the moves amount to once their chunks are here, and may refuse them.
	Approve func([]reflog.Update) error
	// AwaitTurns may be nil.
	AwaitTurns TurnAwaiter
	// Progress is as in chunk.Supplier.
	Progress func(done, known uint64)
}

// TurnAwaiter waits for the SQL statements that a proposal would make run again and again, and keeps others from beginning
// until release is called. That must be called even after an error.
type TurnAwaiter func(context.Context, *reflog.Proposal, repo.Stage) (release func(), _ error)

// Entries yields the log after a position, or ends with ErrUnseen if the node does not have it entry by entry.
func Entries(view repo.View, after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		if after > view.Head().Position {
			yield(reflog.Event{}, ErrUnseen)
			return
		}
		for event, err := range view.Events(after) {
			if _, pruned := errors.AsType[*reflog.PrunedError](err); pruned || event.Resync {
				err = ErrUnseen
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// Check returns the position of w's entry if there is one. Otherwise it returns 0, with ErrChanged if w is too late.
func (w *Write) Check(view repo.View) (reflog.Position, error) {
	var changed error
	for event, err := range Entries(view, w.Since) {
		if err != nil {
			return 0, err
		}
		if event.Request == w.Request {
			return event.Position, nil
		}
		if changed == nil && slices.ContainsFunc(event.Changes, w.touches) {
			changed = ErrChanged
		}
	}
	return 0, changed
}

func (w *Write) find(ref string) (int, bool) {
	return slices.BinarySearchFunc(w.Moves, ref, func(m Move, name string) int { return strings.Compare(m.Ref, name) })
}

func (w *Write) touches(c reflog.Change) bool {
	_, found := w.find(c.Ref.Name)
	return found && c.Ref.Database == w.Database
}

// Submit copies the chunks and makes the entry, starting from view, and returns the entry's position.
// Besides its own errors, it has those of repo.Node's Submit.
func (w Write) Submit(ctx context.Context, node repo.Node, view repo.View) (reflog.Position, error) {
	if position, err := w.Check(view); position != 0 || err != nil {
		return position, err
	}
	stage, err := node.NewStage()
	if err != nil {
		return 0, err
	}
	defer stage.Close()
	proposal, err := w.propose(ctx, view, stage)
	if err != nil {
		return 0, err
	}
	if w.Approve != nil {
		if err := w.Approve(proposal.Updates[:len(w.Moves)]); err != nil {
			return 0, err
		}
	}
	if w.AwaitTurns != nil {
		release, err := w.AwaitTurns(ctx, proposal, stage)
		defer release()
		if err != nil {
			return 0, err
		}
	}
	w.Since = view.Head().Position
	return w.submit(ctx, node, proposal, stage)
}

// submit tries again while other refs are being deleted.
func (w *Write) submit(ctx context.Context, node repo.Node, proposal *reflog.Proposal, stage repo.Stage) (reflog.Position, error) {
	began := time.Now()
	for try := 1; try <= maxTries; try++ {
		if !w.Fenced {
			// Zero would mean no guard, but nothing can be deleted before position 2.
			proposal.NoTombstoneSince = max(w.Since, 1)
		}
		position, err := node.Submit(ctx, proposal, stage)
		_, conflict := errors.AsType[*reflog.ConflictError](err)
		conflict = conflict || errors.Is(err, reflog.ErrDatabaseExists) || errors.Is(err, reflog.ErrNoDatabase)
		if !conflict && !errors.Is(err, reflog.ErrTombstoneSince) {
			return position, err
		}
		if !conflict && try >= patientTries {
			node.Sequencer().HoldDeletes(lullTries * time.Since(began))
		}
		began = time.Now()
		if position, err = w.catchUp(ctx, node); position != 0 || err != nil {
			return position, err
		}
		if conflict {
			return 0, ErrChanged
		}
	}
	return 0, fmt.Errorf("%w: other refs are being deleted too fast", repo.ErrUnavailable)
}

// catchUp checks the log to its end, and moves Since there.
func (w *Write) catchUp(ctx context.Context, node repo.Node) (reflog.Position, error) {
	view, err := node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return 0, err
	}
	defer view.Release()
	position, err := w.Check(view)
	w.Since = view.Head().Position
	return position, err
}

// propose fills the stage. The proposal's first updates are the moves.
func (w *Write) propose(ctx context.Context, view repo.View, stage repo.Stage) (*reflog.Proposal, error) {
	exists, err := Exists(view, w.Database)
	if err != nil {
		return nil, err
	}
	p := &reflog.Proposal{Request: w.Request, Author: w.Author, Database: w.Database, Mirror: w.Mirror}
	if !exists {
		p.Scope = reflog.CreateDatabase
	}
	for _, move := range w.Moves {
		state, err := view.Ref(reflog.Ref{Database: w.Database, Name: move.Ref})
		if err != nil {
			return nil, err
		}
		if state.Target != move.From {
			return nil, ErrChanged
		}
		if !state.Exists() {
			name, _ := refname.Short(move.Ref)
			if err := refname.Check(name); err != nil {
				return nil, fmt.Errorf("%w: %w", reflog.ErrInvalid, err)
			}
		}
		p.Updates = append(p.Updates, reflog.Update{Name: move.Ref, Expect: state, Target: move.To, Renew: move.Renew})
	}
	if err := keepDefault(ctx, view, stage, p); err != nil {
		return nil, err
	}
	for name, text := range w.Properties {
		old, err := name.Read(ctx, view, w.Database)
		if err != nil {
			return nil, err
		}
		update, err := name.Change(ctx, stage, old, text)
		if err != nil {
			return nil, err
		}
		p.Updates = append(p.Updates, update)
	}
	base := &foundation{stage: stage}
	if err := stage.Fill(ctx, p.Targets(), w.supplier(ctx, view, base)); err != nil {
		return nil, err
	}
	if err := base.spread(ctx); err != nil {
		return nil, err
	}
	return p, parallel.EachInBulk(len(w.Moves), func(i int) error {
		if err := cmp.Or(ctx.Err(), classify(ctx, view, stage, &p.Updates[i])); err != nil {
			return fmt.Errorf("%s: %w", p.Updates[i].Name, err)
		}
		return nil
	})
}

// supplier fetches all that the view lacks, even if the node has it now: only the view's chunks cannot be collected.
func (w *Write) supplier(ctx context.Context, view repo.View, base *foundation) chunk.Supplier {
	return chunk.Supplier{
		Progress: w.Progress,
		Fetch: func(ctx context.Context, addrs []chunk.Addr, take func(chunk.Chunk, chunk.Packed) error) error {
			return FetchAll(ctx, w.Source, addrs, func(r tablefile.Record) error { return take(r.Chunk, r.Packed) })
		},
		Withheld: func(addr chunk.Addr) (bool, error) {
			if present, err := view.Has(addr); !present {
				return true, err
			}
			if w.Withheld != nil {
				if withheld, err := w.Withheld(addr); withheld || err != nil {
					return withheld, err
				}
			}
			return false, base.add(ctx, addr)
		},
	}
}

// keepDefault demands that the database has a default branch after the write, and the same as before if it had one.
func keepDefault(ctx context.Context, view repo.View, stage repo.Stage, p *reflog.Proposal) error {
	isBranch := func(u reflog.Update) bool { return !refname.IsTag(u.Name) }
	if p.Scope == reflog.CreateDatabase && !slices.ContainsFunc(p.Updates, isBranch) {
		return fmt.Errorf("%w: it would leave %s without a branch; push a branch first", reflog.ErrInvalid, p.Database)
	}
	err := defaultbranch.Keep(ctx, view, stage, p)
	if errors.Is(err, defaultbranch.ErrProtected) {
		return fmt.Errorf("%w: %w", reflog.ErrInvalid, err)
	}
	return err
}

// classify checks that the target is of the ref's kind, and finds out what Dolt does not say: whether a move is forced.
func classify(ctx context.Context, view repo.View, stage repo.Stage, u *reflog.Update) error {
	if u.Target.IsZero() {
		return nil
	}
	if refname.IsTag(u.Name) {
		u.Force = true
		tag, err := commit.LoadTag(ctx, stage, u.Target)
		if err == nil {
			_, err = commit.Load(ctx, stage, tag.Commit)
		}
		return err
	}
	head, err := commit.Load(ctx, stage, u.Target)
	if err != nil || !u.Expect.Exists() || slices.Contains(head.Parents, u.Expect.Target) {
		return err
	}
	old, err := commit.Load(ctx, view, u.Expect.Target)
	if err != nil {
		return err
	}
	forward, err := commit.IsAncestor(ctx, tree.Source{Chunks: stage}, old, head)
	u.Force = !forward
	return err
}

// Exists reports whether the database has refs. If it has none, it fails unless the name is fit for a new one.
func Exists(view repo.View, database string) (bool, error) {
	for _, err := range view.Refs(database, "") {
		return err == nil, err
	}
	if err := refname.CheckDatabase(database); err != nil {
		return false, fmt.Errorf("%w: %w", reflog.ErrInvalid, err)
	}
	return false, reflog.CheckDatabaseTwin(view, database)
}

// Moves returns what turns the branches and tags of one ref map into those of another.
func Moves(ctx context.Context, from, to tree.Tree) (moves []Move, err error) {
	for difference, err := range tree.Diff(ctx, from, to) {
		if err != nil {
			return nil, err
		}
		move := Move{Ref: string(difference.Key())}
		copy(move.From[:], difference.From.Value)
		copy(move.To[:], difference.To.Value)
		if _, carried := refname.Short(move.Ref); !carried || move.From == move.To {
			continue
		}
		if len(moves) > 0 && moves[len(moves)-1].Ref >= move.Ref {
			return nil, fmt.Errorf("%w: the map of refs is out of order", serial.ErrMalformed)
		}
		moves = append(moves, move)
		if len(moves) > reflog.MaxChanges {
			return nil, fmt.Errorf("%w: over %d refs change at once", reflog.ErrInvalid, reflog.MaxChanges)
		}
	}
	return moves, nil
}
