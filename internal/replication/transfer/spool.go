package transfer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/store"
)

var errEnded = errors.New("the shipment has ended")

// spool is the parts of a shipment so far, on disk. Each reader has its own offset, so a slow one costs no memory.
type spool struct {
	disk *store.Spool
	// appending is held while a part is made and written. It is apart from mu, so that readers do not wait for that.
	// Changes to size need both.
	appending sync.Mutex
	// commitBytes counts the parts with chunks that have come in a row.
	commitBytes int

	// begun says that there is a part, or an end. Behind a backlog most spools have neither.
	begun atomic.Bool

	mu   sync.Mutex
	size int64
	key  ed25519.PublicKey
	// ended is closed when no more will come, and failure then says why, unless the shipment is complete.
	ended   chan struct{}
	failure error
	// isCut says that it is a complete volume of a copy, and not the last.
	isCut bool
	// readers are woken whenever there is more to read, or the spool has ended.
	readers []chan<- struct{}
}

func newSpool(disk *store.Spool) *spool { return &spool{disk: disk, ended: make(chan struct{})} }

// ownPacksAfter is the size from which the rest of a commit is spooled into pack files, which the store can adopt
// without copying.
const ownPacksAfter = 2 << 20

// addKey begins a spool at its origin with a new public key, and returns the secret for the other parts.
func (sp *spool) addKey() (ed25519.PrivateKey, error) {
	key, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return secret, sp.add(secret, partKey, key)
}

// add signs and appends a new part. Only the shipment's origin calls it.
func (sp *spool) add(secret ed25519.PrivateKey, kind byte, body []byte) error {
	p, digest := newPart(kind, body), sha256.Sum256(body)
	sp.appending.Lock()
	defer sp.appending.Unlock()
	p.sign(secret, sp.size, digest)
	return sp.write(p, false)
}

// take adds a part that came from another node, if it is the next one. A failure of this node's disk ends the spool.
func (sp *spool) take(offset int64, p part) error {
	if err := checkPart(p, offset); err != nil {
		return err
	}
	sp.appending.Lock()
	defer sp.appending.Unlock()
	if offset != sp.size {
		return nil
	}
	sp.commitBytes += len(p)
	if p.kind() != partChunks && p.kind() != partPlace {
		sp.commitBytes = 0
	}
	_ = sp.write(p, sp.commitBytes > ownPacksAfter)
	return nil
}

func (sp *spool) write(p part, hasRecords bool) error {
	err := errEnded
	if !parallel.IsClosed(sp.ended) {
		err = sp.disk.Append(p, hasRecords)
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if err != nil {
		sp.endLocked(fmt.Errorf("keep a shipment: %w", err))
	}
	if parallel.IsClosed(sp.ended) {
		return cmp.Or(sp.failure, errEnded)
	}
	if sp.size == 0 && p.kind() == partKey && len(p.body()) == ed25519.PublicKeySize {
		sp.key = slices.Clone(p.body())
	}
	sp.size += int64(len(p))
	if sp.isCut = p.kind() == partCut; sp.isCut || p.kind() == partEnd {
		sp.endLocked(nil)
	}
	sp.wakeReaders()
	return nil
}

// end says that the shipment is complete, or else why it never will be. Only the first call counts.
func (sp *spool) end(failure error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.endLocked(failure)
}

func (sp *spool) endLocked(failure error) {
	if !parallel.IsClosed(sp.ended) {
		sp.failure = failure
		close(sp.ended)
		sp.wakeReaders()
	}
}

func (sp *spool) wakeReaders() {
	sp.begun.Store(true)
	for _, reader := range sp.readers {
		parallel.Wake(reader)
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
	return len(sp.readers) > 0 && !parallel.IsClosed(sp.ended)
}

// extent is how far a spool has come.
type extent struct {
	size    int64
	ended   bool
	failure error
	isCut   bool
}

func (sp *spool) extent() extent {
	if !sp.begun.Load() {
		return extent{}
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return extent{sp.size, parallel.IsClosed(sp.ended), sp.failure, sp.isCut}
}

// await returns once there is a part at offset, or the spool has ended.
func (sp *spool) await(ctx context.Context, offset int64) (extent, error) {
	more := make(chan struct{}, 1)
	defer sp.notify(more)()
	for {
		if now := sp.extent(); now.size > offset || now.ended {
			return now, nil
		}
		if err := parallel.Await(ctx, more); err != nil {
			return extent{}, err
		}
	}
}

// read returns the part at an offset below the size, in buf if it fits.
func (sp *spool) read(offset int64, buf []byte) (part, error) {
	var header [partHeader]byte
	if err := sp.disk.Read(header[:], offset); err != nil {
		return nil, err
	}
	size := partHeader + int(binary.LittleEndian.Uint32(header[8:]))
	if size > maxPart {
		return nil, errBadPart
	}
	p := slices.Grow(buf[:0], size)[:size]
	if err := sp.disk.Read(p, offset); err != nil {
		return nil, err
	}
	return p, checkPart(p, offset)
}

// close gives the space back. Reads fail from then on.
func (sp *spool) close() {
	sp.end(errors.New("the shipment was dropped"))
	sp.disk.Close()
}
