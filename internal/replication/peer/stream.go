package peer

import (
	"crypto/tls"
	"net"
)

// Stream carries the bytes of one connection, once each end knows the other and the service.
type Stream struct {
	net.Conn
	Peer    Identity
	Service string
}

// streamOf takes a connection whose handshake is done.
func streamOf(secured *tls.Conn) Stream {
	state := secured.ConnectionState()
	return Stream{Conn: secured, Peer: identityOf(state.PeerCertificates[0]), Service: state.NegotiatedProtocol}
}

// socket is the connection beneath TLS.
func (s Stream) socket() net.Conn {
	if secured, ok := s.Conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return s.Conn
}
