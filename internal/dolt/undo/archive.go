package undo

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Archive is another node, which has entries and chunks that the voters have pruned.
type Archive interface {
	// OldestEvent and Jumps are those of a repo.View.
	OldestEvent() reflog.Position
	Jumps() []repo.Jump
	// Events yields those from after a position until they reach the voter's own log. They are known to be the
	// cluster's only if the sequence ends without an error.
	Events(ctx context.Context, after reflog.Position) iter.Seq2[reflog.Event, error]
	chunk.Getter
	Supplier() chunk.Supplier
}

// ErrArchive marks a failure that another archive may not have.
var ErrArchive = errors.New("the archive failed")

// extendedView is a voter's view whose log begins with an archive's.
type extendedView struct {
	repo.View
	archive Archive
	events  func(after reflog.Position) iter.Seq2[reflog.Event, error]
}

func extend(ctx context.Context, view repo.View, archive Archive) repo.View {
	events := func(after reflog.Position) iter.Seq2[reflog.Event, error] { return archive.Events(ctx, after) }
	return extendedView{view, archive, events}
}

func (v extendedView) OldestEvent() reflog.Position { return v.archive.OldestEvent() }
func (v extendedView) PrunedUntil() time.Time       { return time.Time{} }
func (v extendedView) Jumps() []repo.Jump           { return v.archive.Jumps() }

func (v extendedView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return chunk.Either(v.View, v.archive).Get(ctx, addr)
}

func (v extendedView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		reached := after
		for event, err := range v.events(after) {
			if err != nil {
				yield(reflog.Event{}, fmt.Errorf("%w: %w", ErrArchive, err))
				return
			} else if !yield(event, nil) {
				return
			}
			reached = event.Position
		}
		v.View.Events(reached)(yield)
	}
}
