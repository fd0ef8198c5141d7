package wire

import (
	"errors"
	"io"
	"sync"

	"github.com/dolthub/vitess/go/mysql"
)

const erLocalFilesDisabled = 3948

var errUploadCut = errors.New("the connection ended before the file did")

// RequestFile asks the client for a file, for LOAD DATA LOCAL. Nothing else may use the connection until it is closed.
func (c *Conn) RequestFile(name string) (io.ReadCloser, error) {
	if !c.Has(mysql.CapabilityClientLocalFiles) {
		return nil, mysql.NewSQLError(erLocalFilesDisabled, "42000",
			"the client does not allow LOAD DATA LOCAL; turn it on there")
	}
	c.send(c.compose().byte(mysql.LocalInfilePacket).text(name))
	return &upload{conn: c}, c.Flush()
}

// upload is the content of the client's packets, up to an empty one. It may be closed while another goroutine reads.
type upload struct {
	mu   sync.Mutex
	conn *Conn
	// frameLeft is what is unread of the current frame. If that frame is full, the next one goes on with its packet.
	frameLeft int
	full      bool
	// end is io.EOF only if the client said that the file is complete.
	end error
}

func (u *upload) Read(p []byte) (n int, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for u.end == nil && u.frameLeft == 0 {
		u.frameLeft, err = u.conn.readHeader()
		if err != nil {
			u.cut()
		} else if u.frameLeft == 0 && !u.full {
			u.end = io.EOF
		}
		u.full = u.frameLeft == maxFrame
	}
	if u.end != nil {
		return 0, u.end
	}
	n, err = u.conn.in.Read(p[:min(len(p), u.frameLeft)])
	u.frameLeft -= n
	if err != nil {
		u.cut()
	}
	return n, u.end
}

// cut also ends the connection, on which the rest of the file could otherwise pass for commands.
func (u *upload) cut() { u.end, u.conn.failure = errUploadCut, errUploadCut }

// Close skips the rest of the file, since the client hears nothing until it has sent all.
func (u *upload) Close() error {
	_, err := io.Copy(io.Discard, u)
	return err
}
