package transfer

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// maxPacking bounds the volumes that a node makes at once.
	maxPacking = 4
	// leastVolumeBytes is where a volume ends while spools are crowded.
	leastVolumeBytes = 1 << 20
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
		history.Format, history.Stored = x.opts.Format, view.NewMarker(c.life)
		w := &volumeWriter{series: c}
		if err := w.begin(); err != nil {
			return err
		}
		err := history.Pack(c.life, w.write)
		if err == nil {
			w.volume.add(partEnd, nil)
		}
		return cmp.Or(err, w.finish())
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
	volume *signer
}

func (w *volumeWriter) begin() error {
	next, err := w.nextVolume()
	if err != nil {
		return err
	}
	if err := w.x.depot.packing.Acquire(w.life, 1); err != nil {
		return err
	}
	if w.volume, err = newSigner(next.spool); err != nil {
		w.x.depot.packing.Release(1)
	}
	return err
}

func (w *volumeWriter) finish() error {
	if w.volume == nil {
		return nil
	}
	err := w.volume.finish()
	w.volume = nil
	w.x.depot.packing.Release(1)
	return err
}

// write begins a volume only with a piece that can be a bookmark.
func (w *volumeWriter) write(piece bundle.Piece) error {
	if piece.Kind != bundle.Chunks && w.isFull() {
		w.volume.add(partCut, nil)
		if err := w.finish(); err != nil {
			return err
		}
		if err := w.begin(); err != nil {
			return err
		}
	}
	w.volume.add(byte(piece.Kind), piece.Body)
	return w.volume.spool.extent().failure
}

func (w *volumeWriter) isFull() bool {
	return w.volume.size >= volumeBytes || w.volume.size >= leastVolumeBytes && w.x.store.SpoolsAreCrowded()
}
