package packetnet

import (
	"cmp"
	"context"
	"io"
	"time"
)

// Flow sends so many bytes along the path over one plain TCP connection, and returns how long they took once that was
// open. It is the yardstick for a transfer, or, with more bytes than can pass before ctx ends, a rival for the link.
func (p Path) Flow(ctx context.Context, size int64) (time.Duration, error) {
	listener, err := p.From.Listen()
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	receiver, err := p.To.DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer receiver.Close()
	defer context.AfterFunc(ctx, func() { _ = receiver.Close() })()
	sender, err := listener.Accept()
	if err != nil {
		return 0, cmp.Or(ctx.Err(), err)
	}
	defer sender.Close()
	began := time.Now()
	go func() { _, _ = io.CopyN(sender, zeros{}, size) }() // the receiver finds out if this fails
	_, err = io.CopyN(io.Discard, receiver, size)
	return time.Since(began), cmp.Or(ctx.Err(), err)
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}
