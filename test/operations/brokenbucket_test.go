package operations_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

// breakages each spoil an answer that the bucket has given.
var breakages = map[string]func(http.ResponseWriter, *httptest.ResponseRecorder){
	"refused": func(w http.ResponseWriter, _ *httptest.ResponseRecorder) {
		w.Header().Del("Content-Length")
		w.WriteHeader(http.StatusForbidden)
	},
	"cut in half": func(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
		w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
		sendHalf(w, answer)
	},
	"cut unseen": func(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
		w.Header().Del("Content-Length")
		sendHalf(w, answer)
	},
}

func sendHalf(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Next(answer.Body.Len() / 2))
}

// withEachRequestBroken calls try for each request that it makes, and each way to break that. The gateway ignores ranges.
func (s objectStore) withEachRequestBroken(t *testing.T, try func(broken objectStore, what string)) {
	proxy := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	for name, spoil := range breakages {
		for victim, isReached := int64(1), true; isReached; victim++ {
			var count atomic.Int64
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				answer := httptest.NewRecorder()
				if r.Header.Get("Range") == "" {
					proxy.ServeHTTP(answer, r)
				} else { // the range is signed
					s.serveWhole(t, answer, r)
				}
				for key, values := range answer.Header() {
					w.Header()[key] = values
				}
				if count.Add(1) == victim {
					spoil(w, answer)
					return
				}
				w.WriteHeader(answer.Code)
				_, _ = answer.Body.WriteTo(w)
			}))
			try(s.with("AWS_ENDPOINT_URL="+front.URL), fmt.Sprintf("request %d %s", victim, name))
			front.Close()
			isReached = count.Load() >= victim
		}
	}
}

func (s objectStore) serveWhole(t *testing.T, w http.ResponseWriter, r *http.Request) {
	object, err := s.GetObject(t.Context(), "vault", r.URL.Path[len("/vault/"):], minio.GetObjectOptions{})
	if assert.NoError(t, err) {
		defer object.Close()
		r.Header.Del("Range")
		info, _ := object.Stat()
		http.ServeContent(w, r, "", info.LastModified, object)
	}
}

func (s objectStore) run(t *testing.T, args ...string) (code int, text string) {
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	cmd.Env = s.env
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}

func (s objectStore) noticesADrillWhateverBreaks(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/broken-drill"
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	spare := startDrill(t, c, primary, backUp(t, primary))
	awaitPlaces(t, "1", spare)
	s.seed(t, spare, place)
	require.NoError(t, spare.Stop())
	addPlaces(t, primary, 2, 2)

	s.withEachRequestBroken(t, func(broken objectStore, what string) {
		code, text := broken.run(t, "seed", "--node", primary.HTTP, place)
		require.NotZero(t, code, "%s: %s", what, text)
	})
	s.withEachRequestBroken(t, func(broken objectStore, what string) {
		dir := t.TempDir()
		code, text := broken.run(t, "restore", place, dir)
		require.True(t, code == 1 && !store.Exists(dir), "%s: %s", what, text)
	})
}

func (s objectStore) restoresWhateverBreaks(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/broken-restore"
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	s.seed(t, primary, place)
	addPlaces(t, primary, 2, 2)
	latest := s.seed(t, primary, place)

	s.withEachRequestBroken(t, func(broken objectStore, what string) {
		dir := t.TempDir()
		code, text := broken.run(t, "restore", place, dir)
		if code != 0 {
			require.NotContains(t, text, "damaged", what)
			text = broken.exits(t, 0, "restore", place, dir)
		}
		require.Contains(t, text, fmt.Sprintf("data at position %d.", latest.Position), what)
	})
}

func (s objectStore) resumesAMove(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	backup, dir := s.seed(t, primary, "s3://vault/moved"), t.TempDir()
	s.exits(t, 0, "restore", backup.Dir, dir)
	unfinished := filepath.Join(dir, store.UnfinishedRestore)
	require.NoError(t, os.Mkdir(unfinished, 0o750))
	require.NoError(t, os.Rename(filepath.Join(dir, "MANIFEST"), filepath.Join(unfinished, "MANIFEST")))
	s.exits(t, 0, "restore", backup.Dir, dir)

	_, stop := serveBackup(t, dir) // and so it cannot be written
	defer stop()
	exits(t, 0, "verify", "--config", primary.Config, "--data", dir)
}
