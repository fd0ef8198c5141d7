package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// SeedAt makes dir a data directory with the state at a position that the view's log has. dir must hold no store yet.
//
// It is the first copy that a follower would have taken then: the refs and what they reach, with no log and
// nothing that came later. So it shares no files with this store.
func (v *View) SeedAt(ctx context.Context, dir string, position reflog.Position) (head reflog.Head, err error) {
	head, live, err := v.StateAt(ctx, position)
	if err != nil {
		return head, err
	}
	own := v.store.opts
	seeded, err := open(Options{
		Dir: dir, FS: own.FS, Cluster: v.state.saved.Cluster, Format: own.Format, KeepHistory: true, Logger: own.Logger,
	}, v.store.limits)
	if err != nil {
		return head, err
	}
	if seeded.Head().Position > 0 {
		return head, errors.Join(fmt.Errorf("seed %s: it already has a node's data", dir), seeded.Close())
	}
	err = v.copyInto(ctx, seeded, head, live)
	if chunk.IsMissing(err) {
		err = fmt.Errorf("this node lacks data of position %d; try an archive, a relay or a primary: %w", position, err)
	}
	if err != nil {
		return head, errors.Join(err, empty(seeded.dir), seeded.release())
	}
	return head, seeded.Close()
}

// copyInto gives an empty store some refs, and what they reach in the view.
func (v *View) copyInto(ctx context.Context, seeded *Store, head reflog.Head, live iter.Seq2[reflog.LiveRef, error]) error {
	obtain := func(ctx context.Context, targets []chunk.Addr) (*Lease, error) {
		stage := seeded.NewStage()
		defer stage.Close()
		if err := stage.Fill(ctx, targets, chunk.Supplier{Fetch: v.supply}); err != nil {
			return nil, err
		}
		return stage.Admit(ctx, targets)
	}
	notes := map[string][]byte{noteSeeded: encodePosition(head.Position)}
	if err := seeded.Replace(ctx, head, time.Time{}, live, notes, obtain); err != nil {
		return err
	}
	// Every version of a chunk has been stored whole. A full pass makes deltas of them again.
	if _, err := seeded.Collect(ctx, CollectOptions{Floor: head.Position, Full: true, Hurry: true}); err != nil {
		return err
	}
	return seeded.DateStart(ctx, head.Position, v.TimeAt(head.Position))
}

func (v *View) supply(ctx context.Context, addrs []chunk.Addr, take func(chunk.Chunk, chunk.Packed) error) error {
	for _, addr := range addrs {
		data, err := v.Get(ctx, addr)
		if err == nil {
			err = take(chunk.Chunk{Addr: addr, Data: data}, chunk.Pack(data))
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// StateAt returns the head and the live refs of a position that the view's log has.
func (v *View) StateAt(ctx context.Context, position reflog.Position) (reflog.Head, iter.Seq2[reflog.LiveRef, error], error) {
	live, err := v.refsAt(ctx, position)
	if err != nil {
		return reflog.Head{}, nil, err
	}
	head, err := v.headAt(position, live)
	return head, live, err
}

// refsAt returns the refs that were live at a position. A ref's first change after that says what it was until then.
func (v *View) refsAt(ctx context.Context, position reflog.Position) (iter.Seq2[reflog.LiveRef, error], error) {
	if last := v.Head().Position; position == 0 || position > last {
		return nil, fmt.Errorf("there is no position %d: this node's log ends at %d", position, last)
	} else if err := cmp.Or(v.Head().CheckKept(position), v.Head().Setbacks.Check(position)); err != nil {
		return nil, err
	}
	changed := map[reflog.Ref]reflog.LiveRef{}
	for event, err := range v.Events(position) {
		if pruned, ok := errors.AsType[*reflog.PrunedError](err); ok && position > v.OldestEvent() {
			return nil, fmt.Errorf("a resync skipped position %d: this node's log goes on at %d", position,
				pruned.Oldest)
		} else if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, c := range event.Changes {
			if _, seen := changed[c.Ref]; !seen {
				changed[c.Ref] = reflog.LiveRef{Ref: c.Ref, State: c.Before()}
			}
		}
	}
	inOrder := slices.SortedFunc(maps.Values(changed), func(a, b reflog.LiveRef) int { return a.Compare(b.Ref) })
	then := func(yield func(reflog.LiveRef, error) bool) {
		for _, ref := range inOrder {
			if !yield(ref, nil) {
				return
			}
		}
	}
	return sorted.Filter(sorted.Merge(refs.Compare, v.All(), then), reflog.LiveRef.Exists), nil
}

// headAt returns the head that goes with the live refs of a position.
func (v *View) headAt(position reflog.Position, live iter.Seq2[reflog.LiveRef, error]) (reflog.Head, error) {
	now := v.Head()
	if position == now.Position {
		return now, nil
	}
	// A later LastTombstone than the true one could only make a write that began before position try again.
	head := reflog.Head{LastTombstone: min(now.LastTombstone, position)}
	if e := v.entryAfter(position - 1); e != nil && e.Position == position {
		head.Mark, head.Digest, head.MAC = e.Mark, e.Digest, e.MAC
	} else if next := v.entryAfter(position); next != nil && next.Position != next.Epoch.Start {
		// The log begins here, or goes on here after a resync.
		head.Mark = reflog.Mark{Epoch: next.Epoch, Position: position, Hash: next.Prev}
		for ref, err := range live {
			if err != nil {
				return head, err
			}
			head.Digest = head.Digest.Add(ref.Ref, ref.State)
		}
	} else {
		return head, fmt.Errorf("this node's log lacks the entry at position %d", position)
	}
	for _, epoch := range now.Earlier {
		if epoch.Number < head.Epoch.Number {
			head.Earlier = append(head.Earlier, epoch)
		}
	}
	for _, setback := range now.Setbacks {
		if setback.Next <= position {
			head.Setbacks = append(head.Setbacks, setback)
		}
	}
	return head, nil
}

// entryAfter returns nil if a resync follows the position, or nothing that can be read.
func (v *View) entryAfter(position reflog.Position) *reflog.Entry {
	for item, err := range whileOpen(v, v.state.history(position)) {
		if err == nil {
			return item.Entry
		}
	}
	return nil
}
