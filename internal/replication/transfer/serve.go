package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// maxAnswering bounds the requests that one connection has under way. Further ones wait in its socket.
	maxAnswering = 256
	// An answer goes out in bursts of burstSize, so that requests end one after another and not all together.
	burstSize = 16 * frameSize
)

// caller is the server's end of a session, and stands for the node that has called.
type caller struct {
	*Exchange
	conn    carrier
	peer    peer.Identity
	urgency urgency
	// owed counts the requests and shipments that are under way.
	owed  atomic.Int64
	owing chan struct{}
	// passedUp counts the requests that wait for this node's sources.
	passedUp atomic.Int64
	// bursting has a token while a burst goes out.
	bursting chan struct{}
	// cancels has a context.CancelFunc for each request that is being answered, by its number.
	cancels sync.Map
}

func (x *Exchange) serve(ctx context.Context, conn carrier, from peer.Identity, u urgency) error {
	c := &caller{Exchange: x, conn: conn, peer: from, urgency: u, owing: make(chan struct{}, 1),
		bursting: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(ctx)
	var tasks errgroup.Group
	tasks.SetLimit(maxAnswering)
	start := func(task func(context.Context) error) {
		tasks.Go(func() error {
			// A failed send ends the reading too, and that has the better error.
			if task(ctx) != nil {
				conn.Close()
			}
			return nil
		})
	}
	shipper := newShipper(c)
	defer shipper.close()
	start(func(ctx context.Context) error { return c.keepAlive(ctx, shipper) })
	start(shipper.run)
	err := c.read(ctx, start, shipper)
	cancel()
	conn.Close()
	return errors.Join(err, tasks.Wait())
}

func (c *caller) read(ctx context.Context, start func(func(context.Context) error), shipper *shipper) error {
	for {
		kind, body, err := c.conn.ReceiveInto(nil)
		if err != nil {
			return err
		}
		switch kind {
		case kindAlive:
			err = c.conn.Send(kindAlive)
		case kindGet:
			var request get
			if request, err = decodeGet(body); err == nil {
				c.owe()
				wanted, cancel := context.WithCancel(ctx)
				c.cancels.Store(request.id, cancel)
				start(func(context.Context) error {
					defer c.owed.Add(-1)
					defer c.cancels.Delete(request.id)
					defer cancel()
					return c.answer(wanted, request)
				})
			}
		case kindDrop:
			if cancel, isRequest := c.cancels.Load(codec.NewReader(body).Uint64()); isRequest {
				cancel.(context.CancelFunc)()
			} else {
				err = shipper.take(kind, body)
			}
		default:
			err = shipper.take(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (c *caller) owe() {
	c.owed.Add(1)
	parallel.Wake(c.owing)
}

// keepAlive sends kindAlive while the caller is owed an answer, so that it can tell a slow answer from a dead link. It
// runs no timer while nothing is owed.
func (c *caller) keepAlive(ctx context.Context, shipper *shipper) error {
	for {
		if c.owed.Load() == 0 {
			_ = parallel.Await(ctx, c.owing) // the sleep checks ctx
		}
		received, sign := c.Received(), kindAlive
		if !parallel.Sleep(ctx, aliveInterval) {
			return nil
		}
		if c.Received() > received && (c.passedUp.Load() > 0 || shipper.awaitsParts()) {
			sign = kindQueued
		}
		if c.owed.Load() > 0 {
			if err := c.conn.Send(sign); err != nil {
				return err
			}
		}
	}
}

// answer sends the chunks of a request, and then kindDone with the error, if any. It fails only if it cannot send.
func (c *caller) answer(ctx context.Context, request get) error {
	out := &reply{caller: c, id: request.id, dropped: ctx.Done()}
	lacking, err := c.answerFromStore(ctx, request, out)
	if err == nil && len(lacking) > 0 {
		if err = out.flush(); err == nil {
			err = c.answerFromElsewhere(ctx, request, lacking, out)
		}
	}
	if err := out.flush(); err != nil {
		return err
	}
	// Without an error, kindDone would say that the chunks which were not sent exist nowhere.
	err = cmp.Or(ctx.Err(), err)
	done := appendNumbers(nil, request.id)
	if err != nil && !chunk.IsMissing(err) {
		done = append(done, err.Error()...)
	}
	return c.conn.Send(kindDone, done)
}

// answerFromStore sends the chunks that the store has, and returns the indexes of the others.
func (c *caller) answerFromStore(ctx context.Context, request get, out *reply) (lacking []int, err error) {
	view := c.store.View()
	defer view.Release()
	disk, end := c.diskReaders.begin(view)
	defer end()
	var buffer []byte
	for i, addr := range request.addrs {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		packed, err := disk.peekInto(addr, buffer)
		if errors.Is(err, store.ErrCorrupt) {
			packed, err = c.repair(ctx, view, addr, err)
		}
		if chunk.IsMissing(err) {
			lacking = append(lacking, i)
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read a chunk for %s: %w", c.peer.Name, err)
		}
		if err := out.add(i, packed); err != nil {
			return nil, err
		}
		buffer = packed
	}
	return lacking, nil
}

func (c *caller) repair(ctx context.Context, view *store.View, addr chunk.Addr, damage error) (chunk.Packed, error) {
	// The repair may ask the caller, whose own repair would then ask this node again, and so on without end.
	if c.peer.Role != status.Replica {
		if _, again := c.repairing.LoadOrStore(addr, nil); again {
			return nil, fmt.Errorf("%w; a repair is under way", damage)
		}
		defer c.repairing.Delete(addr)
	}
	ctx, cancel := context.WithTimeout(ctx, sessionPatience/2)
	defer cancel()
	return view.GetPacked(ctx, addr)
}

// reply gathers the chunks of one answer into frames.
type reply struct {
	*caller
	id uint64
	// dropped is closed once the caller wants no more.
	dropped <-chan struct{}
	// frames are the full frames, and last is the one that is being filled.
	frames [][]byte
	last   []byte
	size   int
}

func (r *reply) add(index int, packed chunk.Packed) error {
	if r.last == nil {
		room := len(packed)
		if r.size > 0 {
			room += frameSize + frameSize/8
		}
		r.last = appendNumbers(make([]byte, 0, 16+room), r.id)
	}
	r.last = codec.AppendBytes(binary.AppendUvarint(r.last, uint64(index)), packed)
	r.size += len(packed)
	if len(r.last) >= frameSize {
		r.frames, r.last = append(r.frames, r.last), nil
	}
	if r.size < burstSize {
		return nil
	}
	return r.flush()
}

// addAndSend is add for chunks that come slowly: it sends each frame as soon as it is full.
func (r *reply) addAndSend(index int, packed chunk.Packed) error {
	if err := r.add(index, packed); err != nil || len(r.frames) == 0 {
		return err
	}
	return r.flush()
}

func (r *reply) flush() error {
	if r.last != nil {
		r.frames = append(r.frames, r.last)
	}
	frames := r.frames
	r.frames, r.last, r.size = nil, nil, 0
	if len(frames) > 1 {
		r.bursting <- struct{}{}
		defer func() { <-r.bursting }()
	}
	for _, body := range frames {
		if parallel.IsClosed(r.dropped) {
			break
		}
		if err := r.conn.Send(kindChunks, body); err != nil {
			return err
		}
	}
	return nil
}
