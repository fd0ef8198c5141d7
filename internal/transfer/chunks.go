package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A request for chunks is a pin(8, zero for none) and up to batchSize addresses. The answer is frames of packed chunks,
// each with its length in front, in the order asked. A chunk that the server lacks has length zero.
const (
	batchSize = 512
	// chunkPatience is short because the live path waits on a fetch, and another upstream may be there to take over.
	chunkPatience = 5 * time.Second
	// idlePatience is how long a server waits for the next request while the client digests, or crawls elsewhere.
	idlePatience = 10 * time.Minute
)

func (s *server) serveChunks(ctx context.Context, conn *peer.Conn) error {
	conn.Patience, conn.Limit = idlePatience, 8+batchSize*chunk.AddrSize
	var frame []byte
	for {
		_, request, err := conn.Receive()
		if err != nil {
			return err
		}
		if len(request)%chunk.AddrSize != 8 {
			return fmt.Errorf("request for chunks: %w", codec.ErrMalformed)
		}
		view, release := s.pins.borrow(pin(binary.LittleEndian.Uint64(request)), s.store)
		frame, err = s.sendChunks(ctx, conn, view, request[8:], frame[:0])
		release()
		if err != nil {
			return err
		}
	}
}

func (s *server) sendChunks(ctx context.Context, conn *peer.Conn, view *store.View, addrs, frame []byte) ([]byte, error) {
	var packed chunk.Packed
	for ; len(addrs) > 0; addrs = addrs[chunk.AddrSize:] {
		var err error
		if packed, err = s.peek(ctx, conn, view, chunk.Addr(addrs), packed); err != nil {
			return nil, err
		}
		if frame = codec.AppendBytes(frame, packed); len(frame) >= frameSize || len(addrs) == chunk.AddrSize {
			if err := conn.Send(kindData, frame); err != nil {
				return nil, err
			}
			frame = frame[:0]
		}
	}
	return frame, nil
}

// peek returns nil for an absent chunk. It uses buf if the chunk fits.
func (s *server) peek(ctx context.Context, conn *peer.Conn, view *store.View, addr chunk.Addr, buf []byte) (chunk.Packed, error) {
	packed, err := view.PeekInto(addr, buf)
	if errors.Is(err, store.ErrCorrupt) {
		// The repair may ask the caller, whose own repair would then ask this node again, and so on without end.
		if conn.Peer.Role != status.Replica {
			if _, again := s.repairing.LoadOrStore(addr, nil); again {
				return nil, fmt.Errorf("read a chunk for %s: %w; a repair is under way", conn.Peer.Name, err)
			}
			defer s.repairing.Delete(addr)
		}
		ctx, cancel := context.WithTimeout(ctx, chunkPatience/2)
		defer cancel()
		packed, err = view.GetPacked(ctx, addr)
	}
	if chunk.IsMissing(err) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read a chunk for %s: %w", conn.Peer.Name, err)
	}
	return packed, nil
}

// chunkConn is the client's end of the chunks service.
type chunkConn struct {
	*peer.Conn
	pin   pin
	frame []byte
}

func dialChunks(ctx context.Context, credentials *peer.Credentials, address string, pin pin) (*chunkConn, error) {
	conn, err := credentials.Dial(ctx, address, chunksService)
	if err != nil {
		return nil, err
	}
	conn.Patience, conn.Limit = chunkPatience, frameSize+2*chunk.MaxSize
	return &chunkConn{Conn: conn, pin: pin}, nil
}

// fetch calls take for each of addrs in turn. packed is not verified, and is valid only during the call.
func (c *chunkConn) fetch(addrs []chunk.Addr, take func(addr chunk.Addr, packed chunk.Packed) error) error {
	request := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+len(addrs)*chunk.AddrSize), uint64(c.pin))
	for _, addr := range addrs {
		request = append(request, addr[:]...)
	}
	err := c.Send(kindRequest, request)
	for err == nil && len(addrs) > 0 {
		if _, c.frame, err = c.ReceiveInto(c.frame); err != nil {
			return err
		}
		r := codec.NewReader(c.frame)
		for ; r.More() && len(addrs) > 0; addrs = addrs[1:] {
			packed := r.Bytes()
			if len(packed) == 0 {
				return fmt.Errorf("at %s: %w", c.Peer.Name, chunk.Missing(addrs[0]))
			}
			if err := take(addrs[0], packed); err != nil {
				return err
			}
		}
		err = r.Close()
	}
	return err
}

// Fetch asks the nodes at addresses in turn for one chunk, which it does not verify. It serves as store.Options.Repair.
func Fetch(ctx context.Context, credentials *peer.Credentials, addresses []string, addr chunk.Addr) (chunk.Packed, error) {
	var failures []error
	for _, address := range addresses {
		packed, err := fetchOne(ctx, credentials, address, addr)
		if err == nil {
			return packed, nil
		}
		if !chunk.IsMissing(err) {
			failures = append(failures, err)
		}
	}
	if len(addresses) > 0 && len(failures) == 0 {
		failures = append(failures, store.ErrNoCopy)
	}
	return nil, errors.Join(append(failures, chunk.Missing(addr))...)
}

func fetchOne(ctx context.Context, credentials *peer.Credentials, address string, addr chunk.Addr) (found chunk.Packed, err error) {
	ctx, cancel := context.WithTimeout(ctx, chunkPatience)
	defer cancel()
	conn, err := dialChunks(ctx, credentials, address, 0)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	err = conn.fetch([]chunk.Addr{addr}, func(_ chunk.Addr, packed chunk.Packed) error {
		found = packed // the connection's buffer is not used again
		return nil
	})
	return found, err
}
