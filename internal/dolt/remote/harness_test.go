package remote_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const (
	atlas   = "atlas"
	mainRef = "refs/heads/main"
)

type targets = map[string]chunk.Addr

// world is a node with one database, whose collection is played by hiding chunks from new views.
type world struct {
	*repotest.Node
	*remotetest.Remote
	t      *testing.T
	main   chunk.Addr
	hidden atomic.Pointer[map[chunk.Addr]bool]
	// cutOff puts the node past its limit for the cluster's users.
	cutOff atomic.Bool
	// storedAs, if set, is how the store has packed its chunks.
	storedAs atomic.Pointer[func([]byte) chunk.Packed]
	// afterRead, if set, runs once, when the next view has been opened.
	afterRead atomic.Pointer[func()]
}

func (w *world) UsersLimit() time.Duration { return time.Minute }

func (w *world) CheckUsers() error {
	if w.cutOff.Load() {
		return repo.ErrStale
	}
	return nil
}

// newWorld has main, and so many more branches at the same commit, of what Dolt wrote.
func newWorld(t *testing.T, branches int) *world {
	w := &world{Node: repotest.New(serial.Format{}), t: t}
	w.hidden.Store(&map[chunk.Addr]bool{})
	t.Cleanup(func() { require.Zero(t, w.Open(), "views or stages leaked") })
	w.Remote = remotetest.Start(t, w)
	sample := dolttest.Sample(t)
	refs, err := sample.Refs(t.Context())
	require.NoError(t, err)
	w.main = refs[mainRef]
	for i := range branches {
		refs[fmt.Sprintf("refs/heads/b%05d", i)] = w.main
	}
	require.NoError(t, w.Load(t.Context(), sample, atlas, refs))
	return w
}

func (w *world) refs() targets {
	refs, _ := remotetest.Refs(w.t, w, atlas)
	return refs
}

func (w *world) position() reflog.Position {
	_, position := remotetest.Refs(w.t, w, "")
	return position
}

func (w *world) point(ref string, target chunk.Addr) { remotetest.Point(w.t, w, atlas, ref, target) }

// commit makes a child of main on a branch.
func (w *world) commit(ref, content string) (head chunk.Addr) {
	remotetest.Set(w.t, w, atlas, func(stage chunk.ReadWriter) targets {
		head = dolttest.Commit(w.t, stage, content, w.main)
		return targets{ref: head}
	})
	return head
}

// deleteAndCollect deletes a branch, and hides what only it reached.
func (w *world) deleteAndCollect(ref string) {
	hidden := make(map[chunk.Addr]bool)
	for _, c := range dolttest.Reach(w.t, w, w.refs()[ref]) {
		hidden[c.Addr] = true
	}
	w.point(ref, chunk.Addr{})
	for _, c := range dolttest.Reach(w.t, w, slices.Collect(maps.Values(w.refs()))...) {
		delete(hidden, c.Addr)
	}
	w.hidden.Store(&hidden)
}

func (w *world) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := w.Node.Read(ctx, need)
	if err != nil {
		return nil, err
	}
	view = collectedView{view, *w.hidden.Load()}
	if pack := w.storedAs.Load(); pack != nil {
		view = packedView{view, *pack}
	}
	if run := w.afterRead.Swap(nil); run != nil {
		(*run)()
	}
	return view, nil
}

type packedView struct {
	repo.View
	pack func([]byte) chunk.Packed
}

func (v packedView) GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	data, err := v.Get(ctx, addr)
	return v.pack(data), err
}

type collectedView struct {
	repo.View
	hidden map[chunk.Addr]bool
}

func (v collectedView) Has(addr chunk.Addr) (bool, error) {
	present, err := v.View.Has(addr)
	return present && !v.hidden[addr], err
}

// client speaks the protocol a call at a time. As a chunk.ReadWriter it reads the remote, and gathers what it will
// upload.
type client struct {
	remotesapi.ChunkStoreServiceClient
	t    *testing.T
	ctx  context.Context
	path string
	root chunk.Addr
	// token is kept as Dolt keeps it.
	token string
	made  map[chunk.Addr][]byte
	pack  func([]byte) chunk.Packed
}

func (w *world) dial(user, password string, options ...grpc.DialOption) *client {
	conn, err := grpc.NewClient("passthrough:///"+w.Address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = conn.Close() })
	login := "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
	ctx := metadata.AppendToOutgoingContext(w.t.Context(), "authorization", login)
	return &client{ChunkStoreServiceClient: remotesapi.NewChunkStoreServiceClient(conn), t: w.t, ctx: ctx, path: atlas,
		made: map[chunk.Addr][]byte{}, pack: chunk.Pack}
}

// open returns a client that has read the root.
func (w *world) open(user string) *client {
	c := w.dial(user, remotetest.Password)
	require.NoError(w.t, c.rebase())
	return c
}

func (c *client) rebase() error {
	c.token = ""
	reply, err := c.Root(c.ctx, &remotesapi.RootRequest{Path: c.path})
	if err == nil {
		c.root = chunk.Addr(reply.Root)
	}
	return err
}

