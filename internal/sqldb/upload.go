package sqldb

import (
	"errors"
	"io"
	"math"
	"os"
	"time"
)

var errUploadCut = errors.New("the connection ended before the file did")

// upload is a client's file, for LOAD DATA LOCAL.
type upload struct {
	io.ReadCloser
	client *client
	// stalled ends a client that stops sending.
	stalled *time.Timer
}

// openFile asks the client for a file, which only the limits on transactions bound.
func (c *client) openFile(name string) (io.ReadCloser, error) {
	c.unwatch()
	c.socket.limit.Store(math.MaxInt64)
	file, err := c.conn.LoadInfile(name)
	if err != nil {
		return nil, err
	}
	return upload{file, c, time.AfterFunc(c.server.options.Limits.MaxTransactionAge, c.conn.Close)}, nil
}

// Read tells the end of the file from the end of the connection. vitess gives io.EOF for both, which would commit half a file.
func (u upload) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	// A connection that has ended keeps saying so; one that has not misses this deadline.
	conn := u.client.conn.Conn
	_ = conn.SetReadDeadline(time.Unix(1, 0))
	_, probe := conn.Read(make([]byte, 1))
	_ = conn.SetReadDeadline(time.Time{})
	if !errors.Is(probe, os.ErrDeadlineExceeded) {
		return n, errUploadCut
	}
	return n, io.EOF
}

func (u upload) Close() error {
	err := u.ReadCloser.Close()
	u.stalled.Stop()
	u.client.socket.received.Store(0)
	u.client.socket.limit.Store(u.client.cutoff())
	return err
}
