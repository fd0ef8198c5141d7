package peer

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// Method is a service of one request and one reply, on a connection of its own. It is for rare calls.
type Method[Request, Reply any] Service

const (
	kindValue Kind = iota + 1
	// kindWorking comes every workingInterval until the reply, if the method has a ReplyWithin. So the caller of a server
	// that has vanished waits no longer than for any other method.
	kindWorking
)

const workingInterval = defaultPatience / 6

// Call asks the node at address.
func (m Method[Request, Reply]) Call(
	ctx context.Context, c *Credentials, address string, request Request,
) (reply Reply, err error) {
	conn, err := c.Dial(ctx, address, Service(m))
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	if err := SendValue(conn, kindValue, request); err != nil {
		return reply, err
	}
	for began := time.Now(); time.Since(began) < m.ReplyWithin+conn.Patience; {
		switch kind, body, err := conn.Receive(); {
		case err != nil:
			return reply, err
		case kind == kindValue:
			return Decode[Reply](body)
		case kind != kindWorking:
			return reply, conn.Unexpected(kind)
		}
	}
	return reply, fmt.Errorf("%s is still working on %s: %w", conn.Peer.Name, m.Name, os.ErrDeadlineExceeded)
}

// Handle answers the method on s.
func (m Method[Request, Reply]) Handle(
	s *Server, answer func(ctx context.Context, caller Identity, request Request) (Reply, error),
) {
	s.Handle(Service(m), func(ctx context.Context, conn *Conn) error {
		request, err := ReceiveValue[Request](conn, kindValue)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, max(defaultPatience, m.ReplyWithin))
		defer cancel()
		if m.ReplyWithin > 0 {
			go func() {
				defer cancel() // the caller has gone
				sayWorking(ctx, conn)
			}()
		}
		reply, err := answer(ctx, conn.Peer, request)
		if err != nil {
			return err
		}
		return SendValue(conn, kindValue, reply)
	})
}

func sayWorking(ctx context.Context, conn *Conn) {
	for parallel.Sleep(ctx, workingInterval) {
		if conn.Send(kindWorking) != nil {
			return
		}
	}
}
