package mirror_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// fakeDolt is a Dolt server with a journal, which serves each chunk as a file of its own too.
type fakeDolt struct {
	remotesapi.UnimplementedChunkStoreServiceServer
	t      *testing.T
	host   string
	chunks *dolttest.Memory
	main   chunk.Addr
	cut    atomic.Bool
	// beforeAnswer, if set, is called for each request.
	beforeAnswer atomic.Pointer[func(*http.Request)]
	// starts is in each URL, which a restart makes worthless.
	starts atomic.Int64
	// restartAfterList makes the next URL of the journal worthless before it is used.
	restartAfterList atomic.Bool
	// largestRange is the size of the largest download so far.
	largestRange atomic.Int64

	mu    sync.Mutex
	disk  disk
	clock uint64
}

// disk is what a backup of the server has.
type disk struct {
	root    chunk.Addr
	journal []byte
	// stored has the chunks that the server has.
	stored map[chunk.Addr]bool
	// collected gives the server an old generation.
	collected bool
	// listed says that the journal has a chunk. Dolt does not list one that has only roots.
	listed bool
}

func newFakeDolt(t *testing.T) *fakeDolt {
	d := &fakeDolt{t: t, chunks: dolttest.NewMemory(), disk: disk{stored: make(map[chunk.Addr]bool)}}
	rpc := grpc.NewServer()
	remotesapi.RegisterChunkStoreServiceServer(rpc, d)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if before := d.beforeAnswer.Load(); before != nil {
			(*before)(r)
		}
		switch {
		case d.cut.Load():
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
	d.host = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	d.main = dolttest.Commit(t, d.chunks, "origin")
	d.set(targets{mainRef: d.main})
	return d
}

func (d *fakeDolt) url() string { return "http://" + d.host + "/" + atlas }

func (d *fakeDolt) fileURL(name string) string {
	return fmt.Sprintf("http://%s/%s?%d", d.host, name, d.starts.Load())
}

func (d *fakeDolt) record(addr chunk.Addr) []byte {
	data, _ := d.chunks.Get(context.Background(), addr) // a mirror checks what it gets
	return tablefile.AppendRecord(nil, chunk.Pack(data))
}

func (d *fakeDolt) commit(content string) chunk.Addr {
	return dolttest.Commit(d.t, d.chunks, content, d.main)
}

// set makes one root, as SQL does.
func (d *fakeDolt) set(changes targets) { d.write(changes, false) }

// push makes one root, whose chunks come in a file of their own. It begins no journal.
func (d *fakeDolt) push(changes targets) { d.write(changes, true) }

func (d *fakeDolt) write(changes targets, pushed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ctx := d.t.Context()
	refs, err := commit.LoadRefs(ctx, tree.Source{Chunks: d.chunks}, d.disk.root)
	require.NoError(d.t, err)
	refs, err = refs.SetAddrs(ctx, d.chunks, changes)
	require.NoError(d.t, err)
	root, err := d.chunks.Put(ctx, serial.EncodeStoreRoot(refs.Root.Bytes()))
	require.NoError(d.t, err)
	d.clock++
	if !pushed && d.disk.journal == nil && !d.disk.root.IsZero() {
		d.disk.journal = journal.Record{Addr: d.disk.root, Time: d.clock}.Append(nil)
	}
	for _, c := range dolttest.Reach(d.t, d.chunks, root) {
		if !d.disk.stored[c.Addr] && !pushed {
			d.disk.journal = journal.Record{Addr: c.Addr, Payload: d.record(c.Addr)}.Append(d.disk.journal)
			d.disk.listed = true
		}
		d.disk.stored[c.Addr] = true
	}
	d.disk.root = root
	if d.disk.journal != nil {
		d.disk.journal = journal.Record{Addr: root, Time: d.clock}.Append(d.disk.journal)
	}
}

func (d *fakeDolt) edit(change func(*disk)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.disk)
}

// collect drops the journal, and the chunks that the root does not reach.
func (d *fakeDolt) collect() {
	d.edit(func(k *disk) {
		k.journal, k.stored = nil, make(map[chunk.Addr]bool)
		k.collected, k.listed = true, false
		for _, c := range dolttest.Reach(d.t, d.chunks, k.root) {
			k.stored[c.Addr] = true
		}
	})
}

func (d *fakeDolt) backup() (copied disk) {
	d.edit(func(k *disk) {
		copied = disk{k.root, slices.Clone(k.journal), maps.Clone(k.stored), k.collected, k.listed}
	})
	return copied
}

// restore puts a copy of the server's directory back.
func (d *fakeDolt) restore(copied disk) { d.edit(func(k *disk) { *k = copied }) }

func (d *fakeDolt) serveFile(w http.ResponseWriter, r *http.Request) {
	var file []byte
	if r.URL.Path == "/"+journal.FileID {
		d.edit(func(k *disk) { file = k.journal })
	} else if addr, err := chunk.ParseAddr(r.URL.Path[1:]); err == nil {
		file = d.record(addr)
	}
	var first, last int
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if err != nil || last >= len(file) || r.URL.RawQuery != fmt.Sprint(d.starts.Load()) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	d.edit(func(*disk) { d.largestRange.Store(max(d.largestRange.Load(), int64(last-first+1))) })
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
}

func (d *fakeDolt) GetRepoMetadata(context.Context, *remotesapi.MetadataRequest) (*remotesapi.Metadata, error) {
	return &remotesapi.Metadata{FormatName: serial.FormatName, StoreVersion: serial.StoreVersion}, nil
}

func (d *fakeDolt) Root(context.Context, *remotesapi.RootRequest) (*remotesapi.RootReply, error) {
	root := d.backup().root
	return &remotesapi.RootReply{Root: root[:]}, nil
}

func (d *fakeDolt) ListTableFiles(context.Context, *remotesapi.ListRequest) (*remotesapi.ListReply, error) {
	reply := new(remotesapi.ListReply)
	if d.backup().listed {
		reply.Files = []*remotesapi.WholeFile{{Id: journal.FileID, Url: d.fileURL(journal.FileID)}}
	}
	if d.backup().collected {
		reply.Files = append(reply.Files, &remotesapi.WholeFile{Id: "old", Url: d.fileURL("oldgen/old")})
	}
	if d.restartAfterList.Swap(false) {
		d.starts.Add(1)
	}
	return reply, nil
}

func (d *fakeDolt) HasChunks(_ context.Context, request *remotesapi.AddrsRequest) (*remotesapi.HasReply, error) {
	reply, stored := new(remotesapi.HasReply), d.backup().stored
	for i, addr := range request.Addrs {
		if !stored[chunk.Addr(addr)] {
			reply.Absent = append(reply.Absent, int32(i))
		}
	}
	return reply, nil
}

func (d *fakeDolt) StreamDownloadLocations(stream remotesapi.ChunkStoreService_StreamDownloadLocationsServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		reply, stored := new(remotesapi.LocateReply), d.backup().stored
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
