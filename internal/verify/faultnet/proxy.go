// Package faultnet is a proxy that slows, silences, breaks and damages the link that runs through it, over loopback TCP
// or a network in memory.
package faultnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Direction is one way through a proxy.
type Direction int

// The directions. Followers dial upstream, so entries travel Down.
const (
	Up   Direction = iota // from the dialler to the target
	Down                  // from the target to the dialler
)

// Opposite is the other direction.
func (d Direction) Opposite() Direction { return Up + Down - d }

// Conditions describe one direction of a link. The zero value is a healthy link.
type Conditions struct {
	// Delay is added to every byte, one way. A change also applies to the bytes that are on their way.
	Delay time.Duration
	// BytesPerSecond caps the link, all its connections together; zero means no cap.
	BytesPerSecond int64
	// Shared are caps that the link has in common with others: those of the sending and of the receiving machine.
	Shared [2]*Bottleneck
	// Queue is how long bytes may wait at a cap, in one line for all connections, before their senders are held back.
	// The delay comes after that wait.
	Queue time.Duration
	// Blackhole lets nothing arrive, not even a close. As with TCP over a dead route, connections that outlive it
	// lose no bytes.
	Blackhole bool
}

// Proxy forwards connections to one target. Its methods are safe for concurrent use.
type Proxy struct {
	// listener is nil if a Gateway brings the connections.
	listener net.Listener
	network  Network
	target   string
	ways     [2]way
	running  sync.WaitGroup

	mu    sync.Mutex
	isCut bool
	// normal has the conditions of each direction when nothing is wrong.
	normal [2]Conditions
	// open ends at the next cut, and takes the connections made since the last one with it.
	open    context.Context
	dropAll context.CancelFunc
}

// NewProxy returns a proxy for target that has no port of its own. It takes its connections from a Gateway.
func NewProxy(target string) *Proxy {
	p := &Proxy{network: Loopback{}, target: target}
	p.open, p.dropAll = context.WithCancel(context.Background())
	p.Set(Conditions{})
	return p
}

// Listen starts a proxy for target on a free loopback port.
func Listen(target string) (*Proxy, error) { return ListenOn(Loopback{}, target) }

// ListenOn is Listen in any network.
func ListenOn(network Network, target string) (*Proxy, error) {
	listener, err := network.Listen()
	if err != nil {
		return nil, fmt.Errorf("proxy for %s: %w", target, err)
	}
	p := NewProxy(target)
	p.network, p.listener = network, listener
	p.running.Go(func() { acceptAll(listener, p.adopt) })
	return p, nil
}

// Addr is the host:port to dial in place of the target, for a proxy from Listen.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// Set replaces the conditions of both directions.
func (p *Proxy) Set(c Conditions) {
	p.SetOneWay(Up, c)
	p.SetOneWay(Down, c)
}

// SetOneWay replaces the conditions of one direction.
func (p *Proxy) SetOneWay(d Direction, c Conditions) { p.ways[d].set(c) }

// Cut closes every connection, and each new one at once, until Heal.
func (p *Proxy) Cut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isCut = true
	p.dropAll()
}

// SetNormal is SetOneWay, for the conditions that Heal goes back to. At first there are none.
func (p *Proxy) SetNormal(d Direction, c Conditions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.normal[d] = c
	p.SetOneWay(d, c)
}

// Heal ends a cut and brings back the normal conditions.
func (p *Proxy) Heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.SetOneWay(Up, p.normal[Up])
	p.SetOneWay(Down, p.normal[Down])
	if p.isCut {
		p.isCut = false
		p.open, p.dropAll = context.WithCancel(context.Background())
	}
}

// FlipByte inverts one byte in the middle of the next segment that travels in direction d.
func (p *Proxy) FlipByte(d Direction) { p.ways[d].flip.Store(true) }

// Bytes counts what the proxy has delivered in direction d.
func (p *Proxy) Bytes(d Direction) int64 { return p.ways[d].delivered.Load() }

// Close stops the proxy and waits for its connections to end.
func (p *Proxy) Close() (err error) {
	if p.listener != nil {
		err = p.listener.Close()
	}
	p.Cut()
	p.running.Wait()
	return err
}

// acceptAll returns once the listener is closed.
func acceptAll(listener net.Listener, handle func(net.Conn)) {
	for {
		dialler, err := listener.Accept()
		if err != nil {
			return
		}
		handle(dialler)
	}
}

func (p *Proxy) adopt(dialler net.Conn) {
	p.mu.Lock()
	ctx := p.open
	p.mu.Unlock()
	p.running.Go(func() { p.forward(ctx, dialler) })
}

// forward carries one connection until either end closes it, or ctx ends.
func (p *Proxy) forward(ctx context.Context, dialler net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = dialler.Close() })
	if !p.ways[Up].await(ctx, time.Time{}) {
		return
	}
	target, err := p.network.Dial(ctx, p.target)
	if err != nil {
		p.ways[Down].await(ctx, time.Time{}) // a refusal does not cross a blackhole either
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })

	var both sync.WaitGroup
	both.Go(func() { p.ways[Up].carry(ctx, cancel, dialler, target) })
	both.Go(func() { p.ways[Down].carry(ctx, cancel, target, dialler) })
	both.Wait()
}
