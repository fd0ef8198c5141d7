package faultnet

import (
	"context"
	"net"
)

// Network is where proxies listen and dial: Loopback, or a Memory.
type Network interface {
	// Listen takes a free address.
	Listen() (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Loopback is the machine's own TCP.
type Loopback struct{}

// Listen implements Network.
func (Loopback) Listen() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }

// Dial implements Network.
func (Loopback) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
