package dolttest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Fake stands in for a Dolt server with a journal. It serves each chunk as a file of its own too.
type Fake struct {
	remotesapi.UnimplementedChunkStoreServiceServer
	t      *testing.T
	Host   string
	Chunks *Memory
	Main   chunk.Addr
	Cut    atomic.Bool
	// Dropped makes the calls that begin a round fail, as they do for a database that the server does not have.
	Dropped atomic.Bool
	// BeforeAnswer, if set, is called for each request.
	BeforeAnswer atomic.Pointer[func(*http.Request)]
	// Starts is in each URL, which a restart makes worthless.
	Starts atomic.Int64
	// RestartAfterList makes the next URL of the journal worthless before it is used.
	RestartAfterList atomic.Bool
	// LargestRange is the size of the largest download so far.
	LargestRange atomic.Int64
	// Downloaded counts the bytes of all downloads.
	Downloaded atomic.Int64
	server     *httptest.Server
	// restores counts the stores that were closed. A stream fails once its own is.
	restores atomic.Int64

	mu    sync.Mutex
	disk  Disk
	clock uint64
	// left has the chunks of each server that SwitchTo has left.
	left []map[chunk.Addr]bool
	// pads says that the journal's file has zeros after its records, up to fileSize.
	pads     bool
	fileSize int
}

// padding is how many zeros Dolt writes whenever its records have passed the end of the file.
const padding = 4 << 20

var errNoDatabase = errors.New("database not found: atlas")

// Disk is what a backup of the server has.
type Disk struct {
	Root    chunk.Addr
	Journal []byte
	// Stored has the chunks that the server has.
	Stored map[chunk.Addr]bool
	// Collected gives the server an old generation.
	Collected bool
	// Listed says that the journal has a chunk. Dolt does not list one that has only roots.
	Listed bool
}

// NewFake starts a server whose one branch, main, is at Main.
func NewFake(t *testing.T) *Fake {
	d := &Fake{t: t, Chunks: NewMemory(), disk: Disk{Stored: make(map[chunk.Addr]bool)}}
	rpc := grpc.NewServer()
	remotesapi.RegisterChunkStoreServiceServer(rpc, d)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if before := d.BeforeAnswer.Load(); before != nil {
			(*before)(r)
		}
		switch {
		case d.Cut.Load():
			http.Error(w, "cut", http.StatusBadGateway)
		case r.Method == http.MethodGet:
			d.serveFile(w, r)
		default:
			rpc.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	d.server, d.Host = server, server.Listener.Addr().String()
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	d.Main = Commit(t, d.Chunks, "origin")
	d.Set(map[string]chunk.Addr{"refs/heads/main": d.Main})
	return d
}

// URL is that of its database, atlas.
func (d *Fake) URL() string { return "http://" + d.Host + "/atlas" }

func (d *Fake) fileURL(name string) string {
	return fmt.Sprintf("http://%s/%s?%d", d.Host, name, d.Starts.Load())
}

func (d *Fake) record(addr chunk.Addr) []byte {
	data, _ := d.Chunks.Get(context.Background(), addr) // a mirror checks what it gets
	return tablefile.AppendRecord(nil, chunk.Pack(data))
}

// NewCommit makes a child of Main, to which no ref points yet.
func (d *Fake) NewCommit(content string) chunk.Addr {
	return Commit(d.t, d.Chunks, content, d.Main)
}

// Set makes one root, as SQL does.
func (d *Fake) Set(changes map[string]chunk.Addr) { d.Write(changes, false) }

// Push makes one root, whose chunks come in a file of their own. It begins no journal.
func (d *Fake) Push(changes map[string]chunk.Addr) { d.Write(changes, true) }

// Write is Push or Set.
func (d *Fake) Write(changes map[string]chunk.Addr, pushed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ctx := d.t.Context()
	refs, err := commit.LoadRefs(ctx, tree.Source{Chunks: d.Chunks}, d.disk.Root)
	require.NoError(d.t, err)
	refs, err = refs.SetAddrs(ctx, d.Chunks, changes)
	require.NoError(d.t, err)
	root, err := d.Chunks.Put(ctx, serial.EncodeStoreRoot(refs.Root.Bytes()))
	require.NoError(d.t, err)
	d.clock++
	if !pushed && d.disk.Journal == nil && !d.disk.Root.IsZero() {
		d.disk.Journal = journal.Record{Addr: d.disk.Root, Time: d.clock}.Append(nil)
	}
	for _, c := range Reach(d.t, d.Chunks, root) {
		if !d.disk.Stored[c.Addr] && !pushed {
			d.disk.Journal = journal.Record{Addr: c.Addr, Payload: d.record(c.Addr)}.Append(d.disk.Journal)
			d.disk.Listed = true
		}
		d.disk.Stored[c.Addr] = true
	}
	d.disk.Root = root
	if d.disk.Journal != nil {
		d.disk.Journal = journal.Record{Addr: root, Time: d.clock}.Append(d.disk.Journal)
	}
	if d.pads && len(d.disk.Journal) > d.fileSize {
		d.fileSize = len(d.disk.Journal) + padding
	}
}

// Pad makes the server write its journal as Dolt does since 2.5.0, from its next root on.
func (d *Fake) Pad() { d.Edit(func(*Disk) { d.pads = true }) }

// Restart cuts off the journal's padding, makes all URLs worthless and closes all connections.
func (d *Fake) Restart() {
	d.Edit(func(*Disk) { d.fileSize = 0 })
	d.Starts.Add(1)
	d.server.CloseClientConnections()
}

// Edit changes the disk between two requests.
func (d *Fake) Edit(change func(*Disk)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.disk)
}

