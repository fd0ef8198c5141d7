package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// maxBreaks bounds the requests in a row whose answers break off before their first byte.
const maxBreaks = 3

// get calls read with the content of an object.
func (p place) get(ctx context.Context, name string, read func(io.Reader) error) error {
	return p.getFrom(ctx, name, 0, read)
}

// getFrom is get for what follows an offset.
func (p place) getFrom(ctx context.Context, name string, offset int64, read func(io.Reader) error) error {
	content := &resuming{ctx: ctx, place: p, name: name, offset: offset}
	defer content.hangUp()
	if err := read(content); err != nil {
		return fmt.Errorf("read %s: %w", p.url(name), p.link.explain(err))
	}
	return nil
}

// resuming reads an object, and asks for the rest whenever an answer stalls or breaks off.
type resuming struct {
	ctx    context.Context
	place  place
	name   string
	offset int64
	// body is nil between requests.
	body io.ReadCloser
}

func (r *resuming) Read(p []byte) (int, error) {
	for breaks := 1; ; breaks++ {
		n, err := r.readOnce(p)
		r.offset += int64(n)
		if err == nil || err == io.EOF { //nolint:errorlint // one that is wrapped is a connection's, and not the object's
			return n, err
		}
		r.hangUp()
		if n > 0 {
			return n, nil
		}
		if _, isRefused := errors.AsType[minio.ErrorResponse](err); isRefused || r.ctx.Err() != nil || breaks == maxBreaks {
			return 0, err
		}
	}
}

func (r *resuming) readOnce(p []byte) (int, error) {
	if r.body == nil {
		if err := r.askForRest(); err != nil {
			r.hangUp()
			return 0, err
		}
	}
	return r.body.Read(p)
}

// askForRest leaves body at offset. HTTP lets a server ignore a range, and the library does not tell.
func (r *resuming) askForRest() (err error) {
	var rest minio.GetObjectOptions
	if r.offset > 0 {
		if err := rest.SetRange(r.offset, 0); err != nil {
			return err
		}
	}
	var header http.Header
	r.body, _, header, err = minio.Core{Client: r.place.client}.GetObject(r.ctx, r.place.bucket, r.place.key(r.name), rest)
	if err != nil {
		return err
	}
	var start int64
	if sent := header.Get("Content-Range"); sent != "" {
		if _, err := fmt.Sscanf(sent, "bytes %d-", &start); err != nil || start > r.offset {
			return fmt.Errorf("the server sent %q for the bytes from %d on", sent, r.offset)
		}
	}
	_, err = io.CopyN(io.Discard, r.body, r.offset-start)
	return err
}

func (r *resuming) hangUp() {
	if r.body != nil {
		_ = r.body.Close()
		r.body = nil
	}
}
