package remote_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestACloneKeepsItsRootThroughAReconnection(t *testing.T) {
	w := newWorld(t, 0)
	first := w.open("reader")
	read, err := first.askLocation(first.root)
	require.NoError(t, err)
	w.commit(mainRef, "of another editor")

	for _, c := range []*client{w.dial("reader", remotetest.Password), w.open("reader")} {
		listing, err := c.ListTableFiles(c.ctx, &remotesapi.ListRequest{Path: atlas, Token: read.Token})
		require.NoError(t, err)
		require.Equal(t, first.root[:], listing.Root)
	}
	_, err = w.dial("reader", remotetest.Password).ListTableFiles(first.ctx, &remotesapi.ListRequest{Path: atlas})
	requireRefusal(t, err, codes.FailedPrecondition, "start it again")
}

func TestALeftoverUploadStopsCountingOnceItsParentsAreCollected(t *testing.T) {
	w := newWorld(t, 0)
	draft, c := w.commit(topic, "draft"), w.open("writer")
	onDraft := dolttest.Commit(t, c, "lost its race", draft)
	require.NoError(t, c.add())
	onUpload := dolttest.Commit(t, c, "builds on that", onDraft)
	require.NoError(t, c.add())
	onMain := dolttest.Commit(t, c, "is still whole", w.main)
	require.NoError(t, c.add())

	w.deleteAndCollect(topic)
	require.NoError(t, w.Server().TidyAfter(2*time.Minute))
	c = w.open("writer")
	require.False(t, c.has(onUpload))
	require.False(t, c.has(onDraft))
	require.True(t, c.has(onMain))
}

// packUncompressed is lawful, and longer than chunk.Pack.
func packUncompressed(data []byte) chunk.Packed {
	const longLiteral = 63 << 2
	block := append(binary.AppendUvarint(nil, uint64(len(data))), longLiteral)
	return append(binary.LittleEndian.AppendUint32(block, uint32(len(data)-1)), data...)
}

func TestALocatedChunkKeepsItsLengthWhenATwinPushStoresIt(t *testing.T) {
	w := newWorld(t, 0)
	c := w.open("writer")
	c.pack = packUncompressed
	head := dolttest.Commit(t, c, strings.Repeat("twin", 100), w.main)
	require.NoError(t, c.add())
	reply, err := c.askLocation(head)
	require.NoError(t, err)
	located := reply.Downloads[0].File

	twin := w.open("writer")
	twin.expect(true, twin.prepare(targets{topic: head}))
	_, raw := c.send(http.MethodGet, located.Url, nil)
	require.Len(t, raw, int(located.Ranges[0].Length))
	_, err = tablefile.DecodeRecord(head, raw)
	require.NoError(t, err)
}

// openBefore returns a writer whose session never gets a chunk. A real view shows none that is stored after it was opened.
func (w *world) openBefore(stored chunk.Addr) *client {
	w.commit(mainRef, "so that no earlier session has this root")
	w.hidden.Store(&map[chunk.Addr]bool{stored: true})
	defer w.hidden.Store(&map[chunk.Addr]bool{})
	return w.open("writer")
}

func TestAChunkThatWasLocatedInTheStoreKeepsItsLength(t *testing.T) {
	for name, meanwhile := range map[string]func(*testing.T, *client, map[chunk.Addr][]byte){
		"the twin reads the root": func(t *testing.T, twin *client, _ map[chunk.Addr][]byte) { require.NoError(t, twin.rebase()) },
		"it is uploaded again": func(t *testing.T, twin *client, made map[chunk.Addr][]byte) {
			twin.made = made
			require.NoError(t, twin.add())
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			twin := w.open("writer")
			twin.pack = packUncompressed
			w.storedAs.Store(&twin.pack)
			head := dolttest.Commit(t, twin, strings.Repeat("twin", 100), w.main)
			made := maps.Clone(twin.made)
			c := w.openBefore(head)
			twin.expect(true, twin.prepare(targets{topic: head}))
			reply, err := c.askLocation(head)
			require.NoError(t, err)
			located := reply.Downloads[0].File

			meanwhile(t, twin, made)
			code, raw := c.send(http.MethodGet, located.Url, nil)
			require.Equal(t, http.StatusOK, code, "%s", raw)
			require.Len(t, raw, int(located.Ranges[0].Length))
			_, err = tablefile.DecodeRecord(head, raw)
			require.NoError(t, err)
		})
	}
}

// Dolt asks about its own commit again when it writes the map of refs, and gives up if that is absent.
func TestAnUploadedChunkStaysPresentWhileATwinPushStoresIt(t *testing.T) {
	w := newWorld(t, 0)
	quick := w.open("writer")
	head := dolttest.Commit(t, quick, "twin", w.main)
	slow := w.openBefore(head)
	slow.made = maps.Clone(quick.made)
	require.NoError(t, slow.add())
	clear(quick.made)
	send, outcome := quick.prepare(targets{topic: head}), make(chan error, 1)
	commit := func() {
		w.hidden.Store(&map[chunk.Addr]bool{})
		_, err := send()
		outcome <- err
	}
	w.hidden.Store(&map[chunk.Addr]bool{head: true})
	w.afterRead.Store(&commit)

	require.True(t, slow.has(head))
	require.NoError(t, <-outcome)
	require.Equal(t, head, w.refs()[topic])
}

