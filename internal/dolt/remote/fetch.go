package remote

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A fetch downloads ranges of files. Here a file is the records of some chunks back to back, and its URL lists their
// addresses and lengths, so the server remembers nothing between locating and sending them.
const (
	// listedSize is what a chunk takes in a URL.
	listedSize = chunk.AddrSize + 4
	// These bound a URL, and a file.
	maxChunksPerURL = 128
	maxBytesPerURL  = 2 << 20
)

// finder looks for chunks on behalf of one request.
type finder struct {
	server   *Server
	database string
	session  *session
	// current is a view of the present. It is opened only for a chunk that the session's view lacks.
	current repo.View
	// others are all the database's sessions. They are taken only for a push that needs a chunk which is nowhere else.
	others     []*session
	takeOthers sync.Once
}

func (s *Server) newFinder(database string, root chunk.Addr) (f *finder, done func()) {
	session, leave := s.sessions.use(root, sessionIdle)
	f = &finder{server: s, database: database, session: session}
	return f, func() {
		leave()
		s.sessions.leaveAll(f.others)
		if f.current != nil {
			f.current.Release()
		}
	}
}

func (f *finder) find(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	if f.session != nil {
		if present, _ := f.session.view.Has(addr); present {
			return f.session.view.GetPacked(ctx, addr)
		}
	}
	// The root store's chunks exist on no other node, so it comes before any reading through.
	if data, err := f.server.rootStore.Get(ctx, addr); !chunk.IsMissing(err) {
		return chunk.Pack(data), err
	}
	if f.session != nil {
		if packed, err := packedIn(ctx, f.session.view, addr); !chunk.IsMissing(err) {
			return packed, err
		}
	}
	// An upload is dropped only after its chunks have reached the store, so look at them in that order.
	if record, _, err := f.server.uploads.added(f.database).find(addr); !chunk.IsMissing(err) {
		return chunk.Pack(record.Data), err // and not as Dolt packed it, which is lost with the upload
	}
	return f.findStored(ctx, addr)
}

// findStored returns a chunk as the store has it now.
func (f *finder) findStored(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	if f.current != nil {
		if packed, err := packedIn(ctx, f.current, addr); !chunk.IsMissing(err) {
			return packed, err
		}
		f.current.Release()
	}
	var err error
	if f.current, err = f.server.opts.Node.Read(ctx, repo.Need{}); err != nil {
		f.current = nil
		return nil, err
	}
	packed, err := packedIn(ctx, f.current, addr)
	if chunk.IsMissing(err) {
		// The protocol can report a chunk as absent, but a Dolt server that is told so of its root's chunks crashes.
		err = fmt.Errorf("%w: it was collected after this client last read the remote; "+
			"run the command again, or restart the Dolt server", err)
	}
	return packed, err
}

// keeper returns the view of a session that has a chunk which a push may build on, or nil. The client may have been
// told that it is here, and a collection may have taken it from later views. That need not be the push's own session,
// since Dolt reads the root again after a refused Commit, and does not ask again. A limited user is told of no chunk that
// no ref reaches.
func (f *finder) keeper(rights *access.Rights, addr chunk.Addr) repo.View {
	if rights.Role < access.ReadOnly {
		return nil
	}
	if f.ownSessionKeeps(rights, addr) {
		return f.session.view
	}
	f.takeOthers.Do(func() { f.others = f.server.sessions.useAll(f.database) })
	for _, s := range f.others {
		if present, _ := s.view.Has(addr); present {
			return s.view
		}
	}
	return nil
}

// ownSessionKeeps is the part of keeper that a client may be promised, since its own requests keep that session alive.
func (f *finder) ownSessionKeeps(rights *access.Rights, addr chunk.Addr) bool {
	if f.session == nil || rights.Role < access.ReadOnly {
		return false
	}
	present, _ := f.session.view.Has(addr)
	return present
}

// prefetch sends for chunks that are about to be found, if the node may lack them.
func (f *finder) prefetch(addrs []chunk.Addr) {
	if f.session != nil {
		prefetch(f.session.view, addrs)
	}
}

func prefetch(view repo.View, addrs []chunk.Addr) {
	if remote, ok := view.(chunk.Remote); ok {
		remote.Prefetch(addrs)
	}
}

