package primary

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// stage implements repo.Stage.
type stage struct {
	*store.Stage
	group *Group
	// cache may have the bases of deltas. It may be nil.
	cache chunk.Getter
	// term, if not zero, is the only one in which the stage may make an entry.
	term uint64
	// shipped are the shipments that have gone ahead, and shippedBytes the size of the stage after the last.
	shipped      []bundle.Reference
	shippedBytes int64
	// short is what SendAhead has packed and not sent, or nil.
	short *shortStream
	// withdrawals let go of their chunks, here and on other nodes.
	withdrawals []func()
}

// NewStage starts a write.
func (g *Group) NewStage() (repo.Stage, error) {
	return &stage{Stage: g.store.NewStage(), group: g}, nil
}

// Close implements repo.Stage.
func (st *stage) Close() {
	for _, withdraw := range st.withdrawals {
		withdraw()
	}
	st.withdrawals = nil
	st.Stage.Close()
}

// FindBasesIn implements repo.Stage.
func (st *stage) FindBasesIn(cache chunk.Getter) { st.cache = cache }

// bases reads the bases of deltas, from stored if the cache lacks them.
func (st *stage) bases(stored chunk.Getter) chunk.Getter {
	if st.cache == nil {
		return stored
	}
	return chunk.Either(st.cache, stored)
}

// SendAhead implements repo.Stage. A short stream does not go ahead, but is kept in case p is submitted as it is.
func (st *stage) SendAhead(ctx context.Context, p *reflog.Proposal) error {
	if st.group.fitsCommand(st.Size()-st.shippedBytes) || st.short != nil {
		return nil
	}
	var err error
	st.short, err = st.packOrShip(ctx, p)
	return err
}

// load gives a write its chunks, after shipping them if they are too many for a command.
func (st *stage) load(ctx context.Context, w *write) (err error) {
	short := st.short
	st.short = nil
	if short == nil || !slices.Equal(short.updates, w.Updates) {
		if short, err = st.packOrShip(ctx, w.Proposal); err != nil {
			return err
		}
	}
	if short == nil {
		short = &shortStream{Stream: &bundle.Stream{IsShort: true}}
	}
	w.load(short.Stream, short.after, len(st.shipped) > 0)
	w.refer(st.shipped...)
	w.shippedBytes = st.shippedBytes
	return nil
}

// shortStream has the unsent chunks of some updates. Its bases existed at the position after.
type shortStream struct {
	*bundle.Stream
	updates []reflog.Update
	after   reflog.Position
}

// packOrShip returns the stream of p if a command may carry it. Otherwise it ships it, and returns nil.
func (st *stage) packOrShip(ctx context.Context, p *reflog.Proposal) (*shortStream, error) {
	view := st.group.store.View()
	defer view.Release()
	commit, release := st.unsent(ctx, view, p)
	stream, err := commit.Begin(ctx)
	release()
	switch {
	case err != nil:
		return nil, err
	case st.group.mayCarry(stream):
		return &shortStream{stream, slices.Clone(p.Updates), view.Head().Position}, nil
	}
	return nil, st.ship(ctx, view, p, stream)
}

// unsent describes the chunks of p that have not gone ahead, for one walk.
func (st *stage) unsent(ctx context.Context, view *store.View, p *reflog.Proposal) (_ bundle.Commit, release func()) {
	marker := st.NewMarker()
	commit := bundle.Commit{Format: st.group.opts.Format, Updates: p.Updates, Fresh: marker, Old: st.bases(view)}
	if len(st.shipped) > 0 || st.isMerge(ctx, p) {
		commit.Fresh = absentOnly{marker, view}
	}
	return commit, marker.Release
}

// isMerge reports whether p makes a big commit with several parents. Most of its chunks are then those of the branch
// that it merges, made again.
func (st *stage) isMerge(ctx context.Context, p *reflog.Proposal) bool {
	return st.Size() > bigMergeBytes && slices.ContainsFunc(p.Updates, func(u reflog.Update) bool {
		data, err := st.Get(ctx, u.Target)
		return err == nil && u.Target != u.Expect.Target && len(st.group.opts.Format.Parents(data)) > 1
	})
}

// A merge of up to bigMergeBytes carries all its chunks, which spares a round trip to a node that lacks the other
// branch.
const bigMergeBytes = 1 << 20

// absentOnly passes over the chunks that are present, as those of a shipment are from then on.
type absentOnly struct {
	*store.Marker
	view *store.View
}

func (a absentOnly) Mark(ctx context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	if fresh, leaf, err = a.Marker.Mark(ctx, addr); !fresh {
		return false, false, err
	}
	present, err := a.view.Has(addr)
	return !present, leaf, err
}

// ship gets the chunks of p onto a majority of the voters, and as far as it can onto the followers, while small writes
// go on. This voter admits them, the others take them and the followers' copies cross the tree, all at the same time.
func (st *stage) ship(ctx context.Context, view *store.View, p *reflog.Proposal, begun *bundle.Stream) error {
	g := st.group
	if err := g.checkUpgraded(); err != nil {
		return err
	}
	size := st.Size() - st.shippedBytes
	notice := noticeOf(newReference(view.Head().Position), p)
	notice.Size = int64(begun.Bytes)
	if !begun.IsShort {
		notice.Size = max(notice.Size, int64(float64(size)*float64(begun.Bytes)/float64(begun.Size)))
	}
	// The stage counts bytes before compression, so the voters' own disks have the last word on those of a shipment.
	if err := g.claimRoom(ctx, maxFreeingBytes); err != nil {
		return err
	}
	shipment := g.transfer.Ship(notice)
	retract := g.announce(notice)
	var lease *store.Lease
	withdraw := func() {
		retract()
		shipment.Release()
		lease.Release()
	}
	work, working := errgroup.WithContext(ctx)
	work.Go(func() error {
		commit, release := st.unsent(ctx, view, p)
		defer release()
		return shipment.PackOn(working, commit, begun)
	})
	work.Go(func() (err error) {
		if err = st.Shrink(working); err == nil {
			lease, err = st.Admit(working, p.Targets())
		}
		return err
	})
	err := work.Wait()
	if err == nil {
		if err = g.awaitMajority(ctx, notice.ID, size); err != nil {
			err = fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
		}
	}
	if err != nil {
		withdraw()
		return err
	}
	st.withdrawals = append(st.withdrawals, withdraw)
	st.shipped, st.shippedBytes = append(st.shipped, notice.Reference), st.Size()
	g.awaitFollowers(ctx, notice.ID, size)
	return nil
}
