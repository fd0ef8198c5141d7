package transfer

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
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
	u := &unloading{done: make(chan struct{})}
	u.life, u.letGo = context.WithCancel(s.life)
	s.holds++
	s.x.spawn(func() {
		stage := s.x.store.NewStage()
		defer stage.Close()
		var lease *store.Lease
		hide := func() {}
		var places chan struct{}
		if places, u.err = s.awaitTurn(u.life); u.err == nil {
			hide = s.x.nearby.add(stage)
			if u.roots, u.err = s.unpack(u.life, stage); u.err == nil {
				lease, u.err = stage.Admit(u.life, u.roots)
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
		close(u.done)
		s.Release()
		<-u.life.Done()
	})
	return u
}

// turnPatience ends the wait of a shipment that is from far ahead of this node, or from a history that never comes.
const turnPatience = time.Minute

// awaitTurn waits for the earlier commits that the shipment's deltas may be based on, and then for a place. It returns
// the channel in which it has taken that place.
func (s *Shipment) awaitTurn(ctx context.Context) (places chan struct{}, _ error) {
	if err := s.awaitBases(ctx); err != nil {
		return nil, err
	}
	if _, err := s.spool.await(ctx, 0); err != nil {
		return nil, err
	}
	places, ended := s.x.depot.arriving, s.spool.ended
	for {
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

func (s *Shipment) awaitBases(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	after := s.After
	if s.Pending {
		if err := parallel.Await(limited, s.landed); err != nil {
			return err
		}
		after = s.landedPosition() - 1
	}
	if err := s.x.store.Await(limited, after); err != nil {
		return err
	}
	basis := s.Notice
	basis.After = after
	if err := s.x.backlog.awaitBases(limited, basis, s.x.store.WholeAt()); err != nil {
		return err
	}
	return s.x.depot.awaitUnloaded(ctx, s.mayBuildOn)
}

// mayBuildOn reports whether other is for an earlier commit of the same ref.
func (s *Shipment) mayBuildOn(other *Shipment) bool {
	earlier, own := other.landedPosition(), s.landedPosition()
	switch {
	case earlier == 0 || !s.Overlaps(other.Notice):
		return false
	case !s.Pending:
		return earlier <= s.After && other.After < s.After
	}
	// One entry may have a big commit, and what that added in catching up with its branch.
	return own == 0 || earlier < own || earlier == own && other.After < s.After
}

// unpack puts the chunks of a commit's shipment in a stage.
func (s *Shipment) unpack(ctx context.Context, stage *store.Stage) (roots []chunk.Addr, err error) {
	parts := &partReader{spool: s.spool}
	if parts.nextKind(ctx) == partKey {
		parts.take()
	}
	for parts.nextKind(ctx) == partRoots {
		roots = append(roots, addrsIn(parts.take())...)
	}
	if err := s.x.unpackChunks(ctx, parts, stage); err != nil {
		return nil, err
	}
	return roots, parts.err
}

// partReader reads the parts of a spool in order, as they come.
type partReader struct {
	spool  *spool
	offset int64
	next   part
	// buffer is memory for the next part, or nil.
	buffer []byte
	// err is why the parts have ended early.
	err error
}

// nextKind waits for the next part. It returns zero if there is none.
func (r *partReader) nextKind(ctx context.Context) byte {
	if r.next == nil && r.err == nil {
		now, err := r.spool.await(ctx, r.offset)
		if r.offset < now.size {
			r.next, err = r.spool.read(r.offset, r.buffer)
			r.buffer = nil
		} else if now.failure != nil {
			err = outage("its source", now.failure)
		}
		r.err = err
	}
	if r.next == nil || r.err != nil {
		return 0
	}
	return r.next.kind()
}

// take returns the body of the part that nextKind has found.
func (r *partReader) take() []byte {
	p := r.next
	r.next, r.offset = nil, r.offset+int64(len(p))
	return p.body()
}

// unpackChunks unpacks into stage the parts of kind partChunks that come next. It leaves one processor free for the
// log and for queries.
func (x *Exchange) unpackChunks(ctx context.Context, parts *partReader, stage *store.Stage) error {
	unpackers, ctx := errgroup.WithContext(ctx)
	unpackers.SetLimit(max(1, min(runtime.GOMAXPROCS(0)-1, maxUnpackers)))
	for ctx.Err() == nil && parts.nextKind(ctx) == partChunks {
		at := parts.offset + partHeader
		body := parts.take()
		unpackers.Go(func() error { return x.unpackPart(ctx, stage, body, parts.spool.disk, at) })
	}
	return cmp.Or(context.Cause(ctx), unpackers.Wait())
}

// unpackPart puts the chunks of one part in stage. It skips a delta whose base is not here, and that chunk is later
// loaded by hash.
func (x *Exchange) unpackPart(ctx context.Context, stage *store.Stage, part []byte, from *store.Spool, at int64) error {
	contents, err := x.Unpack(ctx, x.store.Latest(), part)
	if err != nil && !chunk.IsMissing(err) {
		return err
	}
	defer x.awaited.brought(contents.Chunks...)
	var edited []chunk.Chunk
	var edits []chunk.Edit
	for i, c := range contents.Chunks {
		packed, start := contents.Packed[i], contents.RecordAt[i]
		switch {
		case packed == nil:
			edited, edits, err = append(edited, c), append(edits, contents.Edits[i]), nil
		case start == 0:
			err = stage.KeepPacked(ctx, c, packed)
		default:
			record := part[start:][:len(packed)+chunk.ChecksumSize]
			err = stage.PutSpooled(ctx, c, record, from, at+int64(start))
		}
		if err != nil {
			return err
		}
	}
	return stage.PutEdits(ctx, edited, edits)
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
