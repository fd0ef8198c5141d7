package sim

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	maxLatency = 40 * time.Millisecond
	// With regions, the latency within one is nearLatency, and between two it is maxLatency.
	nearLatency = 200 * time.Microsecond
	packet      = 1500
	// resendAfter is how soon a sender finds that a cut has been mended.
	resendAfter = 500 * time.Millisecond
)

var errUnreachable = errors.New("unreachable")

// network lets any program dial any other by its name.
type network struct {
	listening map[string]*program
	wires     map[[2]string]*wire
	// regions has the region of each follower, and entrances the line into each region.
	regions   map[string]int
	entrances map[int]*line
}

func newNetwork() network {
	return network{
		listening: map[string]*program{}, wires: map[[2]string]*wire{},
		regions: map[string]int{}, entrances: map[int]*line{},
	}
}

// wire is the path from a node to one that it dials. It outlasts connections and programs.
type wire struct {
	from, to string
	latency  time.Duration
	// rate is in bytes a second each way, and all connections share it.
	rate     float64
	up, down way
	// grain is the longest that a frame may take without arriving in pieces.
	grain time.Duration
	// sockets are the callers' ends.
	sockets []*socket
	// lag delays every frame. garbled spoils chunks on their way down, as a source with bad memory would.
	lag     time.Duration
	garbled bool

	messages, records, bulkBytes int
	// dials counts the tries to open a follower's link. dialling has those that may not have ended.
	dials    int
	dialling []context.Context
}

// way is one direction of a wire.
type way struct {
	cut bool
	*line
}

// line carries one frame at a time. A way has its own, unless it leads into a region.
type line struct {
	busyUntil time.Duration
	bytes     int
	shared    bool
}

// schedule returns when the first and the last byte of a frame leave. On a shared line packets of all connections
// alternate, so a short frame waits only for the line's queue, and a long one is spread over its whole wait.
func (l *line) schedule(now time.Duration, size int, needs time.Duration) (first, last time.Duration) {
	const queue = 100 * time.Millisecond
	first = max(now, l.busyUntil)
	l.busyUntil, l.bytes = first+needs, l.bytes+size
	if !l.shared {
		return first, l.busyUntil
	}
	if first = min(first, now+queue); size <= packet {
		return first, first + needs
	}
	return first, l.busyUntil
}

// entrance returns the line that all ways into a region share.
func (n *network) entrance(region int) *line {
	if n.entrances[region] == nil {
		n.entrances[region] = &line{shared: true}
	}
	return n.entrances[region]
}

// wire draws from the plan for the links that are configured, since those are made first and in order.
func (w *world) wire(d dice, from, to string) *wire {
	key := [2]string{from, to}
	if l := w.network.wires[key]; l != nil {
		return l
	}
	l := &wire{from: from, to: to, grain: time.Second, up: way{line: &line{}}, down: way{line: &line{}}}
	l.rate, l.latency = float64(w.Rate)*math.Pow(100, d.Float64()), d.upTo(maxLatency)
	switch caller, server := w.network.regions[from], w.network.regions[to]; {
	case w.RegionRate == 0:
	case caller == server:
		l.latency = nearLatency
	default:
		l.rate, l.latency, l.grain = float64(w.RegionRate), maxLatency, 200*time.Millisecond
		l.up.line, l.down.line = w.network.entrance(server), w.network.entrance(caller)
	}
	w.network.wires[key] = l
	return l
}

func (l *wire) timeFor(frame []byte) time.Duration {
	return time.Duration(float64(len(frame)) / l.rate * float64(time.Second))
}

func (l *wire) cut() { l.up.cut, l.down.cut = true, true }

func (l *wire) mend() { l.up.cut, l.down.cut, l.garbled, l.lag = false, false, false, 0 }

// reset ends all connections, and loses what they have in flight.
func (l *wire) reset() {
	for _, s := range slices.Clone(l.sockets) {
		s.abort(false)
		s.other.abort(false)
	}
}

// connect is the program's peer.Credentials.Connect. It takes the two round trips of TCP and TLS.
func (p *program) connect(dialling context.Context, address, service string) (peer.Stream, error) {
	w, address := p.w, hostOf(address)
	return ask(dialling, w, func(answer func(peer.Stream, error)) {
		l := w.wire(w.dice, p.credentials.Name, address)
		if service == (peer.Service{Name: "follow"}).Offer() {
			l.dials++
			l.dialling = slices.DeleteFunc(append(l.dialling, dialling), func(c context.Context) bool { return c.Err() != nil })
		}
		var try func()
		try = func() {
			switch server := w.network.listening[address]; {
			case dialling.Err() != nil || p.dead():
			case l.up.cut || l.down.cut || p.hangs() || server != nil && server.hangs():
				w.after(resendAfter, try)
			case server == nil:
				answer(peer.Stream{}, errUnreachable)
			default:
				answer(peer.Stream{Conn: l.open(p, server, service), Peer: server.credentials.Identity,
					Service: service}, nil)
			}
		}
		w.after(4*l.latency, try)
	})
}

// open makes a connection, has the server take its end, and returns the caller's.
func (l *wire) open(caller, server *program, service string) *socket {
	near, far := newSocket(caller, l, &l.up, service), newSocket(server, l, &l.down, service)
	near.other, far.other = far, near
	switch {
	case near.serves("courier"):
		caller.w.see("courier used")
	case near.serves("copy"):
		caller.w.see("copy asked for")
	}
	l.sockets = append(l.sockets, near)
	server.tasks.Go(func() {
		server.server.ServeStream(server.life,
			peer.Stream{Conn: far, Peer: caller.credentials.Identity, Service: service})
	})
	return near
}
