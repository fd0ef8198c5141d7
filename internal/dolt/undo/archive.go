package undo

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Archive is another node, which has entries and chunks that the voters have pruned.
type Archive interface {
	// Oldest is the position after which it has every entry.
	Oldest() reflog.Position
	// Entries yields those from after a position up to the start of the voter's own log. They are known to be the
	// cluster's only if the sequence ends without an error.
	Entries(ctx context.Context, after reflog.Position) iter.Seq2[*reflog.Entry, error]
	chunk.Getter
	Supplier() chunk.Supplier
}

// ErrArchive marks a failure that another archive may not have.
var ErrArchive = errors.New("the archive failed")

const (
	// archivePatience is how long an archive has to show that it has a commit.
	archivePatience = 10 * time.Second
	questionsAtOnce = 16
)

// RunAsking is Run that turns to the archives if the voter has the log but lacks commits, as a promoted replica may.
// If none has them all, the voter's objection stands, and names one that the archives lack too.
func RunAsking(
	ctx context.Context, node repo.Node, archives func() []Archive, author reflog.Author, request Request,
) (Plan, error) {
	own, refusal := Run(ctx, node, author, request)
	if own.lacks == nil {
		return own, refusal
	}
	request.Position, request.Time = own.To, time.Time{}
	blamed := own.lacks[:1]
	for _, archive := range archives() {
		if archive.Oldest() > own.To || lackedBy(ctx, archive, blamed) != nil {
			continue
		}
		if lacked := lackedBy(ctx, archive, own.lacks); lacked != nil {
			blamed = lacked
		} else if plan, err := RunWith(ctx, node, archive, author, request); !errors.Is(err, ErrArchive) {
			return plan, err
		}
	}
	return own.refused(blamed, request.Apply)
}

// lackedBy returns one of the commits that an archive does not give, or nil.
func lackedBy(ctx context.Context, archive Archive, wanted lostCommits) lostCommits {
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(questionsAtOnce)
	for _, update := range wanted {
		questions.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, archivePatience)
			defer cancel()
			if ctx.Err() == nil {
				if _, err := archive.Get(ctx, update.Target); err == nil {
					return nil
				}
			}
			return lostCommits{update}
		})
	}
	lacked, _ := errors.AsType[lostCommits](questions.Wait())
	return lacked
}

// extendedView is a voter's view whose log begins with an archive's.
type extendedView struct {
	repo.View
	archive Archive
	entries func(after reflog.Position) iter.Seq2[*reflog.Entry, error]
}

func extend(ctx context.Context, view repo.View, archive Archive) repo.View {
	entries := func(after reflog.Position) iter.Seq2[*reflog.Entry, error] { return archive.Entries(ctx, after) }
	return extendedView{view, archive, entries}
}

func (v extendedView) OldestEvent() reflog.Position { return v.archive.Oldest() }
func (v extendedView) PrunedUntil() time.Time       { return time.Time{} }
func (v extendedView) Jumps() []repo.Jump           { return nil }

func (v extendedView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return chunk.Either(v.View, v.archive).Get(ctx, addr)
}

func (v extendedView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		reached := after
		for entry, err := range v.entries(after) {
			if err != nil {
				yield(reflog.Event{}, fmt.Errorf("%w: %w", ErrArchive, err))
				return
			} else if !yield(entry.Event(), nil) {
				return
			}
			reached = entry.Position
		}
		v.View.Events(reached)(yield)
	}
}
