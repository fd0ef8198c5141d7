package faultnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// memoryLatency makes simulated time pass while nodes talk, or a loop of requests would stop the clock.
	memoryLatency = 250 * time.Microsecond
	// memoryWindow is how many unread bytes hold a writer back.
	memoryWindow  = 256 << 10
	memoryBacklog = 4096
)

// Memory is a Network without sockets. It waits only on channels and timers, so it works inside testing/synctest. The
// zero Memory is ready, and it is safe for concurrent use.
type Memory struct {
	mu        sync.Mutex
	listeners map[string]*memoryListener
}

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }

type memoryListener struct {
	network *Memory
	address memoryAddress
	// Both channels are written under the network's lock, so no connection is left in the backlog.
	backlog chan net.Conn
	closed  chan struct{}
}

// Listen implements Network.
func (m *Memory) Listen() (net.Listener, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners == nil {
		m.listeners = map[string]*memoryListener{}
	}
	l := &memoryListener{
		network: m, address: memoryAddress(fmt.Sprint("memory:", len(m.listeners)+1)),
		backlog: make(chan net.Conn, memoryBacklog), closed: make(chan struct{}),
	}
	m.listeners[string(l.address)] = l
	return l, nil
}

// Dial implements Network.
func (m *Memory) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !parallel.Sleep(ctx, 2*memoryLatency) {
		return nil, ctx.Err()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.listeners[address]
	if l == nil || parallel.IsClosed(l.closed) || len(l.backlog) == cap(l.backlog) {
		return nil, &net.OpError{Op: "dial", Net: "memory", Addr: memoryAddress(address), Err: syscall.ECONNREFUSED}
	}
	up, down := &pipe{}, &pipe{}
	l.backlog <- &memoryConn{in: up, out: down, local: l.address, remote: "caller"}
	return &memoryConn{in: down, out: up, local: "caller", remote: l.address}, nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.backlog:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if parallel.IsClosed(l.closed) {
		return net.ErrClosed
	}
	close(l.closed)
	for {
		select {
		case conn := <-l.backlog:
			_ = conn.Close()
		default:
			return nil
		}
	}
}

// pipe is one direction of a connection.
type pipe struct {
	mu             sync.Mutex
	segments       []segment
	unread         int
	reader, writer pipeEnd
}

type pipeEnd struct {
	closed   bool
	deadline time.Time
	// changed is raised for whatever may end a wait at this end.
	changed parallel.Signal
}

// attempt calls try under the lock until it is done. If it is not, it may name a time for the next try.
func (p *pipe) attempt(end *pipeEnd, try func(now time.Time) (done bool, again time.Time)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		now := time.Now()
		switch {
		case end.closed:
			return net.ErrClosed
		case !end.deadline.IsZero() && !now.Before(end.deadline):
			return os.ErrDeadlineExceeded
		}
		done, again := try(now)
		if done {
			return nil
		}
		if again.IsZero() || !end.deadline.IsZero() && end.deadline.Before(again) {
			again = end.deadline
		}
		changed := end.changed.Next()
		p.mu.Unlock()
		awaitUntil(changed, again)
		p.mu.Lock()
	}
}

// awaitUntil has no limit if the time is zero.
func awaitUntil(changed <-chan struct{}, limit time.Time) {
	var due <-chan time.Time
	if !limit.IsZero() {
		due = time.After(time.Until(limit))
	}
	select {
	case <-changed:
	case <-due:
	}
}

// change edits the pipe, and wakes one end.
func (p *pipe) change(end *pipeEnd, edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	end.changed.Raise()
}

// send is called under the lock.
func (p *pipe) send(data []byte) {
	p.segments, p.unread = append(p.segments, segment{data: data, sent: time.Now()}), p.unread+len(data)
	p.reader.changed.Raise()
}

type memoryConn struct {
	in, out       *pipe
	local, remote memoryAddress
}

func (c *memoryConn) Read(b []byte) (n int, err error) {
	p := c.in
	failure := p.attempt(&p.reader, func(now time.Time) (bool, time.Time) {
		for n < len(b) && len(p.segments) > 0 {
			next := &p.segments[0]
			if arrival := next.sent.Add(memoryLatency); arrival.After(now) {
				return n > 0, arrival
			}
			if next.data == nil {
				if n == 0 {
					err = io.EOF
				}
				return true, time.Time{}
			}
			copied := copy(b[n:], next.data)
			n, p.unread = n+copied, p.unread-copied
			if next.data = next.data[copied:]; len(next.data) == 0 {
				p.segments[0], p.segments = segment{}, p.segments[1:]
			}
			p.writer.changed.Raise()
		}
		return n > 0 || len(b) == 0, time.Time{}
	})
	if failure != nil {
		return 0, failure
	}
	return n, err
}

func (c *memoryConn) Write(b []byte) (n int, err error) {
	p := c.out
	failure := p.attempt(&p.writer, func(time.Time) (bool, time.Time) {
		if p.reader.closed {
			err = syscall.EPIPE
			return true, time.Time{}
		}
		if size := min(len(b)-n, memoryWindow-p.unread); size > 0 {
			p.send(bytes.Clone(b[n : n+size]))
			n += size
		}
		return n == len(b), time.Time{}
	})
	if failure != nil {
		return n, failure
	}
	return n, err
}

// Close lets the other end read what was written.
func (c *memoryConn) Close() error {
	c.out.change(&c.out.writer, func() {
		if !c.out.writer.closed {
			c.out.writer.closed = true
			c.out.send(nil)
		}
	})
	c.in.change(&c.in.reader, func() { c.in.reader.closed, c.in.segments = true, nil })
	c.in.writer.changed.Raise()
	return nil
}

func (c *memoryConn) LocalAddr() net.Addr  { return c.local }
func (c *memoryConn) RemoteAddr() net.Addr { return c.remote }

func (c *memoryConn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *memoryConn) SetReadDeadline(deadline time.Time) error {
	c.in.change(&c.in.reader, func() { c.in.reader.deadline = deadline })
	return nil
}

func (c *memoryConn) SetWriteDeadline(deadline time.Time) error {
	c.out.change(&c.out.writer, func() { c.out.writer.deadline = deadline })
	return nil
}
