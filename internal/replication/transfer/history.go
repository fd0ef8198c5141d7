package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// historyRequest asks an archive for its log across resyncs. The answer is kindHeader with a historyExtent, a frame for
// each entry or resync from After until Last is reached, and kindEnd with the position at which the log goes on. A
// resync is checked against the entry before it, so if one comes first, the answer begins with that entry.
type historyRequest struct{ After, Last reflog.Position }

type historyExtent struct {
	OldestEvent reflog.Position
	Jumps       []repo.Jump
}

// startFor returns the latest position, up to the given one, that an entry follows.
func (e historyExtent) startFor(after reflog.Position) reflog.Position {
	start := after
	for _, jump := range slices.Backward(e.Jumps) {
		if jump.After == after || start < after && jump.Last == start+1 {
			start = jump.After - 1
		}
	}
	return start
}

// resyncFrame is the body of kindResync.
type resyncFrame struct {
	After, Last reflog.Position
	UnixMicro   int64
	Changes     []byte
}

func (x *Exchange) serveHistory(_ context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[historyRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	conn.Patience = idlePatience
	view := x.store.View()
	defer view.Release()
	extent := historyExtent{OldestEvent: view.OldestEvent()}
	for _, jump := range view.Jumps() {
		if jump.After == extent.OldestEvent { // no entry precedes it
			extent.OldestEvent = min(jump.Last, x.store.Oldest())
		} else if jump.After < x.store.Oldest() {
			extent.Jumps = append(extent.Jumps, jump)
		}
	}
	if err := peer.SendValue(conn, kindHeader, extent); err != nil {
		return err
	}
	for item, err := range view.History(extent.startFor(request.After)) {
		if pruned, ok := errors.AsType[*reflog.PrunedError](err); ok {
			return peer.SendValue(conn, kindEnd, pruned.Oldest)
		} else if err != nil {
			return err
		} else if item.Event().After >= request.Last {
			break
		} else if err := queueItem(conn, item); err != nil {
			return err
		}
	}
	return peer.SendValue(conn, kindEnd, request.Last)
}

func queueItem(conn *peer.Conn, item segment.Item) error {
	if item.Entry != nil {
		return QueueRecord(conn, kindData, store.Record{Entry: item.Entry})
	}
	e := item.Resync
	frame := resyncFrame{After: e.After, Last: e.Position, UnixMicro: e.Time.UnixMicro()}
	for _, c := range e.Changes {
		frame.Changes = c.Append(frame.Changes)
	}
	return peer.SendValue(conn, kindResync, frame)
}

// receiveItem is called while more is due, so the end of the answer is a *reflog.PrunedError.
func receiveItem(conn *peer.Conn, request historyRequest) (segment.Item, error) {
	kind, body, err := conn.Receive()
	switch {
	case err != nil:
		return segment.Item{}, err
	case kind == kindData:
		record, err := DecodeRecord(body)
		return segment.Item{Entry: record.Entry}, err
	case kind == kindResync:
		return decodeResync(body)
	case kind != kindEnd:
		return segment.Item{}, conn.Unexpected(kind)
	}
	oldest, err := peer.Decode[reflog.Position](body)
	if err == nil {
		err = &reflog.PrunedError{After: request.After, Oldest: min(oldest, request.Last)}
	}
	return segment.Item{}, err
}

func decodeResync(body []byte) (segment.Item, error) {
	frame, err := peer.Decode[resyncFrame](body)
	if err != nil {
		return segment.Item{}, err
	}
	event := &reflog.Event{After: frame.After, Position: frame.Last, Resync: true, Time: time.UnixMicro(frame.UnixMicro)}
	r := codec.NewReader(frame.Changes)
	for r.More() {
		event.Changes = append(event.Changes, reflog.ReadChange(r))
	}
	return segment.Item{Resync: event}, r.Close()
}

// trail checks that a history is this cluster's. Entries are tied by their hashes to the voter's log, or to the entry
// before a resync, which must have the voters' MAC. A resync must lead from the digest before it to the one after.
type trail struct {
	signer *reflog.Signer
	// last is the latest entry, and position and digest are of the latest item.
	last     *reflog.Entry
	position reflog.Position
	digest   reflog.Digest
}

func (t *trail) extend(item segment.Item) error {
	event := item.Event()
	if t.last == nil && event.Resync {
		return &reflog.PrunedError{After: event.After, Oldest: event.Position}
	}
	for _, c := range event.Changes {
		t.digest = t.digest.Apply(c)
	}
	fits := event.After == t.position && event.Position > event.After
	if e := item.Entry; e == nil {
		fits = fits && t.last.MAC == t.signer.Of(t.last.Mark)
	} else {
		fits = t.last == nil || fits && t.matches(e.Prev, e.Digest)
		t.last, t.digest = e, e.Digest
	}
	if t.position = event.Position; !fits {
		return t.fork()
	}
	return nil
}

func (t *trail) matches(hash reflog.Hash, digest reflog.Digest) bool {
	followsResync := t.last.Position != t.position
	return digest == t.digest && (followsResync || hash == t.last.Hash)
}

func (t *trail) fork() error {
	return fmt.Errorf("%w: position %d does not lead to this node's log", reflog.ErrFork, t.position)
}

// leadsTo checks that a store's log goes on where the trail ends.
func (t *trail) leadsTo(s *store.Store) error {
	head := s.Head()
	if t.position >= head.Position {
		if t.position > head.Position || !t.matches(head.Hash, head.Digest) {
			return t.fork()
		}
		return nil
	}
	next, err := s.Records(t.position, 0)
	if err != nil {
		return fmt.Errorf("read this node's log, which may have been pruned just now: %w", err)
	}
	return t.extend(segment.Item{Entry: next[0].Entry})
}
