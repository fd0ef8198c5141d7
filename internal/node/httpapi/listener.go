package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"
)

// recordHandshake is the first byte of a TLS connection, and of no HTTP request.
const recordHandshake = 0x16

// optionalTLS is a listener whose clients choose for themselves whether to use TLS.
type optionalTLS struct {
	net.Listener
	config *tls.Config
	sorted chan accepted
	closed context.Context
	close  context.CancelFunc
}

type accepted struct {
	conn net.Conn
	err  error
}

func offerTLS(inner net.Listener, config *tls.Config) net.Listener {
	l := &optionalTLS{Listener: inner, config: config, sorted: make(chan accepted)}
	l.closed, l.close = context.WithCancel(context.Background())
	go func() {
		for l.closed.Err() == nil {
			if conn, err := inner.Accept(); err != nil {
				l.deliver(accepted{err: err})
			} else {
				go l.sort(conn)
			}
		}
	}()
	return l
}

func (l *optionalTLS) sort(raw net.Conn) {
	first := make([]byte, 1)
	_ = raw.SetReadDeadline(time.Now().Add(patience))
	_, err := io.ReadFull(raw, first)
	_ = raw.SetReadDeadline(time.Time{})
	var conn net.Conn = &peeked{Conn: raw, unread: first}
	if first[0] == recordHandshake {
		conn = tls.Server(conn, l.config)
	}
	if err != nil || !l.deliver(accepted{conn: conn}) {
		_ = raw.Close()
	}
}

func (l *optionalTLS) deliver(a accepted) bool {
	select {
	case l.sorted <- a:
		return true
	case <-l.closed.Done():
		return false
	}
}

func (l *optionalTLS) Accept() (net.Conn, error) {
	select {
	case a := <-l.sorted:
		return a.conn, a.err
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *optionalTLS) Close() error {
	l.close()
	return l.Listener.Close()
}

type peeked struct {
	net.Conn
	unread []byte
}

func (p *peeked) Read(b []byte) (int, error) {
	if len(p.unread) == 0 {
		return p.Conn.Read(b)
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
