package transfer

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// maxUnloading bounds the shipments that are unpacked as they arrive, and so their memory. The others wait on disk.
	// Those that have arrived in full have as many places of their own, so none of them waits for a slow link.
	maxUnloading = 8
	maxUnpackers = 8
)

// unloading unpacks the chunks of a shipment into a stage, and admits them to the store if none is missing. It then
// keeps them, admitted or not, until letGo is called.
type unloading struct {
	life  context.Context
	letGo context.CancelFunc
	// done is closed when roots and err are set. err is nil if the roots are present.
	done  chan struct{}
	roots []chunk.Addr
	err   error
	// ended is closed once it keeps no chunk any more.
	ended chan struct{}
}

// Unloaded is closed once the shipment has brought all that it will.
func (s *Shipment) Unloaded() <-chan struct{} { return s.unloading.done }

// Roots returns the targets of the commit, once it is Unloaded. They may lack chunks that were not shipped or could not
// be used.
func (s *Shipment) Roots() ([]chunk.Addr, error) {
	if u := s.unloading; u.err != nil && !chunk.IsMissing(u.err) {
		return nil, u.err
	}
	return s.unloading.roots, nil
}

// startUnloading is called under the depot's lock. The unloading holds the shipment until it is done.
func (s *Shipment) startUnloading() *unloading {
	u := &unloading{done: make(chan struct{}), ended: make(chan struct{})}
	u.life, u.letGo = context.WithCancel(s.life)
	s.holds++
	s.x.spawn(func() {
		defer close(u.ended)
		stage := s.x.store.NewStage()
		defer stage.Close()
		var lease *store.Lease
		hide := func() {}
		var places chan struct{}
		if u.err = s.awaitBases(u.life); u.err == nil {
			places, u.err = s.takePlace(u.life)
		}
		if u.err == nil {
			hide = s.x.nearby.add(stage)
			endCheckpoints := s.keepCheckpoints(u.life, stage)
			u.roots, u.err = s.unpack(u.life, stage)
			endCheckpoints()
			if u.err == nil {
				lease, u.err = stage.Admit(u.life, u.roots)
			}
			if u.err != nil && s.x.life.Err() != nil {
				s.save(u.life, stage)
			} else {
				_ = stage.DropSaved(context.WithoutCancel(u.life)) // otherwise a fill or a collection does
			}
			<-places
		}
		defer lease.Release()
		defer hide()
		// A stage that is not whole still saves fetching its chunks, unless the disk needs the room.
		if u.err == nil || IsOwnFault(u.err) {
			hide()
			stage.Close()
		}
		s.notePromptness(u.err)
		close(u.done)
		s.Release()
		<-u.life.Done()
	})
	return u
}

// keepCheckpoints saves the stage from time to time, until end is called.
func (s *Shipment) keepCheckpoints(ctx context.Context, stage *store.Stage) (end func()) {
	running, stop := context.WithCancel(ctx)
	var saving sync.WaitGroup
	saving.Go(func() {
		var saved int64
		var savedShown bool
		for parallel.Sleep(running, cmp.Or(s.x.opts.CheckpointInterval, saveInterval)) {
			if size, shown := stage.Size(), s.isShown(); size > saved || shown != savedShown {
				saved, savedShown = size, shown
				s.save(ctx, stage)
			}
		}
	})
	return func() {
		stop()
		saving.Wait()
	}
}

// save keeps what a follower has of the shipment for its next process, which loads the rest by hash once it shows the
// entry. If that fails, the chunks are only fetched again.
func (s *Shipment) save(ctx context.Context, stage *store.Stage) {
	x, awaited := s.x, s.ID
	if s.isShown() {
		awaited = 0
	}
	if x.role() != status.Primary && stage.Size() > 0 && (awaited != 0 || x.store.WholeAt() < s.landedPosition()) {
		_, _ = stage.SaveUntilDue(context.WithoutCancel(ctx), awaited)
	}
}

func (s *Shipment) isShown() bool {
	position := s.landedPosition()
	return position != 0 && position <= s.x.store.Head().Position
}

// turnPatience ends the wait of a shipment that is from far ahead of this node, or from a history that never comes.
const turnPatience = time.Minute

