package transfer

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// partReader reads the parts of a spool in order, as they come. In a copy it goes on from one volume to the next.
type partReader struct {
	spool  *spool
	offset int64
	next   part
	// err is why the parts have ended early.
	err error
	// novelty, which may be nil, is shown the chunks that are unpacked.
	novelty *novelty
	// seat is zero unless the parts are those of a copy.
	seat     seat
	isShared bool
}

// newCopyReader passes over the parts before a bookmark, if that is in the same copy. The result must be closed.
func newCopyReader(at seat, isShared bool, after bookmark) *partReader {
	r := &partReader{spool: at.volume.spool, seat: at, isShared: isShared}
	if after.Copy == at.first.ID && after.Volume == at.volume.Volume {
		r.offset = after.Offset
	}
	return r
}

// nextKind waits for the next part, and passes over keys and cuts. It returns zero if there is none.
func (r *partReader) nextKind(ctx context.Context) byte {
	for r.err == nil {
		if r.next == nil && !r.await(ctx) {
			break
		}
		switch kind := r.next.kind(); {
		case kind == partKey:
			r.take()
		case kind == partCut && r.seat.series != nil:
			r.turn()
		default:
			return kind
		}
	}
	return 0
}

func (r *partReader) await(ctx context.Context) (found bool) {
	now, err := r.spool.await(ctx, r.offset)
	if r.offset < now.size {
		r.next, err = r.spool.read(r.offset, nil)
	} else if now.failure != nil {
		err = outage("its source", now.failure)
	}
	r.err = err
	return r.next != nil && err == nil
}

// take returns the body of the part that nextKind has found.
func (r *partReader) take() []byte {
	p := r.next
	r.next, r.offset = nil, r.offset+int64(len(p))
	return p.body()
}

func (r *partReader) turn() {
	c := r.seat.series
	c.x.depot.mu.Lock()
	defer c.x.depot.mu.Unlock()
	if next := c.take(thisNode, r.seat.volume.Volume+1); next != nil {
		r.seat.volume, r.spool, r.offset, r.next = next, next.spool, 0, nil
	} else {
		r.err = outage("its source", errGone)
	}
}

// bookmark is the point before the next part. It has a Place only if nextKind has found that part.
func (r *partReader) bookmark() (b bookmark) {
	if b.Offset = r.offset; r.seat.series != nil {
		b.Volume = r.seat.volume.Volume
	}
	if r.isShared {
		b.Copy = r.seat.first.ID
	}
	if r.err == nil && r.next != nil && (r.next.kind() == partRoots || r.next.kind() == partPlace) {
		b.Place = r.next.body()
	}
	return b
}

// hasOverflowed reports whether the parts ended because this node has no room for them.
func (r *partReader) hasOverflowed() bool {
	return r.err != nil && errors.Is(r.spool.extent().failure, syscall.ENOSPC)
}

// isInterrupted reports whether the parts ended early, and the rest is worth asking for.
func (r *partReader) isInterrupted() bool {
	return r.err != nil && !errors.Is(r.err, errMostlyHere) && !r.hasOverflowed()
}

// leave ends the parts early, since the rest is not worth taking.
func (r *partReader) leave() {
	r.err = errMostlyHere
	r.close(false)
}

// close gives up this node's seat in a copy, and may be called more than once. A shared copy stays, in case others take
// it. With discard it stays only if some do.
func (r *partReader) close(discard bool) {
	c := r.seat.series
	if c == nil {
		return
	}
	c.x.depot.mu.Lock()
	defer c.x.depot.mu.Unlock()
	c.takers.leave(thisNode, time.Now())
	c.moved.Raise()
	if !r.isShared || discard && (c.failed || c.takers.count(time.Now()) == 0) {
		c.close()
		c.dropVolumes()
	}
}
