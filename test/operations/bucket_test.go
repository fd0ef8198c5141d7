package operations_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/bucket"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

// objectStore is a real S3 server on loopback, with a bucket named vault.
type objectStore struct {
	*minio.Client
	// env is all that a command is given.
	env []string
}

func startObjectStore(t *testing.T) objectStore {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs weed, the server of SeaweedFS")
	}
	const id, secret = "operator", "a long secret"
	dir := t.TempDir()
	args := []string{
		"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=1MiB", "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var ports config.Address
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		var err error
		ports, err = localcluster.FreePorts()
		require.NoError(t, err)
		args = append(args, fmt.Sprintf("-%s.port=%d", service, ports.HTTPPort),
			fmt.Sprintf("-%s.port.grpc=%d", service, ports.PeerPort))
	}
	s := objectStore{env: []string{
		"HOME=" + dir, "AWS_ENDPOINT_URL=http://" + ports.HTTP(), "AWS_ACCESS_KEY_ID=" + id, "AWS_SECRET_ACCESS_KEY=" + secret,
	}}
	server := exec.CommandContext(t.Context(), "weed", append([]string{"-logtostderr"}, args...)...)
	server.Dir, server.Env, server.SysProcAttr = dir, s.env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // that signal comes when the thread ends
	t.Cleanup(runtime.UnlockOSThread)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var err error
	s.Client, err = minio.New(ports.HTTP(), &minio.Options{Creds: credentials.NewStaticV4(id, secret, "")})
	require.NoError(t, err)
	eventually(t, func(c *assert.CollectT) {
		_ = s.MakeBucket(t.Context(), "vault", minio.MakeBucketOptions{}) // an earlier try may have made it
		assert.NoError(c, s.write(t, "ready", "yes"))
	})
	return s
}

