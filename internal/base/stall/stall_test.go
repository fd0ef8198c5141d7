package stall_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/stall"
)

const (
	patience = time.Minute
	step     = 32 << 10
	steps    = 8
	headers  = "HTTP/1.1 200 OK\r\nContent-Length: 8\r\n\r\n"
)

// exchange uploads to a server and reads its answer, with a pause before each read. It runs on a simulated clock.
func exchange(t *testing.T, pause time.Duration, serve func(body io.Reader, answer io.Writer)) (err error) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				serve(request.Body, far)
			}
		}()
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://server/object",
			bytes.NewReader(make([]byte, steps*step)))
		var response *http.Response
		if response, err = (stall.Watch{Patience: patience}).Do(request, transport.RoundTrip); err != nil {
			return
		}
		defer response.Body.Close()
		for err == nil {
			time.Sleep(pause)
			_, err = response.Body.Read(make([]byte, 1))
		}
	})
	return err
}

func TestAStallAtAnyStepEndsTheExchangeAndIsNamed(t *testing.T) {
	take := func(body io.Reader) { _, _ = io.Copy(io.Discard, body) }
	for said, serve := range map[string]func(io.Reader, io.Writer){
		"took no more of the request": func(body io.Reader, _ io.Writer) { _, _ = io.CopyN(io.Discard, body, step) },
		"sent nothing":                func(body io.Reader, _ io.Writer) { take(body) },
		"sent nothing more of its answer": func(body io.Reader, answer io.Writer) {
			take(body)
			_, _ = io.WriteString(answer, headers+"half")
		},
	} {
		require.EqualError(t, exchange(t, 0, serve), "PUT http://server/object stalled: the server "+said+" for 1m0s")
	}
}

func TestASlowServerAndASlowReaderMayTakeAnyTime(t *testing.T) {
	slowly := func(body io.Reader, answer io.Writer) {
		for range steps {
			time.Sleep(patience / 3)
			_, _ = io.CopyN(io.Discard, body, step)
		}
		_, _ = io.WriteString(answer, headers)
		for range 8 {
			time.Sleep(patience / 3)
			_, _ = io.WriteString(answer, "x")
		}
	}
	require.ErrorIs(t, exchange(t, 0, slowly), io.EOF)
	require.ErrorIs(t, exchange(t, 2*patience, slowly), io.EOF)
}
