package transfer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A copy is a stream of many commits, which a node makes when a follower that is empty or far behind asks for it. It is
// cut into volumes, each of which is a shipment. All empty nodes get the same copy, so it passes through empty relays and
// from sibling to sibling as a big commit does.
//
// This file decides which copy a node gets. copymaker.go makes one, copyfetcher.go fetches one, series.go keeps the
// volumes meanwhile, and copier.go stores the commits.

// copyRequest asks for the commits that Wants reach and Haves do not. Both are addresses end to end. Without Wants it
// asks for a shared copy, which has all refs.
type copyRequest struct {
	Wants, Haves []byte
	// After is where an earlier copy broke off.
	After bookmark
	// Except names copies of which the caller has other volumes, and so cannot take these.
	Except []uint64
}

// maxListed bounds the addresses in each list of a request. Further wants are left to the next copy.
const maxListed = 1 << 20

// bookmark is a point up to which a node has stored a copy.
type bookmark struct {
	// Copy is zero unless that was shared. The node has all parts before Offset in Volume.
	Copy, Volume uint64
	Offset       int64
	// Place is the body of the part there, if that begins or continues a big commit. A saved stage has the chunks of
	// that commit so far.
	Place []byte
}

// root is zero unless the bookmark is in a big commit.
func (b bookmark) root() (root chunk.Addr) {
	copy(root[:], b.Place)
	return root
}

// covers reports whether a node at b has all that one at other has.
func (b bookmark) covers(other bookmark) bool {
	return b.Copy == other.Copy && cmp.Or(cmp.Compare(b.Volume, other.Volume), cmp.Compare(b.Offset, other.Offset)) >= 0
}

// seat is a taker's start in a copy.
type seat struct {
	*series
	volume *Shipment
}

func (x *Exchange) serveCopy(ctx context.Context, conn *peer.Conn) error {
	conn.Limit = 2*maxListed*chunk.AddrSize + frameSize
	request, err := peer.ReceiveValue[copyRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	var at seat
	if len(request.Wants) > 0 {
		at, err = x.makeOwnCopy(ctx, conn, request)
	} else {
		if request.After.Copy == 0 { // every empty node may be given this one
			request = copyRequest{Except: request.Except}
		}
		at, err = x.shareCopy(ctx, conn.Peer.Name, request, func(ctx context.Context) (seat, error) {
			return x.provideSharedCopy(ctx, conn.Peer.Name, request)
		})
	}
	if err != nil {
		return err
	}
	return peer.SendValue(conn, kindHeader, at.volume.Notice)
}

// shareCopy seats a taker in a copy on this node that meets its request. If there is none, it calls begin.
func (x *Exchange) shareCopy(
	ctx context.Context, taker string, request copyRequest, begin func(context.Context) (seat, error),
) (seat, error) {
	ctx, cancel := context.WithTimeout(ctx, stallPatience)
	defer cancel()
	if err := x.depot.beginning.Acquire(ctx, 1); err != nil {
		return seat{}, err
	}
	defer x.depot.beginning.Release(1)
	if at, found := x.depot.join(taker, request); found {
		return at, nil
	}
	at, err := begin(ctx)
	if err == nil {
		x.depot.mu.Lock()
		defer x.depot.mu.Unlock()
		at.after = new(request.After)
	}
	return at, err
}

// join prefers the copy that the taker was in.
func (d *depot) join(taker string, request copyRequest) (_ seat, found bool) {
	after := request.After
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := d.copies[after.Copy]; c != nil && !slices.Contains(request.Except, after.Copy) {
		if c.isWorthRejoining(taker, after.Volume) {
			return seat{c, c.take(taker, after.Volume)}, true
		}
		c.takers.leave(taker, time.Now())
		c.moved.Raise()
	}
	for id, c := range d.copies {
		if c.goesOnAfter(after) && !slices.Contains(request.Except, id) {
			return seat{c, c.take(taker, 0)}, true
		}
	}
	return seat{}, false
}

// isWorthRejoining weighs that another node must fetch the volume from its start again. That pays only in a long copy
// which has other takers.
func (c *series) isWorthRejoining(taker string, volume uint64) bool {
	isLong := c.volumes[len(c.volumes)-1].Volume > 1
	return c.after != nil && !c.failed && c.volume(volume) != nil &&
		(taker == thisNode || isLong && c.takers.includeOtherThan(taker, time.Now()))
}

// goesOnAfter reports whether a node at a bookmark can take the copy from its start. It must be in use or still current.
func (c *series) goesOnAfter(b bookmark) bool {
	return c.after != nil && b.covers(*c.after) && b.Copy != c.first.ID && !c.failed && c.volume(0) != nil &&
		(c.takers.idleFor(time.Now()) < 2*aliveInterval || c.first.After >= c.x.store.Head().Position)
}

// provideSharedCopy makes a copy of all refs. A relay that lacks most of the data requests one from its own source
// instead.
func (x *Exchange) provideSharedCopy(ctx context.Context, taker string, request copyRequest) (seat, error) {
	view := x.store.View()
	present, err := view.Landmarks()
	sources := x.sources.Load().addresses
	lacksMost := (x.store.WholeAt() == 0 || x.store.Keeps().Partial) && uint64(2*len(present)) < x.store.Stats().Refs ||
		x.hasOnlyReplayed()
	if err == nil && (x.role() != status.Relay || len(sources) == 0 || !lacksMost) {
		history := bundle.History{Wants: present, Haves: addrsIn(request.Haves), From: addrsIn(request.After.Place)}
		return x.makeCopy(taker, view, history)
	}
	view.Release()
	if err != nil {
		return seat{}, err
	}
	return fetcher{Exchange: x}.requestCopy(ctx, taker, sources[0], request)
}

// lacking returns those of addrs that are not present in the store.
func (x *Exchange) lacking(addrs []chunk.Addr) []chunk.Addr { return x.sift(addrs, false) }

func (x *Exchange) sift(addrs []chunk.Addr, keepPresent bool) []chunk.Addr {
	view := x.store.View()
	defer view.Release()
	return slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		present, _ := view.Has(addr)
		return present != keepPresent
	})
}