func (s objectStore) write(t *testing.T, key, content string) error {
	_, err := s.PutObject(t.Context(), "vault", key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	return err
}

func (s objectStore) with(env ...string) objectStore {
	s.env = slices.Concat(s.env, env)
	return s
}

func (s objectStore) exits(t *testing.T, code int, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	cmd.Env = s.env
	out, _ := cmd.CombinedOutput()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%v\n%s", args, out)
	return string(out)
}

func (s objectStore) seed(t *testing.T, n *localcluster.Node, args ...string) (done bucket.Uploaded) {
	t.Helper()
	out := s.exits(t, 0, append([]string{"seed", "--json", "--node", n.HTTP}, args...)...)
	require.NoError(t, json.Unmarshal([]byte(out), &done), out)
	return done
}

// failingAfter is the store behind a proxy that lets only so many writes through.
func (s objectStore) failingAfter(t *testing.T, writes int64) objectStore {
	var count atomic.Int64
	return s.writingIf(t, func() bool { return count.Add(1) <= writes })
}

// writingIf is the store behind a proxy that asks before each write.
func (s objectStore) writingIf(t *testing.T, allows func() bool) objectStore {
	proxy := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && !allows() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return s.with("AWS_ENDPOINT_URL=" + front.URL)
}

func TestBackupsInObjectStorage(t *testing.T) {
	t.Parallel()
	s := startObjectStore(t)
	t.Run("a cluster restored to a past moment shows what its replicas did", s.restoresAPastMoment)
	t.Run("a second backup sends what is new, and a node starts from it", s.sendsOnlyWhatIsNew)
	t.Run("no unfinished or damaged backup is restored", s.restoresOnlyWhatIsWhole)
	t.Run("an interrupted restore is no store, and the next goes on from it", s.resumesARestore)
	t.Run("a seed that is overtaken takes no restore back", s.restoresTheHighest)
	t.Run("the backup of a drill hides no later one of the living cluster", s.noticesADrill)
	t.Run("a copy that is damaged or partial does not stand for its path", s.passesOverFlawedCopies)
	t.Run("a primary whose directory is gone can be saved", s.savesADisplacedPrimary)
	t.Run("a seed notices that an object has rotted in the bucket", s.noticesRot)
	t.Run("no broken request of a seed or a restore hides a drill", s.noticesADrillWhateverBreaks)
	t.Run("no broken request of a restore condemns a backup", s.restoresWhateverBreaks)
	t.Run("a restore that was killed while it moved its files goes on", s.resumesAMove)
}

func (s objectStore) restoresAPastMoment(t *testing.T) {
	a := upWithArchive(t, 3, "1h")
	friday, saturday := a.fridayAndSaturday()
	then := s.seed(t, a.archive, "--at", friday.time(), "s3://vault/past")
	assert.Equal(t, saturday.position, s.seed(t, a.archive, "s3://vault/past").Position)
	s.seed(t, a.archive, "--at", friday.time(), "s3://vault/past") // which the bare path must not come to mean
	for _, n := range a.Nodes() {
		require.NoError(t, n.Wipe())
	}

	s.exits(t, 0, "restore", then.Dir, a.first.Data)
	exits(t, 0, "promote", "--config", a.first.Config, "--yes", "--all-named")
	a.requireRebuiltAs(friday, saturday)

	// The archive's whole backup has its past too.
	whole := t.TempDir()
	s.exits(t, 0, "restore", "s3://vault/past/", whole)
	db, stop := serveBackup(t, whole)
	defer stop()
	assert.Equal(t, saturday.shown, shownBy(t, db))
	assert.Equal(t, "1,2,3", valueOf(t, db, friday.asOf()))
}

func (s objectStore) sendsOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Nodes(status.Relay)[0]
	addPlaces(t, primary, 1, 2)
	execAll(t, connect(t, primary.DSN("atlas")), "CREATE TABLE tiles (id INT PRIMARY KEY, data LONGBLOB)")
	tile := make([]byte, 20<<20) // so that a file is sent in parts
	_, _ = rand.Read(tile)
	_, err := connect(t, primary.DSN("atlas")).Exec("INSERT INTO tiles VALUES (1, ?)", tile)
	require.NoError(t, err)
	first := s.seed(t, primary, "s3://vault/nightly")
	assert.Equal(t, first.Bytes, first.SentBytes)
	addPlaces(t, primary, 3, 3)
	second := s.seed(t, primary, "s3://vault/nightly")
	assert.Less(t, second.SentBytes, second.Bytes/10)
	eventually(t, func(c *assert.CollectT) {
		left, _ := os.ReadDir(filepath.Join(primary.Data, "exports"))
		assert.Empty(c, left)
	})

	require.NoError(t, relay.Wipe())
	keys := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(keys, []byte("[default]\n"+strings.ToLower(strings.Join(s.env[2:], "\n"))), 0o600))
	keyless := s.with("AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")
	assert.Contains(t, keyless.exits(t, 1, "restore", "s3://vault/nightly", relay.Data), "no keys")
	keyless.with("AWS_SHARED_CREDENTIALS_FILE="+keys).exits(t, 0, "restore", "s3://vault/nightly", relay.Data)
	assert.Contains(t, s.exits(t, 1, "restore", "s3://vault/nightly", relay.Data), "not empty")
	addPlaces(t, primary, 4, 4)
	start(t, c, relay)
	awaitPlaces(t, "1,2,3,4", relay)
	exits(t, 0, "verify", "--node", relay.HTTP)
	assert.Less(t, statusOf(t, relay).BytesReceived, uint64(len(tile)/10))
}

func (s objectStore) restoresOnlyWhatIsWhole(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/shaky"
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 2)
	refused := func(url, reason string) {
		t.Helper()
		dir := t.TempDir()
		assert.Contains(t, s.exits(t, 1, "restore", url, dir), reason)
		if reason == "is damaged" {
			require.NoError(t, os.Rename(filepath.Join(dir, "damaged"), filepath.Join(t.TempDir(), "kept")))
		}
		assert.NoError(t, store.RequireEmpty(dir))
	}
	s.with("AWS_SECRET_ACCESS_KEY=wrong").exits(t, 1, "seed", "--node", primary.HTTP, place)
	assert.Contains(t, s.failingAfter(t, 2).exits(t, 1, "seed", "--node", primary.HTTP, place), "no backup was made")
	refused(place, "no finished backup")
	resumed := s.seed(t, primary, place)
	assert.Less(t, resumed.SentBytes, resumed.Bytes)

	addPlaces(t, primary, 3, 3)
	s.failingAfter(t, 1).exits(t, 1, "seed", "--node", primary.HTTP, place)
	assert.Contains(t, s.exits(t, 0, "restore", place, t.TempDir()), fmt.Sprintf("position %d.", resumed.Position))

	other := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, other, 1, 1)
	assert.Contains(t, s.exits(t, 1, "seed", "--node", other.HTTP, place), "choose another path")

	for object := range s.ListObjectsIter(t.Context(), "vault", minio.ListObjectsOptions{Prefix: "shaky/files/"}) {
		require.NoError(t, s.write(t, object.Key, strings.Repeat("x", int(object.Size))))
	}
	refused(place, "is damaged")
	// A backup that needs none of the damaged objects must not make them pass for sound ones.
	s.seed(t, primary, "--at", fmt.Sprint(resumed.Position), place)
	s.exits(t, 0, "restore", s.seed(t, primary, place).Dir, t.TempDir())
	require.NoError(t, s.write(t, "odd/latest", `{"format": 1, "files": [{"name": "../MANIFEST", "size": 3}]}`))
	refused("s3://vault/odd", "it lists a file")
	refused("s3://vault/a/../shaky", "must have the form")
}

