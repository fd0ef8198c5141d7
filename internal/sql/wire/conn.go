// Package wire is the server's side of MySQL's client/server protocol: packets, the login, and values in their text and
// binary forms. It knows nothing of sessions or SQL.
//
// It stands in for vitess's server, which decodes parameters and drives cursors where no handler can correct it.
package wire

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	// maxFrame is the most that one header can announce. A packet ends with the first frame that is shorter.
	maxFrame    = 1<<24 - 1
	readBuffer  = 4 << 10
	writeBuffer = 16 << 10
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

// Has reports whether both sides have a capability.
func (c *Conn) Has(capability uint32) bool { return c.Capabilities&capability != 0 }

// ReadCommand waits for the client's next request. The bytes are valid until the next read.
// With ErrTooLarge come the first of them, which say what the command was.
func (c *Conn) ReadCommand(limit int) ([]byte, error) {
	c.sequence = 0
	return c.readPacket(limit)
}

// readPacket takes memory only as the bytes arrive, and none for a packet that fits the read buffer.
func (c *Conn) readPacket(limit int) ([]byte, error) {
	var packet bytes.Buffer
	for total := 0; ; {
		size, err := c.readHeader()
		if err != nil {
			return nil, err
		}
		total += size
		switch {
		case total > 2*limit+readBuffer:
			return nil, errFlood
		case total > limit:
			kept := min(size, max(0, commandHead-packet.Len()))
			if _, err = io.CopyN(&packet, c.in, int64(kept)); err == nil {
				_, err = c.in.Discard(size - kept)
			}
		case total <= readBuffer:
			small, err := c.in.Peek(size)
			_, _ = c.in.Discard(len(small))
			return small, err
		default:
			_, err = io.CopyN(&packet, c.in, int64(size))
		}
		switch {
		case err != nil:
			return nil, err
		case size < maxFrame && total > limit:
			return packet.Bytes(), ErrTooLarge
		case size < maxFrame:
			return packet.Bytes(), nil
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
