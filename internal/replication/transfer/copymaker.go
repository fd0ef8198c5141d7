package transfer

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// maxPacking bounds the volumes that a node makes at once.
	maxPacking = 4
	// leastVolumeBytes is where a volume ends while spools are crowded.
	leastVolumeBytes = 64 << 10
)

// volumeBytes is where a volume ends. Each costs its takers a round trip and a sync. Only tests change it.
var volumeBytes int64 = 500 << 20

// makeOwnCopy starts a copy for one caller, once it has learned from that where its commits end.
func (x *Exchange) makeOwnCopy(ctx context.Context, conn *peer.Conn, request copyRequest) (seat, error) {
	view, wants := x.store.View(), addrsIn(request.Wants)
	search := bundle.History{Format: x.opts.Format, Wants: wants, Haves: addrsIn(request.Haves), Stored: view.NewMarker(ctx)}
	edge, err := search.FindEdge(ctx, func(commits []chunk.Addr) ([]chunk.Addr, error) {
		if err := conn.Send(kindData, appendAddrs(nil, commits)); err != nil {
			return nil, err
		}
		_, had, err := conn.Receive()
		return addrsIn(had), err
	})
	if err != nil {
		view.Release()
		return seat{}, err
	}
	return x.makeCopy(conn.Peer.Name, view, bundle.History{Wants: wants, Edge: edge, From: addrsIn(request.After.Place)})
}

// makeCopy starts making a copy from view, which it releases when it is done.
func (x *Exchange) makeCopy(taker string, view *store.View, history bundle.History) (seat, error) {
	reference := bundle.Reference{ID: rand.Uint64() | 1<<63, After: view.Head().Position}
	at, err := x.openSeries(taker, bundle.Notice{Reference: reference, IsCopy: true}, func(c *series) error {
		defer view.Release()
		x.depot.mu.Lock()
		c.viewTakenAt = time.Now()
		x.depot.mu.Unlock()
		w := &volumeWriter{series: c}
		if err := w.begin(); err != nil {
			return err
		}
		history.Format, history.Stored = x.opts.Format, view.NewMarker(c.life)
		if err := history.Pack(c.life, w.write); err != nil {
			w.givePlaceUp()
			return err
		}
		return w.finish(partEnd)
	})
	if err != nil {
		view.Release()
	}
	return at, err
}

// volumeWriter cuts the stream of a history into volumes.
type volumeWriter struct {
	*series
	// volume is nil unless the writer has one of the places for packing.
	volume *spool
	secret ed25519.PrivateKey
}

func (w *volumeWriter) begin() error {
	next, err := w.nextVolume()
	if err != nil {
		return err
	}
	if err := w.x.depot.packing.Acquire(w.life, 1); err != nil {
		return err
	}
	w.volume = next.spool
	if w.secret, err = w.volume.addKey(); err != nil {
		w.givePlaceUp()
	}
	return err
}

func (w *volumeWriter) givePlaceUp() {
	if w.volume != nil {
		w.volume = nil
		w.x.depot.packing.Release(1)
	}
}

// finish ends the volume with partCut or partEnd.
func (w *volumeWriter) finish(lastPart byte) error {
	defer w.givePlaceUp()
	return w.volume.add(w.secret, lastPart, nil)
}

// write begins a volume only with a piece that can be a bookmark.
func (w *volumeWriter) write(piece bundle.Piece) error {
	if piece.Kind != bundle.Chunks && w.isFull() {
		if err := w.finish(partCut); err != nil {
			return err
		}
		if err := w.begin(); err != nil {
			return err
		}
	}
	return w.volume.add(w.secret, byte(piece.Kind), piece.Body)
}

func (w *volumeWriter) isFull() bool {
	size := w.volume.extent().size
	return size >= volumeBytes || size >= leastVolumeBytes && w.x.store.SpoolsAreCrowded()
}