// servingUpTo is the store behind a proxy that refuses all once it has served so many bytes of files. served counts those.
func (s objectStore) servingUpTo(t *testing.T, limit int64) (_ objectStore, served *atomic.Int64) {
	served = new(atomic.Int64)
	var oneAtATime sync.Mutex
	proxy := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	proxy.ModifyResponse = func(r *http.Response) error {
		if !strings.Contains(r.Request.URL.Path, "/files/") {
			return nil
		}
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		content, err := io.ReadAll(io.LimitReader(r.Body, limit-served.Load()))
		if served.Add(int64(len(content))); len(content) == 0 {
			r.StatusCode = http.StatusForbidden
			r.Header.Del("Content-Length")
		}
		err = errors.Join(err, r.Body.Close())
		r.Body = io.NopCloser(bytes.NewReader(content))
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	return s.with("AWS_ENDPOINT_URL=" + front.URL), served
}

func (s objectStore) resumesARestore(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 2)
	older := s.seed(t, primary, "s3://vault/resumed")
	db, tile := connect(t, primary.DSN("atlas")), make([]byte, 4<<20)
	_, _ = rand.Read(tile)
	execAll(t, db, "CREATE TABLE tiles (id INT PRIMARY KEY, data LONGBLOB)")
	_, err := db.Exec("INSERT INTO tiles VALUES (1, ?)", tile)
	require.NoError(t, err)
	backup := s.seed(t, primary, "s3://vault/resumed")

	// interrupted returns a directory with three quarters of the backup, and the largest file there.
	interrupted := func() (dir, largest string, arrived int64) {
		dir = t.TempDir()
		failing, _ := s.servingUpTo(t, backup.Bytes*3/4)
		assert.Contains(t, failing.exits(t, 1, "restore", backup.Dir, dir), "goes on from there")
		assert.False(t, store.Exists(dir))
		left, err := filepath.Glob(filepath.Join(dir, "*", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, left)
		assert.NoFileExists(t, filepath.Join(filepath.Dir(left[0]), "MANIFEST"))
		exits(t, 1, "verify", "--config", primary.Config, "--data", dir)
		_, err = store.Open(store.Options{Dir: dir}) // as a node does
		require.ErrorContains(t, err, "a restore into it has not finished")
		var most int64
		for _, path := range left {
			info, err := os.Stat(path)
			require.NoError(t, err)
			if arrived += info.Size(); info.Size() >= most {
				largest, most = path, info.Size()
			}
		}
		return dir, largest, arrived
	}
	requireWhole := func(dir string) {
		t.Helper()
		assert.NoDirExists(t, filepath.Join(dir, "restore.unfinished"))
		exits(t, 0, "verify", "--config", primary.Config, "--data", dir)
	}

	dir, _, arrived := interrupted()
	counting, served := s.servingUpTo(t, 2*backup.Bytes)
	counting.exits(t, 0, "restore", backup.Dir, dir)
	assert.Equal(t, backup.Bytes-arrived, served.Load())
	requireWhole(dir)

	for _, size := range []int64{100, 2 * backup.Bytes} { // what was kept has rotted, or is another backup's
		dir, largest, _ := interrupted()
		require.NoError(t, os.WriteFile(largest, make([]byte, size), 0o600))
		s.exits(t, 0, "restore", backup.Dir, dir)
		requireWhole(dir)
	}

	dir, _, _ = interrupted()
	assert.Contains(t, s.exits(t, 0, "restore", older.Dir, dir), fmt.Sprintf("position %d.", older.Position))
	requireWhole(dir)
}

func (s objectStore) requireRestores(t *testing.T, url string, position reflog.Position) {
	t.Helper()
	require.Contains(t, s.exits(t, 0, "restore", url, t.TempDir()), fmt.Sprintf("data at position %d.", position))
}

func (s objectStore) restoresTheHighest(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/overlap"
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	begun, begin := context.WithCancel(t.Context())
	overtaken, overtake := context.WithCancel(t.Context())
	defer overtake()
	slow := exec.CommandContext(t.Context(), localtest.Binary(t), "seed", "--node", primary.HTTP, place)
	slow.Env = s.writingIf(t, func() bool {
		begin()
		<-overtaken.Done()
		return true
	}).env
	require.NoError(t, slow.Start())
	eventually(t, func(c *assert.CollectT) { assert.Error(c, begun.Err()) })
	addPlaces(t, primary, 2, 2)
	later := s.seed(t, primary, place)
	overtake()
	require.NoError(t, slow.Wait())
	s.requireRestores(t, place, later.Position)

	require.NoError(t, s.write(t, "overlap/latest", "no list"))
	s.requireRestores(t, place, later.Position)
	addPlaces(t, primary, 3, 3)
	s.requireRestores(t, place, s.seed(t, primary, place).Position)
}

func (s objectStore) passesOverFlawedCopies(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/flawed"
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = config.Overrides{"keep": `["atlas/main"]`}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	sound, backup := s.seed(t, primary, place), backUp(t, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica)
	require.NoError(t, replica.Stop())
	restore(t, primary, backup)
	start(t, c, primary)
	require.NoError(t, replica.Start())
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, status.Stopped, statusOf(c, replica).State) })

	var partial bucket.Uploaded
	require.NoError(t, json.Unmarshal([]byte(s.exits(t, 2, "seed", "--json", "--node", replica.HTTP, place)), &partial))
	s.requireRestores(t, place, sound.Position)
	assert.Contains(t, s.exits(t, 2, "restore", partial.Dir, t.TempDir()), "no backup")

	require.NoError(t, replica.Stop())
	exits(t, 0, "forget", "--node", primary.HTTP, replica.Name)
	mark := markOf("place")
	execAll(t, connect(t, primary.DSN("atlas")), "INSERT INTO places VALUES (3, '"+mark+"')")
	backUp(t, primary) // so that the chunk is in a pack
	rot(t, primary.Data, mark)
	assert.Contains(t, s.exits(t, 1, "seed", "--node", primary.HTTP, place), "is damaged")
	s.requireRestores(t, place, sound.Position)
}

