package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Dolt server holds a SQL session while it sends an answer, has no deadline for that, and makes dolt_gc wait for
// every session. So each answer must fit the sockets, even if this node is frozen and reads none of it.
const (
	maxPiece = 64 << 10
	// overlap is how many bytes two neighbouring pieces share. They show that both are of one version of a journal.
	overlap = 64
	// concurrentPieces is the largest window.
	concurrentPieces = 64
)

var errFileChanged = errors.New("a file of the source was replaced during its download")

// readRange downloads the bytes from start up to end. The header is that of the last piece. With an error
// it may return the first of the bytes.
func (c *client) readRange(ctx context.Context, address string, start, end uint64) ([]byte, http.Header, error) {
	if end-start <= maxPiece || c.isNode {
		return c.readPiece(ctx, address, start, end)
	}
	const step = maxPiece - overlap
	pieces := make([][]byte, (end-start-overlap+step-1)/step)
	var last http.Header
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentPieces)
	for i := range pieces {
		reads.Go(func() error {
			from := start + uint64(i)*step
			var err error
			pieces[i], err = withRetries(ctx, func() ([]byte, error) {
				if err := c.pieces.enter(ctx); err != nil {
					return nil, err
				}
				began := time.Now()
				piece, header, err := c.readPiece(ctx, address, from, min(from+maxPiece, end))
				c.pieces.leave(time.Since(began), err != nil)
				if i == len(pieces)-1 {
					last = header
				}
				return piece, err
			})
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	data := append(make([]byte, 0, end-start), pieces[0]...)
	for _, piece := range pieces[1:] {
		if !bytes.HasSuffix(data, piece[:overlap]) {
			return data, last, errFileChanged
		}
		data = append(data, piece[overlap:]...)
	}
	return data, last, nil
}

func (c *client) readPiece(ctx context.Context, address string, start, end uint64) ([]byte, http.Header, error) {
	request, err := rangeRequest(ctx, address, start, end)
	if err != nil {
		return nil, nil, err
	}
	data, arrived := make([]byte, end-start), 0
	header, err := c.receive(request, func(body io.Reader) (err error) {
		arrived, err = io.ReadFull(body, data)
		return err
	})
	return data[:arrived], header, err
}
