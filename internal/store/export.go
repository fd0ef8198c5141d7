package store

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/pack"
)

const (
	// commitsPerLeg is how many commits in a row one goroutine walks.
	commitsPerLeg = 64
	// A leg hands over its chunks in lists of finds, and may be listsAhead lists ahead of the export.
	findsPerList = 256
	listsAhead   = 16

	// A hop passes a batch on only once it has all of it, but each batch costs a signature. So batches grow with the
	// stream, from leastBatch to mostBatch bytes, and 40 hops add a few percent to its time.
	leastBatch     = 64 << 10
	mostBatch      = 1 << 20
	bytesPerGrowth = 1024
	// deltaShrinkage is about how much smaller deltas become on a link, so they count for that much less in a batch.
	deltaShrinkage = 8
)

// copyWays is how many goroutines walk an export, or check an intake. It leaves a core for the log and for queries.
func copyWays() int { return max(1, min(runtime.GOMAXPROCS(0)-1, 8)) }

// Export calls emit with the records of all that wants reach and haves do not, as they are stored. Commits come oldest
// first, and a chunk comes after its children, so a store that has taken any prefix has all that this reaches. Wants
// and haves that the view lacks are ignored. Haves may be any chunks.
//
// What a have reaches is not listed, since that could be all the data. Each commit is only compared with its first
// parent, so a chunk that returns from further back is sent again.
func (v *View) Export(ctx context.Context, wants, haves []chunk.Addr, emit func(*Excerpt) error) error {
	group, ctx := errgroup.WithContext(ctx)
	e := &export{view: v, given: v.NewMarker(ctx), sent: v.NewMarker(ctx), isFirst: len(haves) == 0, emit: emit}
	e.history = bundle.History{Format: v.store.opts.Format, Wants: wants, Haves: haves, Stored: e.given}
	legs := make(chan *leg, copyWays())
	group.Go(func() error {
		defer close(legs)
		return e.divide(ctx, func(commits []bundle.Version) error {
			l := &leg{export: e, lists: make(chan []find, listsAhead)}
			select {
			case legs <- l:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error { return l.walk(ctx, commits) })
			return nil
		})
	})
	group.Go(func() error {
		for l := range legs {
			if err := e.join(ctx, l); err != nil {
				return err
			}
		}
		return e.flush()
	})
	return group.Wait()
}

// export is one call of Export. One goroutine lists the commits, several walk legs of that list, and one joins what
// they find, in order. Only the last marks chunks as sent, so no leg can take a chunk from an earlier one.
type export struct {
	view    *View
	history bundle.History
	// given marks the haves and the commits. A leg stops at them: the receiver has them, or gets them in their turn.
	given *ViewMarker
	sent  *ViewMarker
	// isFirst says that the receiver has nothing but what it is sent.
	isFirst bool
	remade  remade

	emit func(*Excerpt) error
	next Excerpt
	// weight counts the bytes of next, and total those of the batches before it.
	weight, total int
}

// find is a chunk that a leg has reached.
type find struct {
	place
	// base is the whole chunk on which the delta lies, or on which it would lie, for an edit.
	base place
	// edit is not nil for a chunk that is stored whole, although it is a small edit of another.
	edit *edit
}

func (e *export) divide(ctx context.Context, start func([]bundle.Version) error) error {
	var commits []bundle.Version
	for commit, err := range e.history.Commits(ctx) {
		commits = append(commits, commit)
		if err == nil && len(commits) == commitsPerLeg {
			err = start(commits)
			commits = nil
		}
		if err != nil {
			return err
		}
	}
	return start(commits)
}

func (e *export) join(ctx context.Context, l *leg) error {
	for {
		select {
		case list, more := <-l.lists:
			if !more {
				return nil
			}
			for _, f := range list {
				if err := e.add(f); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// add sends a chunk, unless that is done.
func (e *export) add(f find) error {
	if !e.sent.set(f.place) {
		return nil
	}
	record := excerptRecord{Entry: f.Entry}
	switch {
	case f.IsDelta && !e.mayBuildOn(f.base):
		record.Location = pack.Location{}
	case f.IsDelta:
		// A base must be whole, so the deltas on one that was remade move to its own base.
		if d, isRemade := e.remade.get(f.base.Addr); isRemade {
			record.Pack, record.made.Base = 0, d.base
		}
	case f.edit != nil:
		record = e.asDelta(f)
	}
	e.next.records = append(e.next.records, record)
	switch {
	case record.IsDelta:
		e.weight, e.next.deltas = e.weight+int(record.Length)/deltaShrinkage, e.next.deltas+1
	case record.Pack == 0:
		e.weight += usualRecord
	default:
		e.weight += int(record.Length)
	}
	limit := min(max(e.total/bytesPerGrowth, leastBatch), mostBatch)
	if e.weight < limit && len(e.next.records) < pack.MaxBatchRecords {
		return nil
	}
	return e.flush()
}

// mayBuildOn is false if the receiver cannot have a base, which is then garbage or old history here.
func (e *export) mayBuildOn(base place) bool { return !e.isFirst || e.sent.has(base) }

// usualRecord stands for the length of a record that has yet to be made.
const usualRecord = 4 << 10

func (e *export) flush() error {
	if len(e.next.records) == 0 {
		return nil
	}
	full := e.next
	full.view = e.view
	e.total += e.weight
	e.next, e.weight = Excerpt{}, 0
	return e.emit(&full)
}