func (c *client) send(method, url string, body []byte) (int, []byte) {
	request, err := http.NewRequestWithContext(c.ctx, method, url, bytes.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, answer
}

func (c *client) locate(addr chunk.Addr) (url string, err error) {
	reply, err := c.askLocation(addr)
	if err != nil {
		return "", err
	}
	c.token = cmp.Or(reply.Token, c.token)
	return reply.Downloads[0].File.Url, nil
}

func (c *client) askLocation(addr chunk.Addr) (*remotesapi.LocateReply, error) {
	stream, err := c.StreamDownloadLocations(c.ctx)
	require.NoError(c.t, err)
	_, _ = stream.Send(&remotesapi.AddrsRequest{Path: c.path, Token: c.token, Addrs: [][]byte{addr[:]}}), stream.CloseSend()
	return stream.Recv()
}

func (c *client) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, made := c.made[addr]; made {
		return data, nil
	}
	url, err := c.locate(addr)
	if err != nil {
		return nil, err
	}
	_, raw := c.send(http.MethodGet, url, nil)
	record, err := tablefile.DecodeRecord(addr, raw)
	return record.Data, err
}

func (c *client) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, c, data)
}

func (c *client) PutChunk(_ context.Context, made chunk.Chunk) error {
	c.made[made.Addr] = made.Data
	return nil
}

func (c *client) has(addr chunk.Addr) bool {
	reply, err := c.HasChunks(c.ctx, &remotesapi.AddrsRequest{Path: c.path, Addrs: [][]byte{addr[:]}})
	require.NoError(c.t, err)
	return len(reply.Absent) == 0
}

// upload sends what was made, and forgets it.
func (c *client) upload() (files []*remotesapi.UploadedFile, err error) {
	defer clear(c.made)
	var file bytes.Buffer
	writer, addrs := tablefile.NewWriter(&file), slices.Collect(maps.Keys(c.made))
	slices.SortFunc(addrs, func(a, b chunk.Addr) int { return bytes.Compare(a[:], b[:]) }) // the ID depends on the order
	for _, addr := range addrs {
		require.NoError(c.t, writer.Add(addr, c.pack(c.made[addr])))
	}
	require.NoError(c.t, writer.Finish())
	id := tablefile.ID(addrs)
	offer := &remotesapi.FileOffer{Id: id[:], Size: uint64(file.Len())}
	reply, err := c.GetUploadLocations(c.ctx,
		&remotesapi.UploadRequest{Path: c.path, Token: c.token, Files: []*remotesapi.FileOffer{offer}})
	if err != nil {
		return nil, err
	}
	code, answer := c.send(http.MethodPut, reply.Uploads[0].Target.Url, file.Bytes())
	require.Equal(c.t, http.StatusOK, code, "%s", answer)
	return []*remotesapi.UploadedFile{{Id: id[:]}}, nil
}

func (c *client) add() error {
	files, err := c.upload()
	if err == nil {
		_, err = c.AddTableFiles(c.ctx, &remotesapi.AddRequest{Path: c.path, Files: files})
	}
	return err
}

func (c *client) refMap() tree.Tree {
	refs, err := commit.LoadRefs(c.ctx, tree.Source{Chunks: c}, c.root)
	require.NoError(c.t, err)
	return refs
}

// prepare uploads a root with changed refs, and returns the Commit, which may be sent any number of times.
// Like `dolt push`, it gives each branch a working set.
func (c *client) prepare(changes targets) (send func() (bool, error)) {
	all := maps.Clone(changes)
	for ref, target := range changes {
		if branch, isBranch := strings.CutPrefix(ref, "refs/heads/"); isBranch && !target.IsZero() {
			all["workingSets/heads/"+branch] = target
		}
	}
	return c.prepareBare(all)
}

// prepareBare is prepare for Dolt's push on write.
func (c *client) prepareBare(changes targets) (send func() (bool, error)) {
	refs, err := c.refMap().SetAddrs(c.ctx, c, changes)
	require.NoError(c.t, err)
	root, _ := c.Put(c.ctx, serial.EncodeStoreRoot(refs.Root.Bytes()))
	request := &remotesapi.CommitRequest{Path: c.path, OldRoot: bytes.Clone(c.root[:]), NewRoot: root[:]}
	request.Files, err = c.upload()
	require.NoError(c.t, err)
	return func() (bool, error) {
		outcome, err := c.Commit(c.ctx, request)
		return outcome.GetSuccess(), err
	}
}

func (c *client) expect(accepted bool, send func() (bool, error)) {
	c.t.Helper()
	success, err := send()
	require.NoError(c.t, err)
	require.Equal(c.t, accepted, success)
}

func branchesOf(t *testing.T, refs tree.Tree) targets {
	all := make(targets)
	for entry, err := range refs.All(t.Context()) {
		require.NoError(t, err)
		all[string(entry.Key)] = chunk.Addr(entry.Value)
	}
	return all
}
