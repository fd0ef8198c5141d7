package transfer

import (
	"context"
	"time"
)

// copyReader reads the parts of a copy for this node, from one volume to the next.
type copyReader struct {
	partReader
	seat
	isShared bool
}

// newCopyReader passes over the parts before a bookmark, if that is in the same copy. The result must be closed.
func newCopyReader(at seat, isShared bool, after bookmark) *copyReader {
	r := &copyReader{partReader: partReader{spool: at.volume.spool}, seat: at, isShared: isShared}
	if after.Copy == at.first.ID && after.Volume == at.volume.Volume {
		r.offset = after.Offset
	}
	return r
}

func (r *copyReader) nextKind(ctx context.Context) byte {
	for {
		switch kind := r.partReader.nextKind(ctx); kind {
		case partKey:
			r.take()
		case partCut:
			r.turn()
		default:
			return kind
		}
	}
}

func (r *copyReader) turn() {
	r.x.depot.mu.Lock()
	defer r.x.depot.mu.Unlock()
	if next := r.series.take(thisNode, r.volume.Volume+1); next != nil {
		r.volume, r.partReader = next, partReader{spool: next.spool}
	} else {
		r.err = outage("its source", errGone)
	}
}

// bookmark is the point before the next part. It has a Place only if nextKind has found that part.
func (r *copyReader) bookmark() bookmark {
	b := bookmark{Volume: r.volume.Volume, Offset: r.offset}
	if r.isShared {
		b.Copy = r.first.ID
	}
	if r.next != nil && (r.next.kind() == partRoots || r.next.kind() == partPlace) {
		b.Place = r.next.body()
	}
	return b
}

func (r *copyReader) close() {
	r.x.depot.mu.Lock()
	defer r.x.depot.mu.Unlock()
	r.takers.leave(thisNode, time.Now())
	r.moved.Raise()
	if !r.isShared {
		r.series.close()
	}
}