func TestAnUploadOutlastsTheCommitOfATwinThatSentTheSameFile(t *testing.T) {
	w := newWorld(t, 0)
	slow, quick := w.open("writer"), w.open("writer")
	head := dolttest.Commit(t, slow, "twin", w.main)
	maps.Copy(quick.made, slow.made)
	files, err := slow.upload()
	require.NoError(t, err)

	require.NoError(t, quick.add())
	quick.expect(true, quick.prepare(targets{topic: head}))
	_, err = slow.AddTableFiles(slow.ctx, &remotesapi.AddRequest{Path: slow.path, Files: files})
	require.NoError(t, err)
	slow.expect(true, slow.prepare(targets{topic + "2": head}))
	require.Equal(t, head, w.refs()[topic+"2"])
}

func TestARefusedPushLeavesTheUploadsThatAnotherReliesOn(t *testing.T) {
	w := newWorld(t, 0)
	refused, lawful := w.open("writer"), w.open("writer")
	work := dolttest.Commit(t, refused, "work", w.main)
	require.NoError(t, refused.add())
	require.True(t, lawful.has(work))

	w.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return access.ErrDenied }})
	_, err := refused.prepare(targets{mainRef: work})()
	requireRefusal(t, err, codes.PermissionDenied, "denied")
	w.SetFaults(repotest.Faults{})
	lawful.expect(true, lawful.prepare(targets{topic: work}))
}

func TestAPushOutlastsTheCollectionOfWhatItWasToldIsHere(t *testing.T) {
	for _, collectedAfterUpload := range []bool{false, true} {
		w := newWorld(t, 0)
		garbage := w.commit(topic, "deleted long ago")
		w.point(topic, chunk.Addr{})
		c := w.open("writer")
		require.True(t, c.has(garbage))
		work := dolttest.Commit(t, c, "work", garbage)
		if collectedAfterUpload {
			require.NoError(t, c.add())
		}
		hidden := map[chunk.Addr]bool{garbage: true}
		w.hidden.Store(&hidden)
		if !collectedAfterUpload {
			require.NoError(t, c.add())
		}
		c.expect(true, c.prepare(targets{topic: work}))
	}
}

func TestAPushThatReadsTheRootAgainKeepsWhatItWasToldIsHere(t *testing.T) {
	w := newWorld(t, 0)
	base := w.commit(topic, "deleted meanwhile")
	c := w.open("writer")
	require.True(t, c.has(base))
	work := dolttest.Commit(t, c, "work", base)
	require.NoError(t, c.add())
	w.deleteAndCollect(topic)
	require.NoError(t, c.rebase())
	c.expect(true, c.prepare(targets{topic: work}))
	require.Equal(t, work, w.refs()[topic])
}

func TestAChunkThatAPushWasToldIsHereStaysSo(t *testing.T) {
	w := newWorld(t, 0)
	garbage := w.commit(topic, "deleted long ago")
	w.point(topic, chunk.Addr{})
	c := w.open("writer")
	require.True(t, c.has(garbage))
	w.hidden.Store(&map[chunk.Addr]bool{garbage: true})
	require.True(t, c.has(garbage), "Dolt asks again when it writes the map of refs")
	c.expect(true, c.prepare(targets{topic: garbage}))
}

func TestAChunkThatAPushWasToldIsHereStaysSoAfterARefusedCommit(t *testing.T) {
	w := newWorld(t, 0)
	garbage := w.commit(topic, "deleted meanwhile")
	c := w.open("writer")
	require.True(t, c.has(garbage))
	work := dolttest.Commit(t, c, "work", w.main)
	require.NoError(t, c.add())
	w.deleteAndCollect(topic)
	for range 2 {
		send := c.prepare(targets{mainRef: work})
		w.commit(mainRef, fmt.Sprint("of another editor at ", w.position()))
		c.expect(false, send)
		require.NoError(t, c.rebase())
		require.True(t, c.has(garbage))
	}
	c.expect(true, c.prepare(targets{mainRef: work}))
	require.NoError(t, c.rebase())
	require.False(t, c.has(garbage), "the next push must bring it")
}

// Dolt sends nothing under a chunk that is here, and gives up if it then finds a child absent.
func TestAFreshLeftoverUploadCountsOnlyWithAllThatIsUnderIt(t *testing.T) {
	w := newWorld(t, 0)
	draft, twin := w.commit(topic, "draft"), w.open("writer")
	leftover := dolttest.Commit(t, twin, "lost its race", draft)
	require.NoError(t, twin.add())
	onLeftover := dolttest.Commit(t, twin, "builds on that", leftover)
	require.NoError(t, twin.add())
	w.deleteAndCollect(topic)
	c := w.open("writer")
	require.False(t, c.has(onLeftover))
	require.False(t, c.has(leftover))

	require.True(t, twin.has(onLeftover), "its own session keeps what it builds on")
	twin.expect(true, twin.prepare(targets{topic + "2": onLeftover}))
}