func (s objectStore) savesADisplacedPrimary(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	confirmed := statusOf(t, primary).Position
	require.NoError(t, os.Rename(primary.Data, primary.Data+".away"))
	awaitFinding(t, primary, status.Disk, displaced)
	s.seed(t, primary, "s3://vault/rescue")
	s.requireRestores(t, "s3://vault/rescue", confirmed)
}

func (s objectStore) noticesRot(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/rot"
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	s.seed(t, primary, place)

	// From now on each file has one wrong bit under its old tag, until it is written again.
	var rewritten sync.Map
	proxy := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	proxy.ModifyResponse = func(r *http.Response) error {
		object := r.Request.URL.Path
		if r.Request.Method == http.MethodPut {
			rewritten.Store(object, true)
		}
		content, err := io.ReadAll(r.Body)
		if _, isNew := rewritten.Load(object); !isNew && strings.Contains(object, "/files/") && len(content) > 0 {
			content[0] ^= 1
		}
		err = errors.Join(err, r.Body.Close())
		r.Body = io.NopCloser(bytes.NewReader(content))
		return err
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	rotting := s.with("AWS_ENDPOINT_URL=" + front.URL)
	again := rotting.seed(t, primary, place)
	require.GreaterOrEqual(t, again.SentBytes, again.Bytes, "the rotten files are sent again, and each try's own manifest")
	require.Less(t, again.SentBytes, 2*again.Bytes)
	rotting.requireRestores(t, place, again.Position)
}

func (s objectStore) noticesADrill(t *testing.T) {
	t.Parallel()
	const place = "s3://vault/drilled"
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	first, backup := s.seed(t, primary, place), backUp(t, primary)

	spare := startDrill(t, c, primary, backup)
	awaitPlaces(t, "1", spare)
	drilled := s.seed(t, spare, place)
	s.seed(t, spare, "--at", fmt.Sprint(first.Position), place)
	s.requireRestores(t, place, drilled.Position) // so far it may be a real restore

	addPlaces(t, primary, 2, 2)
	var living bucket.Uploaded
	require.NoError(t, json.Unmarshal([]byte(s.exits(t, 2, "seed", "--json", "--node", primary.HTTP, place)), &living))
	refusal := s.exits(t, 1, "restore", place, t.TempDir())
	assert.Contains(t, refusal, living.Dir)
	assert.Contains(t, refusal, drilled.Dir)
	s.requireRestores(t, living.Dir, living.Position)

	restore(t, primary, backup)
	start(t, c, primary)
	s.requireRestores(t, place, s.seed(t, primary, place).Position)
}
