package mirror

import (
	"cmp"
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// locatorLifetime is long enough for a few rounds, and short enough not to hold up the source's collection.
	locatorLifetime = time.Second
	// smallLocate is the most addresses that a request on a shared stream has. It must end within pollTimeout.
	smallLocate = 256
)

// locator is a stream for finding chunks. A Dolt server starts a SQL session for each stream, at a cost that grows with
// its branches, so streams are used again. But dolt_gc waits for every such session, so they must also end.
// Each has a deadline, at which the server ends it even if this node is paused or cut off.
type locator struct {
	stream remotesapi.ChunkStoreService_StreamDownloadLocationsClient
	cancel context.CancelFunc
	opened time.Time
}

func (l locator) ask(request *remotesapi.AddrsRequest) (*remotesapi.LocateReply, error) {
	_ = l.stream.Send(request) // Recv reports why it failed
	return l.stream.Recv()
}

// noChunk asks for what no source has.
var noChunk = []chunk.Addr{{}}

// locate asks where chunks can be downloaded. A small request uses an idle stream, if there is one.
func (c *client) locate(ctx context.Context, addrs []chunk.Addr) (_ *remotesapi.LocateReply, err error) {
	defer c.contact.await()(&err)
	var l locator
	if len(addrs) <= smallLocate {
		c.retireLocators()
		select {
		case l = <-c.idle:
		default:
		}
	}
	return c.locateOn(ctx, l, addrs)
}

// keepLocatorReady opens the next stream in the background before the last one is too old, so that no change waits
// for that. Closing the client ends the attempt, and a later call reports any fault.
func (c *client) keepLocatorReady(ctx context.Context) {
	if time.Since(c.lastReadied) > locatorLifetime*3/4 {
		c.lastReadied = time.Now()
		go func() { _, _ = c.locateOn(context.WithoutCancel(ctx), locator{}, noChunk) }()
	}
}

// locateOn opens a stream if l is the zero locator.
func (c *client) locateOn(
	ctx context.Context, l locator, addrs []chunk.Addr,
) (reply *remotesapi.LocateReply, err error) {
	var lasting context.Context
	if l.stream == nil {
		limit := locatorLifetime + pollTimeout
		if len(addrs) > smallLocate {
			limit = callTimeout
		}
		l.opened = time.Now()
		lasting, l.cancel = context.WithTimeout(c.authorized(context.WithoutCancel(ctx)), limit)
	}
	keep := context.AfterFunc(ctx, l.cancel)
	if l.stream == nil {
		l.stream, err = c.rpc.StreamDownloadLocations(lasting)
	}
	if err == nil {
		reply, err = l.ask(c.about(addrs))
	}
	if err != nil {
		l.cancel()
		return nil, callFailed(cmp.Or(ctx.Err(), err))
	}
	if keep() && len(addrs) <= smallLocate {
		c.putBack(l)
	} else {
		l.cancel()
	}
	return reply, nil
}

func (c *client) putBack(l locator) {
	if time.Since(l.opened) < locatorLifetime {
		select {
		case c.idle <- l:
			return
		default:
		}
	}
	l.cancel()
}

// retireLocators ends the idle streams that are too old.
func (c *client) retireLocators() {
	for range len(c.idle) {
		select {
		case l := <-c.idle:
			c.putBack(l)
		default:
		}
	}
}
