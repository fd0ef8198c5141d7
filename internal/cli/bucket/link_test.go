package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/backoff"
)

// brief keeps the stalls that a test plants short.
var brief = backoff.Range{Shortest: time.Second, Longest: time.Minute}

// serve makes a handler the bucket's server. Its requests' contexts end with the test.
func serve(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler(w, r.WithContext(t.Context()))
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_DEFAULT_REGION", "")
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

func run(t *testing.T, patience backoff.Range, work func(context.Context, place) error) error {
	_, err := within(t.Context(), "s3://vault/atlas", patience, func(ctx context.Context, p place) (struct{}, error) {
		return struct{}{}, work(ctx, p)
	})
	return err
}

// answerTo names the call that a request makes, and has its least answer.
func answerTo(r *http.Request) (call, answer string) {
	switch query := r.URL.Query(); {
	case query.Has("location"):
		return "region", "<LocationConstraint>here</LocationConstraint>"
	case query.Has("list-type"):
		return "list", "<ListBucketResult><Contents><Key>atlas/files/one</Key></Contents></ListBucketResult>"
	case query.Has("uploads"):
		return "begin", "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
	case query.Has("partNumber"):
		return "part", ""
	case r.Method == http.MethodPost:
		return "complete", "<CompleteMultipartUploadResult><Bucket>vault</Bucket></CompleteMultipartUploadResult>"
	}
	return r.Method, ""
}

// stallingCall is a server at which one call stalls so many times: with its request unread, or in mid-answer.
func stallingCall(t *testing.T, victim string, inAnswer bool, times int64) (asked *atomic.Int64) {
	asked = new(atomic.Int64)
	serve(t, func(w http.ResponseWriter, r *http.Request) {
		call, answer := answerTo(r)
		stalls := call == victim && asked.Add(1) <= times
		if stalls && !inAnswer {
			<-r.Context().Done()
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if stalls {
			w = stalling{w, r, len(answer) / 2}
		}
		_, _ = io.WriteString(w, answer)
	})
	return asked
}

func listing(ctx context.Context, p place) error {
	names, err := p.namesIn(ctx, filesDir)
	if err == nil && len(names) != 1 {
		err = fmt.Errorf("listed %q", names)
	}
	return err
}

func putting(size int64) func(context.Context, place) error {
	return func(ctx context.Context, p place) error {
		return p.put(ctx, "object", bytes.NewReader(make([]byte, size)), size)
	}
}

const inParts = 17 << 20

var stalls = []struct {
	call     string
	inAnswer bool
	work     func(context.Context, place) error
}{
	{"region", false, listing}, {"region", true, listing}, {"list", false, listing}, {"list", true, listing},
	{"PUT", false, putting(10)}, {"begin", false, putting(inParts)}, {"part", false, putting(inParts)},
	{"complete", false, putting(inParts)},
}

func TestACallThatStallsOnceIsMadeAgain(t *testing.T) {
	for _, s := range stalls {
		t.Run(fmt.Sprint(s.call, " in answer ", s.inAnswer), func(t *testing.T) {
			asked := stallingCall(t, s.call, s.inAnswer, 1)
			require.NoError(t, run(t, brief, s.work))
			require.Greater(t, asked.Load(), int64(1))
		})
	}
}

func TestACallThatKeepsStallingEndsTheCommand(t *testing.T) {
	for _, s := range stalls {
		t.Run(fmt.Sprint(s.call, " in answer ", s.inAnswer), func(t *testing.T) {
			asked := stallingCall(t, s.call, s.inAnswer, 100)
			err := run(t, backoff.Range{Shortest: 100 * time.Millisecond, Longest: time.Second}, func(ctx context.Context, p place) error {
				_ = s.work(ctx, p) // as a caller that forgives
				return s.work(ctx, p)
			})
			require.ErrorContains(t, err, "gave up after 3 tries")
			require.ErrorContains(t, err, "/vault/")
			require.ErrorContains(t, err, "stalled: the server")
			require.LessOrEqual(t, asked.Load(), int64(maxStalls))
		})
	}
}

func TestKeysThatNeverComeEndTheCommand(t *testing.T) {
	stallingCall(t, "", false, 0)
	never := filepath.Join(t.TempDir(), "never")
	require.NoError(t, syscall.Mkfifo(never, 0o600))
	writer, err := os.OpenFile(never, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close() // which ends the program
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("[default]\ncredential_process = cat "+never), 0o600))
	for name := range strings.FieldsSeq("ACCESS_KEY_ID SECRET_ACCESS_KEY ACCESS_KEY SECRET_KEY PROFILE") {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	require.ErrorContains(t, run(t, backoff.Range{Longest: 300 * time.Millisecond}, listing), "keys stalled")
}
