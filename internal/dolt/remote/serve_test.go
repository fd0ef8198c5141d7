package remote_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAnUnusedServerTouchesNothing(t *testing.T) {
	dir := t.TempDir() + "/dolt"
	require.NoError(t, remote.NewServer(remote.Options{Dir: dir}).Close())
	_, err := os.Stat(dir)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRootsFollowTheLogAndNeverRepeat(t *testing.T) {
	w, random := newWorld(t, 400), rand.New(rand.NewPCG(3, 4))
	c, seen := w.open("reader"), make(map[chunk.Addr]bool)
	for round := range 40 {
		start := w.position()
		for range 1 + random.IntN(4) {
			if ref := fmt.Sprintf("refs/heads/b%05d", random.IntN(5)*100); w.refs()[ref].IsZero() {
				w.point(ref, w.main)
			} else {
				w.point(ref, chunk.Addr{})
			}
		}
		switch round % 10 {
		case 3:
			w.Resync(start, start)
		case 6:
			w.Resync(w.position(), w.position())
		}
		require.NoError(t, c.rebase())
		require.Equal(t, w.refs(), branchesOf(t, c.refMap()))
		require.False(t, seen[c.root])
		seen[c.root] = true
	}
}

func TestACloneGetsTheRootThatItReadWhateverIsCollected(t *testing.T) {
	w := newWorld(t, 300)
	w.commit(topic, "soon collected")
	c, refs := w.open("reader"), w.refs()
	w.deleteAndCollect(topic)
	w.open("reader")

	listing, err := c.ListTableFiles(c.ctx, &remotesapi.ListRequest{Path: atlas})
	require.NoError(t, err)
	cloned, count := dolttest.NewMemory(), 0
	for _, listed := range listing.Files {
		_, data := c.send(http.MethodGet, listed.Url, nil)
		file, err := tablefile.Open(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		require.EqualValues(t, listed.ChunkCount, file.Count())
		for item, err := range file.Items(0, file.Count()) {
			require.NoError(t, err)
			record, err := item.Load()
			require.NoError(t, err)
			_, _ = cloned.Put(c.ctx, record.Data)
			count++
		}
	}
	require.Len(t, dolttest.Reach(t, cloned, chunk.Addr(listing.Root)), count)
	refMap, err := commit.LoadRefs(c.ctx, tree.Source{Chunks: cloned}, chunk.Addr(listing.Root))
	require.NoError(t, err)
	require.Equal(t, refs, branchesOf(t, refMap))

	require.NoError(t, w.Server().TidyAfter(time.Hour))
	require.Zero(t, w.Open())
	code, _ := c.send(http.MethodGet, listing.Files[0].Url, nil)
	require.Equal(t, http.StatusConflict, code)
}

func TestAnIdleWriterKeepsItsRootAndOthersAreFreed(t *testing.T) {
	w := newWorld(t, 2000)
	head := w.commit(topic, "soon collected")
	writer, refs := w.open("writer"), w.refs()
	w.commit("refs/heads/b01000", "seen only by the reader")
	reader := w.open("reader")
	w.deleteAndCollect(topic)
	w.Restart(t)
	fresh := w.open("writer")
	require.NoError(t, w.Server().TidyAfter(1000*time.Hour))

	_, err := reader.Get(reader.ctx, reader.root)
	requireRefusal(t, err, codes.FailedPrecondition, "restart the Dolt server")
	require.Equal(t, refs, branchesOf(t, writer.refMap()))
	_, err = commit.Load(writer.ctx, writer, head)
	require.NoError(t, err)
	require.True(t, writer.has(head), "or Dolt would refuse to edit its own root")
	require.False(t, fresh.has(head), "or Dolt would not send it again")
	writer.expect(true, writer.prepare(targets{topic + "2": w.main}))
	require.NotContains(t, w.refs(), topic)
}

func TestDataURLsAreSignedAndExpire(t *testing.T) {
	w := newWorld(t, 0)
	c := w.open("writer")
	url, err := c.locate(w.main)
	require.NoError(t, err)
	unsigned, _, _ := strings.Cut(url, "?")
	for _, changed := range []string{unsigned, strings.Replace(url, "expires=", "expires=9", 1),
		strings.Replace(url, "?", "AA?", 1)} {
		code, _ := c.send(http.MethodGet, changed, nil)
		require.Equal(t, http.StatusForbidden, code)
	}
	request := httptest.NewRequest(http.MethodGet, url, nil)
	require.True(t, w.Server().Allows(request, time.Now()))
	require.False(t, w.Server().Allows(request, time.Now().Add(2*time.Hour)))

	offer := &remotesapi.FileOffer{Id: w.main[:], Size: 10}
	reply, err := c.GetUploadLocations(c.ctx,
		&remotesapi.UploadRequest{Path: atlas, Files: []*remotesapi.FileOffer{offer}})
	require.NoError(t, err)
	for size, complaint := range map[int]string{9: "announced", 10: "neither a table file", 11: "announced"} {
		code, answer := c.send(http.MethodPut, reply.Uploads[0].Target.Url, make([]byte, size))
		require.Equal(t, http.StatusConflict, code)
		require.Contains(t, string(answer), complaint)
	}
	_, err = c.GetRepoMetadata(c.ctx,
		&remotesapi.MetadataRequest{Path: atlas, Format: &remotesapi.StorageFormat{Name: "__NEXT__"}})
	requireRefusal(t, err, codes.FailedPrecondition, "__NEXT__")
}

func TestAFetchDoesNotOutlastANodesKnowledgeOfTheUsers(t *testing.T) {
	w := newWorld(t, 0)
	member, own := w.open("member"), w.open("reader")
	url, err := member.locate(w.main)
	require.NoError(t, err)

	w.cutOff.Store(true)
	code, _ := member.send(http.MethodGet, url, nil)
	require.Equal(t, http.StatusServiceUnavailable, code)
	_, err = member.locate(w.main)
	require.ErrorContains(t, err, repo.ErrStale.Error())
	_, err = own.Get(t.Context(), w.main)
	require.NoError(t, err, "the node knows its own accounts")

	w.cutOff.Store(false)
	code, _ = member.send(http.MethodGet, url, nil)
	require.Equal(t, http.StatusOK, code)
}

func TestADoltClientIsOneOfItsUsersConnections(t *testing.T) {
	w := newWorld(t, 0)
	w.Connections.Store(1)
	first, second := w.dial("limited", remotetest.Password), w.dial("limited", remotetest.Password)
	stream, err := first.StreamDownloadLocations(first.ctx)
	require.NoError(t, err)
	require.NoError(t, first.rebase(), "its own further calls count as the same")
	require.NoError(t, stream.Send(&remotesapi.AddrsRequest{Path: atlas, Addrs: [][]byte{first.root[:]}}))
	located, err := stream.Recv()
	require.NoError(t, err)
	code, _ := first.send(http.MethodGet, located.Downloads[0].File.Url, nil)
	require.Equal(t, http.StatusOK, code, "so do its downloads")
	require.ErrorContains(t, second.rebase(), "has reached a limit: 1 connections")
	require.NoError(t, stream.CloseSend())
	require.Eventually(t, func() bool { return second.rebase() == nil }, time.Minute, time.Millisecond)
}
