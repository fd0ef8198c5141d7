// Package wire is the server's side of MySQL's client/server protocol: packets, the login, and values in their text and
// binary forms. It knows nothing of sessions or SQL.
//
// It stands in for vitess's server, which decodes parameters and drives cursors where no handler can correct it.
package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/memory"
)

const (
	// maxFrame is the most that one header can announce. A packet ends with the first frame that is shorter.
	maxFrame    = 1<<24 - 1
	readBuffer  = 4 << 10
	writeBuffer = 16 << 10
	// firstRoom is the most that a client gets for only announcing a packet. A statement of some hundred rows fits.
	firstRoom = 64 << 10
	// commandHead holds a command's code, and the number of its statement.
	commandHead = 5
)

var (
	// ErrTooLarge stands for a packet that was over the limit and has been skipped. The connection is still usable.
	ErrTooLarge = errors.New("the client sent more than the packet limit")
	// ErrMalformed is the answer to a packet that breaks the protocol.
	ErrMalformed = mysql.NewSQLError(1835, mysql.SSUnknownSQLState, "a packet does not follow the protocol")

	errFlood      = errors.New("the client sent more than twice the packet limit")
	errOutOfOrder = errors.New("the client sent packets out of order")
)

// writers are shared, so that an idle connection holds none.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBuffer) }}

// Conn is one client's connection. What is written waits until Flush or the next read, and so does any error in
// writing.
type Conn struct {
	// Status has the flags that go out with each OK and each end of rows.
	Status uint16
	// Capabilities are those that both sides have.
	Capabilities uint32
	// Process tells the client from others on its host. It is empty if the client does not name its process.
	Process string
	// DumpTool is the one that the client says it is.
	DumpTool DumpTool

	socket   net.Conn
	in       *bufio.Reader
	out      *bufio.Writer
	sequence uint8
	// packetLeft and frameLeft are the bytes that the packet being written, and its current frame, still need.
	packetLeft, frameLeft int
	// lastFrame is set while the frame being written is short of maxFrame.
	lastFrame bool
	failure   error
	payload   payload
}

// NewConn returns a connection on which nothing has been said yet.
func NewConn(socket net.Conn) *Conn {
	return &Conn{socket: socket, in: bufio.NewReaderSize(socket, readBuffer), Status: mysql.ServerStatusAutocommit}
}

// Encryption names the version of TLS and its cipher as MySQL does. Both are empty without TLS.
func (c *Conn) Encryption() (version, cipher string) {
	secure, ok := c.socket.(*tls.Conn)
	if !ok {
		return "", ""
	}
	state := secure.ConnectionState()
	return strings.Replace(tls.VersionName(state.Version), " ", "v", 1), tls.CipherSuiteName(state.CipherSuite)
}

// Has reports whether both sides have a capability.
func (c *Conn) Has(capability uint32) bool { return c.Capabilities&capability != 0 }

// ReadCommand waits for the client's next request. The bytes are valid until the next read. With ErrTooLarge or
// memory.ErrShort come the first of them, which say what the command was, and the connection is still usable.
func (c *Conn) ReadCommand(ctx context.Context, limit int, client *memory.Client) ([]byte, error) {
	c.sequence = 0
	size, err := c.readHeader()
	if err != nil {
		return nil, err
	}
	if size < memory.Large {
		return c.readFrames(size, limit, nil)
	}
	most := size
	if size == maxFrame {
		most = limit // since a client that holds memory must not wait for more
	}
	defer memory.Arriving.Release(client)
	refusal := memory.Arriving.Await(ctx, client, int64(min(most, limit)))
	if refusal == nil {
		return c.readFrames(size, limit, client)
	}
	head, err := c.skipFrames(nil, size, 0, limit)
	return head, cmp.Or(err, refusal)
}

// readPacket is for a packet whose limit is below memory.Large.
func (c *Conn) readPacket(limit int) ([]byte, error) {
	size, err := c.readHeader()
	if err != nil {
		return nil, err
	}
	return c.readFrames(size, limit, nil)
}

