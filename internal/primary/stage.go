package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/store"
)

// stage implements repo.Stage.
type stage struct {
	*store.Stage
	writer *writer
	// shipped are the shipments that have gone ahead, and shippedBytes the size of the stage after the last.
	shipped      []bundle.Reference
	shippedBytes int64
	// outgrown is set once the chunks have proved too many for a record.
	outgrown bool
	// fitBytes is the size of the stage when SendAhead last found nothing to send.
	fitBytes int64
	// withdrawals let go of their chunks, here and on other nodes.
	withdrawals []func()
	// cache may be nil.
	cache chunk.Getter
}

// NewStage starts a write.
func (g *Group) NewStage() (repo.Stage, error) {
	return g.writer.newStage(), nil
}

func (wr *writer) newStage() *stage { return &stage{Stage: wr.store.NewClientStage(), writer: wr} }

// Close implements repo.Stage.
func (st *stage) Close() {
	withdrawals := st.withdrawals
	st.withdrawals = nil
	if len(withdrawals) == 0 {
		st.Stage.Close()
		return
	}
	st.writer.store.Disk().Tidy(func() {
		for _, withdraw := range withdrawals {
			withdraw()
		}
		st.Stage.Close()
	})
}

// Consult implements repo.Consulting.
func (st *stage) Consult(cache chunk.Getter) { st.cache = cache }

// SendAhead implements repo.Stage. Chunks that fit in a record are not packed again until they have grown by a quarter.
func (st *stage) SendAhead(ctx context.Context, p *reflog.Proposal) error {
	size := st.Size()
	if fit := st.fitBytes - st.shippedBytes; fit > 0 && size <= st.fitBytes+fit/4 {
		return nil
	}
	w := &command.Write{Proposal: p}
	err := st.pack(ctx, w)
	if w.Unpacked != nil {
		st.fitBytes = size
	}
	return err
}

// Spread implements repo.Stage. A failure of other voters is no error, since each checks again before it acknowledges
// the entry.
func (st *stage) Spread(ctx context.Context, roots []chunk.Addr) error {
	wr := st.writer
	if len(roots) == 0 || len(wr.seat.standing().others()) == 0 {
		return nil
	}
	defer wr.keepLogMoving(ctx)()
	if err := wr.supply.spread(ctx, roots); err != nil {
		wr.opts.Logger.Debug("the other voters may lack what a write builds on", "error", err)
	}
	return ctx.Err()
}

// quietLogPatience is how long the Raft log may stand still while chunks go ahead of a write.
const quietLogPatience = 2 * time.Second

// keepLogMoving gives a quiet log entries until stop is called. A write waits for the leader's copy of its chunks, and a leader
// whose disk has stalled gives way only once an entry shows it that.
func (wr *writer) keepLogMoving(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	wr.spawn(func(life context.Context) {
		defer context.AfterFunc(life, cancel)()
		for before := wr.seat.standing().Applied; parallel.Sleep(ctx, quietLogPatience); before = wr.seat.standing().Applied {
			if wr.seat.standing().Applied == before {
				wr.tickets.nudge(ctx)
			}
		}
	})
	return cancel
}

// pack gives a write what its record must carry, after shipping the chunks that are too many for it.
func (st *stage) pack(ctx context.Context, w *command.Write) (err error) {
	view := st.writer.store.View()
	defer view.Release()
	commit, release := st.unsent(view, w.Proposal)
	err = st.packRecord(ctx, commit, w)
	release()
	if err == nil && w.Unpacked == nil {
		err = st.ship(ctx, view, w.Proposal)
	}
	if errors.Is(err, disk.ErrHung) {
		err = fmt.Errorf("%w: on %s, %w", repo.ErrUnavailable, st.writer.name, err)
	}
	w.Bundle, w.ShippedBytes = bundle.Refer(w.Bundle, st.shipped...), st.shippedBytes
	return err
}

