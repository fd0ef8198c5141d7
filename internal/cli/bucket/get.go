package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

// maxBreaks bounds the requests in a row whose answers break off before their first byte.
const maxBreaks = 3

// get calls read with the content of an object.
func (p place) get(ctx context.Context, name string, read func(io.Reader) error) error {
	content := &resuming{ctx: ctx, place: p, name: name}
	defer content.hangUp()
	if err := read(content); err != nil {
		return fmt.Errorf("read %s: %w", p.url(name), err)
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
	body   io.ReadCloser
	cancel context.CancelFunc
}

func (r *resuming) Read(p []byte) (int, error) {
	for breaks := 1; ; breaks++ {
		n, err := r.readInTime(p)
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

func (r *resuming) readInTime(p []byte) (n int, err error) {
	request := r.ctx
	if r.body == nil {
		request, r.cancel = context.WithCancel(r.ctx)
	}
	silence := time.AfterFunc(r.place.patience, r.cancel)
	if r.body == nil {
		err = r.ask(request)
	}
	if err == nil {
		n, err = r.body.Read(p)
	}
	if !silence.Stop() && errors.Is(err, context.Canceled) {
		err = fmt.Errorf("the server sent nothing for %v", r.place.patience)
	}
	return n, err
}

func (r *resuming) ask(ctx context.Context) (err error) {
	var rest minio.GetObjectOptions
	if r.offset > 0 {
		if err := rest.SetRange(r.offset, 0); err != nil {
			return err
		}
	}
	r.body, _, _, err = minio.Core{Client: r.place.client}.GetObject(ctx, r.place.bucket, r.place.key(r.name), rest)
	return err
}

func (r *resuming) hangUp() {
	if r.cancel != nil {
		r.cancel()
	}
	if r.body != nil {
		_ = r.body.Close()
		r.body = nil
	}
}
