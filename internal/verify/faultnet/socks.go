package faultnet

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"time"
)

// Gateway is a SOCKS5 server (RFC 1928) that hands each connection to a Proxy. It puts conditions on links that nobody
// configured, whose addresses the dialler learnt as it ran.
type Gateway struct {
	listener net.Listener
	route    func(target string) *Proxy
}

// ListenGateway starts a gateway on a free loopback port, which lasts as long as the process.
// route returns nil for a target that must not be reached.
func ListenGateway(route func(target string) *Proxy) (*Gateway, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g := &Gateway{listener: listener, route: route}
	go acceptAll(listener, func(dialler net.Conn) { go g.admit(dialler) })
	return g, nil
}

// Addr is the gateway's host:port.
func (g *Gateway) Addr() string { return g.listener.Addr().String() }

func (g *Gateway) admit(dialler net.Conn) {
	const patience = 5 * time.Second
	_ = dialler.SetDeadline(time.Now().Add(patience))
	var proxy *Proxy
	if target := readRequest(dialler); target != "" {
		proxy = g.route(target)
	}
	if proxy == nil {
		_ = dialler.Close()
		return
	}
	_, _ = io.WriteString(dialler, socksSucceeded) // the proxy finds out if the dialler has gone
	_ = dialler.SetDeadline(time.Time{})
	proxy.adopt(dialler)
}

// The only messages that a gateway takes and gives.
const (
	socksOfferNoLogin  = "\x05\x01\x00"
	socksChooseNoLogin = "\x05\x00"
	socksConnectIPv4   = "\x05\x01\x00\x01" // followed by the address and the port
	socksSucceeded     = "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"
)

// readRequest returns the host:port that the dialler asks for, or "" if it says anything else.
func readRequest(dialler io.ReadWriter) string {
	expect := func(message string) bool {
		got := make([]byte, len(message))
		_, err := io.ReadFull(dialler, got)
		return err == nil && string(got) == message
	}
	if !expect(socksOfferNoLogin) {
		return ""
	}
	var target struct {
		IP   [4]byte
		Port uint16
	}
	_, err := io.WriteString(dialler, socksChooseNoLogin)
	if err != nil || !expect(socksConnectIPv4) || binary.Read(dialler, binary.BigEndian, &target) != nil {
		return ""
	}
	return netip.AddrPortFrom(netip.AddrFrom4(target.IP), target.Port).String()
}
