package transfer

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// A snapshot is a conversation. The caller sends a snapshotRequest and gets a snapshotHeader. Each further request is
// answered with all refs, in frames of kindData and a last one of kindEnd. For a voter, what the refs reach is kept
// while the connection lasts.
type snapshotRequest struct {
	Notes []string
}

type snapshotHeader struct {
	Head  reflog.Head
	Notes map[string][]byte
	Start LogStart `cbor:",omitzero"`
}

// maxSnapshotTime bounds how long a caller can hold a snapshot. TCP's keep-alive notices a dead caller sooner.
const maxSnapshotTime = 7 * 24 * time.Hour

func (x *Exchange) serveSnapshot(_ context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[snapshotRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	if len(request.Notes) > 0 && conn.Peer.Role != status.Primary {
		return fmt.Errorf("%s is a %s, and only a voter may have the group's notes", conn.Peer.Name, conn.Peer.Role)
	}
	// Only a voter needs a lease, since it fetches the chunks before it takes the refs. A follower's chunks are kept by
	// the floor.
	var view *store.View
	if conn.Peer.Role == status.Primary {
		var lease *store.Lease
		if view, lease, err = x.store.LeasedView(); err != nil {
			return err
		}
		defer lease.Release()
	} else {
		view = x.store.View()
	}
	defer view.Release()
	header := snapshotHeader{Head: view.Head(), Notes: map[string][]byte{}}
	header.Start = StartAfter(view, header.Head.Position)
	for _, name := range request.Notes {
		if note := view.Note(name); note != nil {
			header.Notes[name] = note
		}
	}
	conn.Patience = maxSnapshotTime
	for err = peer.SendValue(conn, kindHeader, header); err == nil; err = sendRefs(conn, view) {
		if _, _, err := conn.Receive(); err != nil {
			return err
		}
	}
	return err
}

func sendRefs(conn *peer.Conn, view *store.View) error {
	var frame []byte
	for live, err := range view.All() {
		if err != nil {
			return err
		}
		frame = live.Append(frame)
		if len(frame) >= frameSize {
			if err := conn.Send(kindData, frame); err != nil {
				return err
			}
			frame = frame[:0]
		}
	}
	return conn.Send(kindEnd, frame)
}

// Snapshot durably replaces the store's refs, and the named notes, with those of the node at address. accept sees the
// head first, and may refuse it. A follower is left with a gap to fill. A voter first fetches the missing chunks, going
// on from where an earlier call was interrupted. The node at address must be a voter.
//
// It gives the source up when wanted ends, which must be derived from ctx. That never interrupts
// the replacing itself, after which the caller could not tell which refs the store has.
func (x *Exchange) Snapshot(ctx, wanted context.Context, address string, notes []string, accept func(reflog.Head) error) error {
	return x.snapshot(ctx, wanted, noPrimaries{}, address, notes, accept)
}

// SnapshotCheckedBy is Snapshot from a node that may be a relay.
func (x *Exchange) SnapshotCheckedBy(
	ctx context.Context, primaries Primaries, address string, notes []string, accept func(reflog.Head) error,
) error {
	return x.snapshot(ctx, ctx, primaries, address, notes, accept)
}

func (x *Exchange) snapshot(
	ctx, wanted context.Context, primaries Primaries, address string, notes []string, accept func(reflog.Head) error,
) error {
	conn, err := dialAndAsk(wanted, x.opts.Credentials, address, snapshotService, snapshotRequest{Notes: notes})
	if err != nil {
		return err
	}
	defer conn.Close()
	header, err := peer.ReceiveValue[snapshotHeader](conn, kindHeader)
	if err != nil {
		return err
	}
	live := x.receiveRefs(conn)
	if conn.Peer.Role != status.Primary {
		if header, live, err = attested(ctx, primaries, header.Head, live); err != nil {
			return err
		}
	}
	if err := accept(header.Head); err != nil {
		return err
	}
	var obtain store.Obtain
	if x.role() == status.Primary {
		obtain = func(_ context.Context, targets []chunk.Addr) (*store.Lease, error) {
			return fetcher{Exchange: x, addresses: []string{address}}.obtain(wanted, targets)
		}
	}
	err = x.store.Replace(ctx, header.Head, header.Start.time(), live, header.Notes, obtain)
	if err != nil {
		return err
	}
	x.noteStart(ctx, header.Start)
	return nil
}

// NameAt returns the name of the voter or relay of this cluster that runs at an address.
func NameAt(ctx context.Context, credentials *peer.Credentials, address string) (string, error) {
	conn, err := credentials.Dial(ctx, address, snapshotService)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return conn.Peer.Name, nil
}

func (x *Exchange) receiveRefs(conn *peer.Conn) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		err := conn.Send(kindRequest)
		var frame []byte
		for kind := kindData; err == nil && kind == kindData; {
			if kind, frame, err = conn.ReceiveInto(frame); err != nil {
				break
			}
			x.received.Add(uint64(len(frame)))
			r := codec.NewReader(frame)
			for r.More() {
				if !yield(reflog.ReadLiveRef(r), nil) {
					return
				}
			}
			err = r.Close()
		}
		if err != nil {
			yield(reflog.LiveRef{}, err)
		}
	}
}
