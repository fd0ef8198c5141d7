package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// Ranges of one file are fetched together if they are at most maxGap apart, up to maxDownload bytes.
	maxGap      = 16 << 10
	maxDownload = 2 << 20
)

var errStalled = errors.New("the source has stopped sending")

// span is a stretch of a file that one request downloads, with the chunks that lie in it.
type span struct {
	start, end uint64
	ranges     []*remotesapi.Range
}

func coalesce(ranges []*remotesapi.Range) (spans []span) {
	slices.SortFunc(ranges, func(a, b *remotesapi.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, r := range ranges {
		end := r.Offset + uint64(r.Length)
		if last := len(spans) - 1; last < 0 || end < r.Offset || r.Offset > spans[last].end+maxGap ||
			end-spans[last].start > maxDownload {
			spans = append(spans, span{start: r.Offset})
		}
		s := &spans[len(spans)-1]
		s.end, s.ranges = max(s.end, end), append(s.ranges, r)
	}
	return spans
}

func (c *client) download(ctx context.Context, url string, s span, visit func(tablefile.Record) error) error {
	data, err := c.get(ctx, url, s.start, s.end)
	if err != nil {
		return err
	}
	for _, r := range s.ranges {
		if len(r.Addr) != chunk.AddrSize {
			return fmt.Errorf("%w: a chunk's address has %d bytes", serial.ErrMalformed, len(r.Addr))
		}
		decode := tablefile.DecodeRecord
		if r.DictionaryLength > 0 {
			dictionary, err := c.dictionary(ctx, url, r)
			if err != nil {
				return err
			}
			decode = dictionary.Decode
		}
		record, err := decode(chunk.Addr(r.Addr), data[r.Offset-s.start:][:r.Length])
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *client) dictionary(ctx context.Context, url string, r *remotesapi.Range) (*tablefile.Dictionary, error) {
	file, _, _ := strings.Cut(url, "?")
	return c.dictionaries.At(fmt.Sprint(file, " ", r.DictionaryOffset), func() ([]byte, error) {
		return c.get(ctx, url, r.DictionaryOffset, r.DictionaryOffset+uint64(r.DictionaryLength))
	})
}

// get downloads a range. Its errors quote neither the URL, which is a credential, nor the server's answer.
func (c *client) get(ctx context.Context, address string, start, end uint64) ([]byte, error) {
	if end <= start || end-start > tablefile.MaxRecordSize {
		return nil, fmt.Errorf("%w: a chunk is said to lie from byte %d to %d", serial.ErrMalformed, start, end)
	}
	var data []byte
	for start < end {
		more, err := withRetries(ctx, func() ([]byte, error) {
			more, _, err := c.readRange(ctx, address, start, end)
			if len(more) > 0 && !errors.Is(err, errFileChanged) { // if it broke off, the rest is asked for next
				err = nil
			}
			return more, err
		})
		if err != nil {
			return nil, err
		}
		data, start = append(data, more...), start+uint64(len(more))
	}
	return data, nil
}

func rangeRequest(ctx context.Context, address string, start, end uint64) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: a download has no valid URL", serial.ErrMalformed)
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	return request, nil
}

// httpStatus is the failure of a download that was answered.
type httpStatus int

func (s httpStatus) Error() string { return fmt.Sprintf("HTTP status %d", int(s)) }

func downloadFailed(request *http.Request, cause error) error {
	return fmt.Errorf("download from %s: %w", request.URL.Host, cause)
}

// isGatewayFailure reports whether a status is a proxy's word that it cannot reach the server.
func isGatewayFailure(code int) bool {
	return code == http.StatusBadGateway || code == http.StatusServiceUnavailable || code == http.StatusGatewayTimeout
}

// send returns a response only if it is a success.
func (c *client) send(request *http.Request) (*http.Response, error) {
	response, err := c.http.Do(request)
	if err != nil && request.Context().Err() == nil || err == nil && isGatewayFailure(response.StatusCode) {
		c.continuity.breaks.Add(1)
	}
	if err != nil {
		return nil, transient{downloadFailed(request, errors.Unwrap(err))}
	}
	code := response.StatusCode
	if code == http.StatusPartialContent || code == http.StatusOK {
		return response, nil
	}
	_ = response.Body.Close() // the status is the failure
	err = downloadFailed(request, httpStatus(code))
	if code >= http.StatusInternalServerError || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout {
		err = transient{err}
	}
	return nil, err
}

// receive gives the body of a successful answer to consume. Every HTTP request goes through it, so that the wait
// counts as the source's silence.
func (c *client) receive(request *http.Request, consume func(body io.Reader) error) (_ http.Header, err error) {
	defer c.contact.await()(&err)
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	stalled := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stalled.Stop()
	sent := time.Now()
	response, err := c.send(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	c.pieces.noteAnswer(time.Since(sent))
	if err := consume(heardReader{response.Body, func() { c.contact.heard(); stalled.Reset(stallTimeout) }}); err != nil {
		return nil, transient{downloadFailed(request, err)}
	}
	_, _ = response.Body.Read(make([]byte, 1)) // seeing the end frees the connection for the next request
	return response.Header, nil
}