// packRecord leaves w.Unpacked nil if the chunks need a shipment. Finding that out may take as long as packing them.
func (st *stage) packRecord(ctx context.Context, commit bundle.Commit, w *command.Write) (err error) {
	if !st.outgrown || len(st.shipped) > 0 {
		if len(st.shipped) == 0 {
			commit.Rush = &st.writer.rush
		}
		w.Bundle, w.Unpacked, err = commit.PackAndKeep(ctx)
		st.outgrown = err == nil && w.Unpacked == nil
	}
	return err
}

// From longRecordDistance on, the round trips of a shipment take longer than a long record holds up the entries behind it.
const longRecordDistance = 20 * time.Millisecond

// describe readies the chunks of a proposal for packing.
func (st *stage) describe(p *reflog.Proposal, fresh bundle.Fresh, old chunk.Getter) bundle.Commit {
	if st.cache != nil {
		old = chunk.Either(st.cache, old)
	}
	wr := st.writer
	long := wr.seat.rounds.distance() >= longRecordDistance
	return bundle.Commit{
		Format: wr.opts.Format, Updates: p.Updates, Merged: p.Merged, Fresh: fresh, Old: old, Lineage: st.Lineage, LongRecord: long,
	}
}

// unsent describes the chunks of p that have not gone ahead, for one walk.
func (st *stage) unsent(view *store.View, p *reflog.Proposal) (_ bundle.Commit, release func()) {
	marker := st.NewMarker()
	commit := st.describe(p, marker, view)
	if len(st.shipped) > 0 {
		commit.Fresh = absentOnly{marker, view}
	}
	return commit, marker.Release
}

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

// Voters get votersPatience to take a shipment, and a second more for each patienceBytes.
const votersPatience = 30 * time.Second

// ship gets the chunks of p onto a majority of the voters, and as far as it can onto the followers, while small writes
// go on. This voter admits them, the others take them and the followers' copies cross the tree, all at the same time.
func (st *stage) ship(ctx context.Context, view *store.View, p *reflog.Proposal) error {
	wr := st.writer
	refs := make([]reflog.Ref, len(p.Updates))
	for i, u := range p.Updates {
		refs[i] = reflog.Ref{Database: p.Database, Name: u.Name}
	}
	notice := bundle.NewNotice(bundle.Reference{ID: rand.Uint64() | 1<<63, After: view.Head().Position}, refs)
	size := st.Size() - st.shippedBytes
	notice.Size = size
	// The stage counts bytes before compression, so the voters' own disks have the last word on those of a shipment.
	if err := cmp.Or(wr.store.Disk().Check(), wr.claimRoom(ctx, maxFreeingBytes)); err != nil {
		return err
	}
	shipment := wr.transfer.Ship(notice)
	retract := wr.routing.announce(notice)
	defer wr.keepLogMoving(ctx)()
	admitted := make(chan struct{})
	others := wr.supply.offer(notice, p.Targets(), admitted)
	var lease *store.Lease
	withdraw := func() {
		others.dismissWhenDone()
		retract()
		shipment.Release()
		lease.Release()
	}
	wanted, giveUp := context.WithCancel(ctx)
	defer giveUp()
	work, working := errgroup.WithContext(wanted)
	packed := view.Again() // this may outlast the caller
	commit, release := st.unsent(packed, p)
	work.Go(func() error {
		defer packed.Release()
		defer release()
		return shipment.Pack(working, commit)
	})
	work.Go(func() (err error) {
		defer close(admitted)
		lease, err = st.Admit(working, p.Targets())
		return err
	})
	err := wr.store.Disk().Await(work.Wait)
	if errors.Is(err, disk.ErrHung) { // the work goes on, and Close must come after it
		others.dismiss()
		retract()
		st.withdrawals = append(st.withdrawals, func() {
			_ = work.Wait()
			shipment.Release()
			lease.Release()
		})
		return err
	}
	if err == nil {
		patience := votersPatience + time.Duration(size/patienceBytes)*time.Second
		if err = others.awaitMajority(ctx, patience); err != nil {
			err = fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
		}
	}
	if err != nil {
		others.dismiss()
		withdraw()
		return err
	}
	st.withdrawals = append(st.withdrawals, withdraw)
	st.shipped, st.shippedBytes = append(st.shipped, notice.Reference), st.Size()
	wr.awaitFollowers(ctx, notice.ID, size)
	return nil
}