// readFrames reads a packet whose first header announced size. Past firstRoom it takes memory only as the bytes arrive,
// and none for a packet that fits the read buffer. client is nil if the packet holds none of memory.Arriving.
func (c *Conn) readFrames(size, limit int, client *memory.Client) (packet []byte, err error) {
	if size <= min(readBuffer, limit) {
		small, err := c.in.Peek(size)
		_, _ = c.in.Discard(len(small))
		return small, err
	}
	client = cmp.Or(client, new(memory.Client))
	for {
		if len(packet)+size > limit {
			memory.Arriving.Release(client)
			head, err := c.skipFrames(bytes.Clone(packet[:min(len(packet), commandHead)]), size, len(packet), limit)
			return head, cmp.Or(err, ErrTooLarge)
		}
		for left := size; left > 0; {
			more := min(left, max(len(packet), firstRoom))
			packet = slices.Grow(packet, more)[:len(packet)+more]
			if _, err := client.Fill(packet[len(packet)-more:], c.in); err != nil {
				return nil, err
			}
			left -= more
		}
		if size < maxFrame {
			return packet, nil
		}
		client.BeginStep()
		size, err = c.readHeader()
		if client.EndStep(); err != nil {
			return nil, err
		}
	}
}

// skipFrames drops the rest of a packet of which so many bytes were read, but completes its head.
func (c *Conn) skipFrames(head []byte, size, read, limit int) (_ []byte, err error) {
	for {
		if read += size; read > 2*limit+readBuffer {
			return nil, errFlood
		}
		first, _ := c.in.Peek(min(size, commandHead-len(head)))
		head = append(head, first...)
		if _, err := c.in.Discard(size); err != nil || size < maxFrame {
			return head, err
		}
		if size, err = c.readHeader(); err != nil {
			return nil, err
		}
	}
}

func (c *Conn) readHeader() (size int, err error) {
	if err := c.Flush(); err != nil {
		return 0, err
	}
	header, err := c.in.Peek(4)
	if err != nil {
		return 0, err
	}
	if header[3] != c.sequence {
		return 0, errOutOfOrder
	}
	c.sequence++
	_, _ = c.in.Discard(len(header))
	return int(header[0]) | int(header[1])<<8 | int(header[2])<<16, nil
}

// AwaitInput returns nil once the client has sent something, and an error if it hangs up or the read deadline passes.
// It may run beside writes, but not beside another read.
func (c *Conn) AwaitInput() error {
	_, err := c.in.Peek(1)
	return err
}

// beginPacket announces a packet of a size, whose bytes must follow through packetBody.
func (c *Conn) beginPacket(size int) {
	if c.out == nil {
		c.out = writers.Get().(*bufio.Writer)
		c.out.Reset(c.socket)
	}
	c.packetLeft = size
	c.beginFrame()
}

func (c *Conn) beginFrame() {
	size := min(c.packetLeft, maxFrame)
	c.frameLeft, c.lastFrame = size, size < maxFrame
	c.write(append(c.out.AvailableBuffer(), byte(size), byte(size>>8), byte(size>>16), c.sequence))
	c.sequence++
}

func (c *Conn) write(p []byte) {
	if c.failure == nil {
		_, c.failure = c.out.Write(p)
	}
}

// packetBody takes the bytes that beginPacket announced, and cuts them into frames.
type packetBody struct{ *Conn }

func (b packetBody) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), b.frameLeft)
		if n == 0 {
			return len(p) - len(rest), io.ErrShortWrite
		}
		b.write(rest[:n])
		rest, b.frameLeft, b.packetLeft = rest[n:], b.frameLeft-n, b.packetLeft-n
		if b.frameLeft == 0 && !b.lastFrame {
			b.beginFrame()
		}
	}
	return len(p), b.failure
}

// compose starts the next packet, which send then writes.
func (c *Conn) compose() *payload { return c.payload.reset() }

func (c *Conn) send(p *payload) {
	c.beginPacket(p.size())
	p.writeTo(packetBody{c})
	p.reset()
}

// Flush sends what has been written, and returns the first error that any write met.
func (c *Conn) Flush() error {
	if c.out != nil {
		if c.failure == nil {
			c.failure = c.out.Flush()
		}
		c.out.Reset(nil)
		writers.Put(c.out)
		c.out = nil
	}
	return c.failure
}

// Close sends what is left, if the client takes it within patience, and hangs up.
func (c *Conn) Close(patience time.Duration) error {
	_ = c.socket.SetWriteDeadline(time.Now().Add(patience))
	return errors.Join(c.Flush(), c.socket.Close())
}