// packedIn checks that a chunk is there before it reads it, since reading an absent chunk would start a repair.
func packedIn(ctx context.Context, view repo.View, addr chunk.Addr) (chunk.Packed, error) {
	if present, err := repo.Finds(ctx, view, addr); err != nil {
		return nil, err
	} else if !present {
		return nil, chunk.Missing(addr)
	}
	return view.GetPacked(ctx, addr)
}

// StreamDownloadLocations says where chunks can be downloaded.
func (s *Server) StreamDownloadLocations(stream remotesapi.ChunkStoreService_StreamDownloadLocationsServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		reply, err := s.locate(stream.Context(), request)
		if err == nil {
			err = stream.Send(reply)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Server) locate(ctx context.Context, request *remotesapi.AddrsRequest) (*remotesapi.LocateReply, error) {
	c, addrs, err := s.authorizeChunks(ctx, request.Path, request.Addrs)
	if err != nil {
		return nil, err
	}
	root := s.sessions.rootOf(c.on(request.Path))
	finder, done := s.newFinder(request.Path, root)
	defer done()
	finder.prefetch(addrs)
	if err := s.checkReach(ctx, c, finder, addrs); err != nil {
		return nil, err
	}
	reply := new(remotesapi.LocateReply)
	// A client reads its root's chunk first. A token from Root would be lost, since Dolt clones with a copy of its store.
	if len(addrs) == 1 && s.sessions.isRoot(addrs[0]) {
		reply.Token = token{addrs[0], parseToken(request.Token).mark}.String()
	}
	for len(addrs) > 0 {
		file := new(remotesapi.RangedFile)
		var listed []byte
		size := 0
		for ; len(addrs) > 0 && len(file.Ranges) < maxChunksPerURL && size < maxBytesPerURL; addrs = addrs[1:] {
			packed, err := finder.find(ctx, addrs[0])
			if err != nil {
				return nil, err
			}
			length := tablefile.RecordSize(packed)
			file.Ranges = append(file.Ranges,
				&remotesapi.Range{Addr: addrs[0][:], Offset: uint64(size), Length: uint32(length)})
			listed = binary.BigEndian.AppendUint32(append(listed, addrs[0][:]...), uint32(length))
			size += length
		}
		file.Url = s.signer.url(c, http.MethodGet, "chunks", request.Path, string(root[:]), string(listed))
		reply.Downloads = append(reply.Downloads, &remotesapi.Download{File: file})
	}
	return reply, nil
}

func (s *Server) serveChunks(t *transfer, r *http.Request) error {
	finder, done := s.newFinder(pathPart(r, "database"), pathAddr(r, "root"))
	defer done()
	var addrs []chunk.Addr
	var lengths []int
	for listed := range slices.Chunk([]byte(pathPart(r, "addrs")), listedSize) {
		addrs = append(addrs, chunk.Addr(listed))
		lengths = append(lengths, int(binary.BigEndian.Uint32(listed[chunk.AddrSize:])))
	}
	finder.prefetch(addrs)
	var file []byte
	for i, addr := range addrs {
		packed, err := finder.findAsLocated(r.Context(), addr, lengths[i])
		if err != nil {
			return err
		}
		file = tablefile.AppendRecord(file, packed)
	}
	http.ServeContent(t, r, "", time.Time{}, bytes.NewReader(file))
	return nil
}

// findAsLocated returns a chunk whose record has the length that it was located with. That was either as this node packs
// it or as the store has it, which may be as a push had packed it. Since then find may have come to prefer the other.
func (f *finder) findAsLocated(ctx context.Context, addr chunk.Addr, length int) (chunk.Packed, error) {
	packed, err := f.find(ctx, addr)
	if err != nil || tablefile.RecordSize(packed) == length {
		return packed, err
	}
	data, err := packed.Unpack(nil)
	if packed = chunk.Pack(data); err != nil || tablefile.RecordSize(packed) == length {
		return packed, err
	}
	if packed, err = f.findStored(ctx, addr); err != nil || tablefile.RecordSize(packed) == length {
		return packed, err
	}
	return nil, status.Error(codes.Unavailable, "a chunk was stored anew since it was located; run the command again")
}