// Collect drops the journal, and the chunks that the root does not reach.
func (d *Fake) Collect() {
	d.Edit(func(k *Disk) {
		k.Journal, k.Stored = nil, make(map[chunk.Addr]bool)
		k.Collected, k.Listed, d.fileSize = true, false, 0
		for _, c := range Reach(d.t, d.Chunks, k.Root) {
			k.Stored[c.Addr] = true
		}
	})
}

// Backup copies the disk.
func (d *Fake) Backup() (copied Disk) {
	d.Edit(func(k *Disk) {
		copied = Disk{k.Root, slices.Clone(k.Journal), maps.Clone(k.Stored), k.Collected, k.Listed}
	})
	return copied
}

// Restore puts a copy of the server's directory back, as a new store. It ends no connection.
func (d *Fake) Restore(copied Disk) {
	d.Edit(func(k *Disk) {
		*k, d.fileSize = copied, 0
		d.restores.Add(1)
	})
}

// SwitchTo is a proxy that leads all new requests to a second server, which has a copy. Open streams stay with the first.
func (d *Fake) SwitchTo(copied Disk) {
	d.Edit(func(k *Disk) {
		d.left = append(d.left, k.Stored)
		*k, d.fileSize = copied, 0
	})
}

func (d *Fake) serveFile(w http.ResponseWriter, r *http.Request) {
	var file []byte
	var size int
	if r.URL.Path == "/"+journal.FileID {
		d.Edit(func(k *Disk) { file, size = k.Journal, d.fileSize })
	} else if addr, err := chunk.ParseAddr(r.URL.Path[1:]); err == nil {
		file = d.record(addr)
	}
	size = max(size, len(file))
	var first, last int
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if err != nil || last >= size || r.URL.RawQuery != fmt.Sprint(d.Starts.Load()) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	part := make([]byte, last-first+1)
	copy(part, file[min(first, len(file)):])
	d.Edit(func(*Disk) { d.LargestRange.Store(max(d.LargestRange.Load(), int64(len(part)))) })
	d.Downloaded.Add(int64(len(part)))
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, size))
	w.WriteHeader(http.StatusPartialContent)
	_, _ = w.Write(part) // the client may have left
}

// GetRepoMetadata implements remotesapi.ChunkStoreServiceServer.
func (d *Fake) GetRepoMetadata(context.Context, *remotesapi.MetadataRequest) (*remotesapi.Metadata, error) {
	return &remotesapi.Metadata{FormatName: serial.FormatName, StoreVersion: serial.StoreVersion}, nil
}

// Root implements remotesapi.ChunkStoreServiceServer.
func (d *Fake) Root(context.Context, *remotesapi.RootRequest) (*remotesapi.RootReply, error) {
	if d.Dropped.Load() {
		return nil, errNoDatabase
	}
	root := d.Backup().Root
	return &remotesapi.RootReply{Root: root[:]}, nil
}

// ListTableFiles implements remotesapi.ChunkStoreServiceServer.
func (d *Fake) ListTableFiles(context.Context, *remotesapi.ListRequest) (*remotesapi.ListReply, error) {
	if d.Dropped.Load() {
		return nil, errNoDatabase
	}
	reply := new(remotesapi.ListReply)
	if d.Backup().Listed {
		reply.Files = []*remotesapi.WholeFile{{Id: journal.FileID, Url: d.fileURL(journal.FileID)}}
	}
	if d.Backup().Collected {
		reply.Files = append(reply.Files, &remotesapi.WholeFile{Id: "old", Url: d.fileURL("oldgen/old")})
	}
	if d.RestartAfterList.Swap(false) {
		d.Starts.Add(1)
	}
	return reply, nil
}

// HasChunks implements remotesapi.ChunkStoreServiceServer.
func (d *Fake) HasChunks(_ context.Context, request *remotesapi.AddrsRequest) (*remotesapi.HasReply, error) {
	reply, stored := new(remotesapi.HasReply), d.Backup().Stored
	for i, addr := range request.Addrs {
		if !stored[chunk.Addr(addr)] {
			reply.Absent = append(reply.Absent, int32(i))
		}
	}
	return reply, nil
}

// StreamDownloadLocations implements remotesapi.ChunkStoreServiceServer.
func (d *Fake) StreamDownloadLocations(stream remotesapi.ChunkStoreService_StreamDownloadLocationsServer) error {
	var server int
	d.Edit(func(*Disk) { server = len(d.left) })
	store := d.restores.Load()
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		reply, stored := new(remotesapi.LocateReply), d.Backup().Stored
		if store != d.restores.Load() {
			return errors.New("the store is closed")
		}
		d.Edit(func(*Disk) {
			if server < len(d.left) {
				stored = d.left[server]
			}
		})
		for _, raw := range request.Addrs {
			if addr := chunk.Addr(raw); stored[addr] {
				whole := []*remotesapi.Range{{Addr: raw, Length: uint32(len(d.record(addr)))}}
				file := &remotesapi.RangedFile{Url: d.fileURL(addr.String()), Ranges: whole}
				reply.Downloads = append(reply.Downloads, &remotesapi.Download{File: file})
			}
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}
