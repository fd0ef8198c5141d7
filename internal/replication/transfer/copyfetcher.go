package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// requestCopy starts fetching a copy from the node at address.
func (f fetcher) requestCopy(ctx context.Context, taker, address string, request copyRequest) (seat, error) {
	request.Except = append(f.depot.soundCopies(), request.Except...)
	conn, err := dialAndAsk(ctx, f.opts.Credentials, address, copyService, request)
	if err != nil {
		return seat{}, err
	}
	defer conn.Close()
	notice, err := f.awaitNotice(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		f.stalls.note(sessionKey{address, bulkService.Name})
	}
	if err != nil {
		return seat{}, err
	} else if !notice.IsCopy || notice.ID == 0 {
		return seat{}, fmt.Errorf("notice of a copy: %w", codec.ErrMalformed)
	}
	return f.openSeries(taker, notice, func(c *series) error { return c.fetch(address) })
}

func (d *depot) soundCopies() (ids []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, c := range d.copies {
		if !c.failed {
			ids = append(ids, id)
		}
	}
	return ids
}

// awaitNotice tells the source of a copy which commits this node has, for as long as that asks.
func (f fetcher) awaitNotice(conn *peer.Conn) (notice bundle.Notice, _ error) {
	for {
		kind, body, err := conn.Receive()
		switch {
		case err != nil:
			return notice, err
		case kind == kindHeader:
			return peer.Decode[bundle.Notice](body)
		case kind != kindData:
			return notice, conn.Unexpected(kind)
		}
		f.watchdog.restart()
		if err := conn.Send(kindData, appendAddrs(nil, f.sift(addrsIn(body), true))); err != nil {
			return notice, err
		}
	}
}

// fetch downloads one volume after another.
func (c *series) fetch(address string) error {
	v, err := c.nextVolume()
	for v != nil {
		v, err = c.fetchVolume(address, v)
	}
	return err
}

// fetchVolume returns the next volume once that is due, or nil after the last. Until then it keeps telling the source
// where this node is.
func (c *series) fetchVolume(address string, v *Shipment) (next *Shipment, _ error) {
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, stop := context.WithCancel(c.life)
	defer stop()
	telling.Go(func() {
		for more := true; more; more = parallel.Sleep(ctx, aliveInterval) {
			c.x.session(address, bulkService).post(kindTaking, appendNumbers(nil, c.first.ID, v.Volume))
		}
	})
	v.ownSource.set(address)
	v.spool.end(v.download())
	if now := v.spool.extent(); !now.isCut {
		return nil, now.failure
	}
	return c.nextVolume()
}
