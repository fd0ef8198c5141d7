package remote

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// maxListedChunks bounds the chunks of all clones in progress, at 20 bytes of memory each, and 60 while they are
	// being listed. A fetch needs no list, and has no such limit.
	maxListedChunks = 16 << 20
	// Dolt downloads three files at once, and copes badly with hundreds.
	minChunksPerFile = 8192
	maxFiles         = 64
	// concurrentListings keeps walks of whole databases from crowding out queries.
	concurrentListings = 2
	// cloneAhead is how many chunks of a file a node that reads through sends for at a time.
	cloneAhead = 1024
)

// clones limits the listings of a server.
type clones struct {
	turns  chan struct{}
	listed atomic.Int64
}

func newClones() *clones { return &clones{turns: make(chan struct{}, concurrentListings)} }

// listing has the address of every chunk that a root reaches. A clone needs it, because Dolt downloads whole files and
// must first be told how many chunks each has.
type listing struct {
	clones *clones
	addrs  []chunk.Addr
	// name tells this listing from another of the same root, which may be in another order.
	name string
}

func (l *listing) release() {
	if l != nil {
		l.clones.listed.Add(-int64(len(l.addrs)))
	}
}

func (l *listing) files() [][]chunk.Addr {
	return slices.Collect(slices.Chunk(l.addrs, max(minChunksPerFile, (len(l.addrs)+maxFiles-1)/maxFiles)))
}

// ListTableFiles lists the files of the root that the client read its refs from, whatever has changed since.
func (s *Server) ListTableFiles(ctx context.Context, request *remotesapi.ListRequest) (*remotesapi.ListReply, error) {
	c, err := s.authorize(ctx, request.Path, access.ReadOnly)
	if err != nil {
		return nil, err
	}
	// Dolt takes the refs from the root that it read and the tables from this one, so no other root will do. Only the
	// token tells it after a reconnection, or among the clients that a proxy has put on one connection.
	root := parseToken(request.Token).root
	if root.IsZero() {
		root = s.sessions.rootOf(c.on(request.Path))
	}
	session, done := s.sessions.use(root, cloneIdle)
	defer done()
	if session == nil || session.database != request.Path {
		return nil, errCloneExpired()
	}
	finder, leave := s.newFinder(request.Path, root)
	defer leave()
	if err := s.checkReach(ctx, c, finder, []chunk.Addr{root}); err != nil { // the rights may have changed since
		return nil, err
	}
	l, err := s.listingOf(ctx, session)
	if err != nil {
		return nil, err
	}
	reply := &remotesapi.ListReply{Root: root[:]}
	for i, file := range l.files() {
		number := strconv.Itoa(i)
		reply.Files = append(reply.Files, &remotesapi.WholeFile{
			Id: tablefile.ID(file).String(), ChunkCount: uint32(len(file)),
			// If it expires unused, Dolt lists the files again.
			Url: s.signer.url(c, http.MethodGet, "files", string(root[:]), l.name, number),
		})
	}
	return reply, nil
}

func errCloneExpired() error {
	return status.Error(codes.FailedPrecondition,
		"the clone paused for too long, or the node restarted: start it again")
}

func (s *Server) listingOf(ctx context.Context, session *session) (*listing, error) {
	session.listingMu.Lock()
	defer session.listingMu.Unlock()
	if session.listing != nil {
		return session.listing, nil
	}
	select {
	case s.clones.turns <- struct{}{}:
		defer func() { <-s.clones.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l := &listing{clones: s.clones, name: rand.Text()}
	if err := l.fill(ctx, session, s.rootStore); err != nil {
		l.release()
		return nil, err
	}
	session.listing = l
	return l, nil
}

// fill lists all that the session's root reaches. The list is also the queue of the chunks that are yet to be read.
func (l *listing) fill(ctx context.Context, session *session, rootStore *rootStore) error {
	var mu sync.Mutex
	seen := make(map[chunk.Addr]bool)
	add := func(addrs ...chunk.Addr) error {
		mu.Lock()
		defer mu.Unlock()
		before := len(l.addrs)
		for _, addr := range addrs {
			if !seen[addr] {
				seen[addr], l.addrs = true, append(l.addrs, addr)
			}
		}
		if l.clones.listed.Add(int64(len(l.addrs)-before)) > maxListedChunks {
			return status.Errorf(codes.FailedPrecondition, "the clones in progress would have over %d chunks; "+
				"try later, or use `dolt init`, `dolt remote add` and `dolt fetch`, which have no limit",
				maxListedChunks)
		}
		return nil
	}
	err := add(session.root.addr)
	for read := 0; err == nil && read < len(l.addrs); {
		batch := l.addrs[read:min(read+chunk.MaxPrefetched, len(l.addrs))]
		read += len(batch)
		prefetch(session.view, batch)
		err = parallel.EachInBulk(len(batch), func(i int) error {
			data, err := readListed(ctx, session.view, rootStore, batch[i])
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			children, err := serial.Format{}.Children(nil, data)
			if err != nil {
				return fmt.Errorf("chunk %s: %w", batch[i], err)
			}
			return add(children...)
		})
	}
	return err
}

func readListed(ctx context.Context, view repo.View, rootStore *rootStore, addr chunk.Addr) (data []byte, err error) {
	present, err := view.Has(addr)
	if !present && err == nil {
		data, err = rootStore.Get(ctx, addr)
	}
	if _, remote := view.(chunk.Remote); present || remote && chunk.IsMissing(err) {
		return view.Get(ctx, addr)
	}
	return data, err
}

func (s *Server) serveFile(t *transfer, r *http.Request) error {
	session, done := s.sessions.use(pathAddr(r, "root"), cloneIdle)
	defer done()
	if session == nil {
		return errCloneExpired()
	}
	session.listingMu.Lock()
	l := session.listing
	session.listingMu.Unlock()
	number, err := strconv.Atoi(pathPart(r, "number"))
	if l == nil || err != nil || l.name != pathPart(r, "listing") {
		return errCloneExpired()
	}
	finder, leave := s.newFinder("", session.root.addr)
	defer leave()
	out := bufio.NewWriterSize(t, 256<<10)
	file := tablefile.NewWriter(out)
	addrs := l.files()[number]
	finder.prefetch(addrs[:min(cloneAhead, len(addrs))])
	for i, addr := range addrs {
		if i%cloneAhead == 0 {
			finder.prefetch(addrs[min(i+cloneAhead, len(addrs)):min(i+2*cloneAhead, len(addrs))])
		}
		packed, err := finder.find(r.Context(), addr)
		if err == nil {
			err = file.Add(addr, packed)
		}
		if err != nil {
			return err
		}
	}
	if err := file.Finish(); err != nil {
		return err
	}
	return out.Flush()
}
