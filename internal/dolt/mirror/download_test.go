package mirror

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// slowLink answers after a round trip, and then gives a KiB of zeros in each interval.
type slowLink struct{ roundTrip, interval time.Duration }

func (l slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if !parallel.Sleep(request.Context(), l.roundTrip) {
		return nil, request.Context().Err()
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Range": {"bytes 0-0/1000000000"}},
		Body: io.NopCloser(slowBody{request.Context(), l.interval}),
	}, nil
}

type slowBody struct {
	ctx      context.Context
	interval time.Duration
}

func (b slowBody) Read(p []byte) (int, error) {
	if !parallel.Sleep(b.ctx, b.interval) {
		return 0, context.Cause(b.ctx)
	}
	return min(len(p), 1<<10), nil
}

// over runs a test with a client on the link, in virtual time.
func (l slowLink) over(t *testing.T, test func(*testing.T, *client)) {
	synctest.Test(t, func(t *testing.T) {
		c, err := dial(url.URL{Scheme: "http", Host: "source", Path: "/atlas"}, new(contact))
		require.NoError(t, err)
		defer c.Close()
		c.http.Transport = l
		test(t, c)
	})
}

func TestADownloadTakesAsLongAsItsLinkNeeds(t *testing.T) {
	slowLink{interval: time.Second}.over(t, func(t *testing.T, c *client) {
		_, _, err := (&journalFile{client: c, url: c.origin}).ReadRange(t.Context(), 0, maxDownload)
		require.NoError(t, err, "a Dolt server's journal")
		c.isNode = true
		_, err = c.get(t.Context(), c.origin, 0, maxDownload)
		require.NoError(t, err, "a node's file")
	})
}

func TestADownloadThatStandsStillFails(t *testing.T) {
	slowLink{interval: time.Hour}.over(t, func(t *testing.T, c *client) {
		_, err := c.get(t.Context(), c.origin, 0, 1)
		require.ErrorIs(t, err, errStalled)
	})
}

func TestALateLinkIsNotTakenForANarrowOne(t *testing.T) {
	slowLink{roundTrip: 2 * time.Second}.over(t, func(t *testing.T, c *client) {
		_, err := c.get(t.Context(), c.origin, 0, maxDownload)
		require.NoError(t, err)
		require.Greater(t, c.pieces.size, firstWindow)
	})
}

func TestTheWaitForASourcesFeedCountsAsSilence(t *testing.T) {
	slowLink{roundTrip: time.Hour}.over(t, func(t *testing.T, c *client) {
		go func() { _, _ = c.readFeed(t.Context(), nil) }()
		synctest.Wait()
		require.Equal(t, time.Second, c.contact.tick(time.Second))
	})
}

// breakingLink serves a file, and breaks each answer off after some bytes.
type breakingLink struct {
	file  []byte
	after int
}

func (l breakingLink) RoundTrip(request *http.Request) (*http.Response, error) {
	var first, last int
	_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	sent := bytes.NewReader(l.file[first:min(first+l.after, last+1)])
	return &http.Response{StatusCode: http.StatusPartialContent, Body: io.NopCloser(sent)}, err
}

func TestADownloadGoesOnFromWhereItBrokeOff(t *testing.T) {
	file := make([]byte, maxDownload)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	slowLink{}.over(t, func(t *testing.T, c *client) {
		c.http.Transport, c.isNode = breakingLink{file, 10_000}, true
		got, err := c.get(t.Context(), c.origin, 7, maxDownload)
		require.NoError(t, err)
		require.True(t, bytes.Equal(file[7:], got))
	})
}

// replacedFile is all ones in its first piece, and all twos in any later one.
type replacedFile struct{}

func (replacedFile) RoundTrip(request *http.Request) (*http.Response, error) {
	fill := []byte{2}
	if strings.HasPrefix(request.Header.Get("Range"), "bytes=0-") {
		fill = []byte{1}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(bytes.Repeat(fill, maxPiece)))}, nil
}

func TestADownloadEndsAtAPieceOfAnotherVersion(t *testing.T) {
	slowLink{}.over(t, func(t *testing.T, c *client) {
		c.http.Transport = replacedFile{}
		data, _, err := c.readRange(t.Context(), c.origin, 0, 2*maxPiece)
		require.ErrorIs(t, err, errFileChanged)
		require.Equal(t, bytes.Repeat([]byte{1}, maxPiece), data)
	})
}