// awaitBases waits for the earlier commits that the shipment's deltas may be based on.
func (s *Shipment) awaitBases(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if err := s.x.store.Await(limited, s.After); err != nil {
		return err
	}
	if err := s.x.backlog.awaitBases(ctx, s.Notice, s.x.store.WholeAt()); err != nil {
		return err
	}
	isEarlier := func(other *Shipment) bool {
		return other.position != 0 && other.position <= s.After && other.After < s.After && s.Overlaps(other.Notice)
	}
	return s.x.depot.awaitUnloaded(ctx, isEarlier)
}

// takePlace waits for the first part, and then for a place to unpack in. It returns the channel that has its token.
func (s *Shipment) takePlace(ctx context.Context) (chan struct{}, error) {
	if _, err := s.spool.await(ctx, 0); err != nil {
		return nil, err
	}
	for places, ended := s.x.depot.arriving, s.spool.ended; ; {
		select {
		case places <- struct{}{}:
			return places, nil
		case <-ended:
			places, ended = s.x.depot.arrived, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// unpack puts the chunks of a commit's shipment in a stage.
func (s *Shipment) unpack(ctx context.Context, stage *store.Stage) (roots []chunk.Addr, err error) {
	parts := &partReader{spool: s.spool}
	for parts.nextKind(ctx) == partRoots {
		roots = append(roots, addrsIn(parts.take())...)
	}
	if parts.nextKind(ctx) == partCommits {
		// Each may build on the one before.
		for commits := codec.NewReader(parts.take()); commits.More(); {
			if err := s.x.unpackCommit(ctx, stage, commits.Bytes()); err != nil {
				return nil, err
			}
		}
	}
	more := func(ctx context.Context) bool { return parts.nextKind(ctx) == partChunks }
	if err := s.x.unpackChunks(ctx, parts, more, stage, func(int) {}); err != nil {
		return nil, err
	}
	return roots, parts.err
}

// unpackChunks unpacks into stage parts for as long as more finds one of kind partChunks, and tells took their sizes. It
// leaves one processor free for the log and for queries.
func (x *Exchange) unpackChunks(
	ctx context.Context, parts *partReader, more func(context.Context) bool, stage *store.Stage, took func(int),
) error {
	unpackers, ctx := errgroup.WithContext(ctx)
	unpackers.SetLimit(max(1, min(runtime.GOMAXPROCS(0)-1, maxUnpackers)))
	for ctx.Err() == nil && more(ctx) {
		from, at := parts.spool.disk, parts.offset+partHeader
		body := parts.take()
		unpackers.Go(func() error {
			defer took(len(body))
			return x.unpackPart(ctx, stage, body, from, at, parts.novelty)
		})
	}
	return cmp.Or(context.Cause(ctx), unpackers.Wait())
}

// unpackCommit stores one of several small commits at once, since a stage would hold every version of a chunk whole. A
// commit that lacks something goes to the stage.
func (x *Exchange) unpackCommit(ctx context.Context, stage *store.Stage, packed []byte) error {
	if _, err := x.applyBundle(ctx, packed); !chunk.IsMissing(err) {
		x.brought.Raise()
		return err
	}
	return x.unpackPart(ctx, stage, packed, nil, 0, nil)
}

// unpackPart puts the chunks of one part in stage. It skips a delta whose base is not here, and that chunk is later
// loaded by hash.
func (x *Exchange) unpackPart(
	ctx context.Context, stage *store.Stage, part []byte, from *store.Spool, at int64, novelty *novelty,
) error {
	contents, err := x.Unpack(ctx, x.store, part)
	if err != nil && !chunk.IsMissing(err) {
		return err
	}
	defer x.brought.Raise()
	for i, c := range contents.Chunks {
		if start := contents.RecordAt[i]; start == 0 || from == nil {
			err = stage.PutPacked(ctx, c, contents.Packed[i])
		} else {
			record := part[start:][:len(contents.Packed[i])+chunk.ChecksumSize]
			err = stage.PutSpooled(ctx, c, record, from, at+int64(start))
		}
		if err != nil {
			return err
		}
	}
	return novelty.check(contents.Chunks)
}

// Unpack is like bundle.Unpack, but finds bases anywhere on this node. It reports a malformed bundle as an outage,
// since that is the source's fault.
func (x *Exchange) Unpack(ctx context.Context, stored chunk.Getter, packed []byte) (bundle.Contents, error) {
	contents, err := bundle.Unpack(ctx, x.opts.Format, chunk.Either(stored, &x.nearby), packed)
	if err != nil && !chunk.IsMissing(err) {
		err = outage("its source", err)
	}
	return contents, err
}
