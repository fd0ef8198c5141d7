package memory

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// PoolPart is the part of the memory limit that a Pool has. What it counts is in memory about three times.
	PoolPart = 8
	// Step is the least that a client must send or take to count as moving.
	Step = 64 << 10
	// stallPatience is how long a client that does not move keeps memory for which another waits.
	stallPatience = 2 * time.Second
	roomPatience  = 10 * time.Second
	stallCheck    = 100 * time.Millisecond
)

var (
	// Arriving has the large requests that clients are sending.
	Arriving Pool
	// Leaving has the large values that clients are reading.
	Leaving Pool
	// Pages has the pages of the change feed.
	Pages Pool

	processStart = time.Now()
)

// Client is a connection or a request that may hold memory for as long as its other end likes.
type Client struct {
	// Cut ends it. It is called from another goroutine, and only while the client holds memory.
	Cut func()
	// stepBegan is when the step under way began, counted from processStart. It is zero between steps.
	stepBegan atomic.Int64
	// loan is the most that its request has borrowed.
	loan atomic.Int64
}

// InSteps has move read or write all of p, and notes how long the other end takes for each Step.
func (c *Client) InSteps(p []byte, move func([]byte) (int, error)) (moved int, _ error) {
	for step := range slices.Chunk(p, Step) {
		c.BeginStep()
		n, err := move(step)
		c.EndStep()
		if moved += n; err != nil {
			return moved, err
		}
	}
	return moved, nil
}

// Fill is io.ReadFull in steps.
func (c *Client) Fill(p []byte, from io.Reader) (int, error) {
	return c.InSteps(p, func(step []byte) (int, error) { return io.ReadFull(from, step) })
}

// BeginStep comes before a wait for the other end, and EndStep after it.
func (c *Client) BeginStep() { c.stepBegan.Store(int64(time.Since(processStart))) }

// EndStep follows BeginStep.
func (c *Client) EndStep() { c.stepBegan.Store(0) }

// IsAwaited reports whether the node is waiting for the other end. A nil Client never is.
func (c *Client) IsAwaited() bool { return c != nil && c.stepBegan.Load() != 0 }

// CutIfStalled is for a client whose memory is wanted.
func (c *Client) CutIfStalled() {
	began := time.Duration(c.stepBegan.Load())
	if began != 0 && time.Since(processStart)-began > stallPatience {
		c.Cut()
	}
}

type clientKey struct{}

// WithClient marks the work that is done for a client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// ClientOf returns nil for work that has none.
func ClientOf(ctx context.Context) *Client {
	client, _ := ctx.Value(clientKey{}).(*Client)
	return client
}

// Pool bounds memory that is held at a client's pace. A client waits for room before it takes any, since stopping its
// request afterwards frees nothing while it does not move.
type Pool struct {
	mu    sync.Mutex
	held  map[*Client]int64
	total int64
	freed parallel.Signal
}

// Await returns once the client may hold size bytes, in place of those that it held before.
func (p *Pool) Await(ctx context.Context, client *Client, size int64) error {
	if size < Large {
		return nil
	}
	for began := time.Now(); time.Since(began) < roomPatience; {
		freed := p.try(client, size)
		if freed == nil {
			return nil
		}
		select {
		case <-freed:
		case <-time.After(stallCheck):
		case <-ctx.Done():
			return ctx.Err()
		}
		p.cutStalled()
	}
	return ErrShort
}

// try returns nil if the client has the room, and otherwise a channel to wait on. Who waits holds nothing, so no two
// wait for each other.
func (p *Pool) try(client *Client, size int64) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[client] >= size {
		return nil
	}
	p.set(client, 0)
	if p.fits(client, size) {
		p.set(client, size)
		return nil
	}
	return p.freed.Next()
}

// Grow is Await for a client that can do without: it never waits, and keeps what the client held.
func (p *Pool) Grow(client *Client, size int64) bool {
	if size < Large {
		return true
	}
	p.mu.Lock()
	fits := p.fits(client, size)
	if fits {
		p.set(client, size)
	}
	p.mu.Unlock()
	if !fits {
		p.cutStalled()
	}
	return fits
}

func (p *Pool) fits(client *Client, size int64) bool {
	others := p.total - p.held[client]
	return others == 0 || others+size <= Limit()/PoolPart
}

// Count notes memory that the client has already, such as a row of many values.
func (p *Pool) Count(client *Client, size int64) {
	if size >= Large {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.set(client, max(size, p.held[client]))
	}
}

// Release gives back all that the client holds.
func (p *Pool) Release(client *Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.set(client, 0)
}

func (p *Pool) set(client *Client, size int64) {
	if size < p.held[client] {
		p.freed.Raise()
	}
	p.total += size - p.held[client]
	if p.held == nil {
		p.held = make(map[*Client]int64)
	}
	p.held[client] = size
	if size == 0 {
		delete(p.held, client)
	}
}

func (p *Pool) cutStalled() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for client := range p.held {
		client.CutIfStalled()
	}
}
