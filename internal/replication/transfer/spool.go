package transfer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/bundle"
)

// A shipment is a series of parts, with the same bytes and offsets on every node, so any node can go on where another stopped:
//
//	part  checksum(8) length(4) kind(1) signature(64) body
//
// The checksum covers the rest of the part and is seeded with its offset. It only saves time: chunks are known by their hashes.
const (
	kindAt     = 12
	partHeader = kindAt + 1 + ed25519.SignatureSize
	maxPart    = partHeader + 2*bundle.MaxSize

	partRoots   = byte(bundle.Root)    // addresses of the commit's targets
	partChunks  = byte(bundle.Chunks)  // a bundle
	partKey     = 3                    // the first part: the public key for the signatures
	partEnd     = 4                    // the last part, with no body
	partCommits = byte(bundle.Commits) // small commits of a copy
	partCut     = 6                    // a copy ends here, although there is more
)

// part is at least a header.
type part []byte

func (p part) kind() byte        { return p[kindAt] }
func (p part) signature() []byte { return p[kindAt+1 : partHeader] }
func (p part) body() []byte      { return p[partHeader:] }

var (
	errBadPart = errors.New("a part of a shipment is damaged")
	errEnded   = errors.New("the shipment has ended")
)

func checkPart(part []byte, offset int64) error {
	if len(part) < partHeader || int(binary.LittleEndian.Uint32(part[8:])) != len(part)-partHeader ||
		binary.LittleEndian.Uint64(part) != xxh3.HashSeed(part[8:], uint64(offset)) {
		return errBadPart
	}
	return nil
}

// spool is the bytes of a shipment so far, in a file. Each reader has its own offset, so a slow one costs no memory.
type spool struct {
	dir  string
	room *spoolRoom
	// appending is held while a part is made and written. It is apart from mu, so that readers do not wait for that.
	// Changes to file and size need both.
	appending sync.Mutex

	mu   sync.Mutex
	file *os.File
	size int64
	key  ed25519.PublicKey
	// ended is closed when no more will come, and failure then says why, unless the shipment is complete.
	ended   chan struct{}
	failure error
	// readers are woken whenever there is more to read, or the spool has ended.
	readers []chan<- struct{}
}

func newSpool(dir string, room *spoolRoom) *spool {
	return &spool{dir: dir, room: room, ended: make(chan struct{})}
}

// spoolRoom keeps all spools together to half of the disk that the store can spare.
type spoolRoom struct {
	spare func() int64
	used  atomic.Int64
}

func (r *spoolRoom) check(more int) error {
	if r.used.Load()+2*int64(more) > r.spare() {
		return syscall.ENOSPC
	}
	return nil
}

// add makes a part of body. It is for the origin.
func (sp *spool) add(secret ed25519.PrivateKey, kind byte, body []byte) error {
	p, digest := part(append(make([]byte, partHeader, partHeader+len(body)), body...)), sha256.Sum256(body)
	binary.LittleEndian.PutUint32(p[8:], uint32(len(body)))
	p[kindAt] = kind
	sp.appending.Lock()
	defer sp.appending.Unlock()
	copy(p.signature(), ed25519.Sign(secret, statement(sp.size, kind, digest)))
	binary.LittleEndian.PutUint64(p, xxh3.HashSeed(p[8:], uint64(sp.size)))
	return sp.write(p)
}

// take adds a part that came from another node, if it is the next one. A failure of this node's disk ends the spool.
func (sp *spool) take(offset int64, part []byte) error {
	if err := checkPart(part, offset); err != nil {
		return err
	}
	sp.appending.Lock()
	defer sp.appending.Unlock()
	if offset == sp.size {
		_ = sp.write(part)
	}
	return nil
}

func (sp *spool) write(p part) (err error) {
	if err = cmp.Or(sp.room.check(len(p)), sp.open()); err == nil {
		_, err = sp.file.WriteAt(p, sp.size)
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if err != nil {
		sp.endLocked(fmt.Errorf("keep a shipment: %w", err))
	}
	if isClosed(sp.ended) {
		return cmp.Or(sp.failure, errEnded)
	}
	if sp.size == 0 && p.kind() == partKey && len(p.body()) == ed25519.PublicKeySize {
		sp.key = slices.Clone(p.body())
	}
	sp.room.used.Add(int64(len(p)))
	if sp.size += int64(len(p)); p.kind() == partEnd {
		sp.endLocked(nil)
	}
	sp.wakeReaders()
	return nil
}

// open makes the file for the first part.
func (sp *spool) open() (err error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if isClosed(sp.ended) {
		return errEnded
	}
	if sp.file == nil {
		sp.file, err = atomicfile.Anonymous(sp.dir)
	}
	return err
}

// end says that the shipment is complete, or else why it never will be. Only the first call counts.
func (sp *spool) end(failure error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.endLocked(failure)
}

func (sp *spool) endLocked(failure error) {
	if !isClosed(sp.ended) {
		sp.failure = failure
		close(sp.ended)
		sp.wakeReaders()
	}
}

func (sp *spool) wakeReaders() {
	for _, reader := range sp.readers {
		wake(reader)
	}
}

// notify wakes a reader until stop is called.
func (sp *spool) notify(reader chan<- struct{}) (stop func()) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.readers = append(sp.readers, reader)
	return func() {
		sp.mu.Lock()
		defer sp.mu.Unlock()
		at := slices.Index(sp.readers, reader)
		sp.readers = slices.Delete(sp.readers, at, at+1)
	}
}

// isAwaited reports whether more may come, and a reader wants to know.
func (sp *spool) isAwaited() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return len(sp.readers) > 0 && !isClosed(sp.ended)
}

// extent is how far a spool has come.
type extent struct {
	size    int64
	ended   bool
	failure error
}

func (sp *spool) extent() extent {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return extent{sp.size, isClosed(sp.ended), sp.failure}
}

// await returns once there is a part at offset, or the spool has ended.
func (sp *spool) await(ctx context.Context, offset int64) (extent, error) {
	more := make(chan struct{}, 1)
	defer sp.notify(more)()
	for {
		if now := sp.extent(); now.size > offset || now.ended {
			return now, nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			return extent{}, ctx.Err()
		}
	}
}

// read returns the part at an offset below the size, in buf if it fits.
func (sp *spool) read(offset int64, buf []byte) (part, error) {
	var header [partHeader]byte
	if _, err := sp.file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	size := partHeader + int(binary.LittleEndian.Uint32(header[8:]))
	if size > maxPart {
		return nil, errBadPart
	}
	p := slices.Grow(buf[:0], size)[:size]
	if _, err := sp.file.ReadAt(p, offset); err != nil {
		return nil, err
	}
	return p, checkPart(p, offset)
}

// close gives the space back. Reads fail from then on.
func (sp *spool) close() {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.endLocked(errors.New("the shipment was dropped"))
	if sp.file != nil {
		_ = sp.file.Close()
		sp.room.used.Add(-sp.size)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
