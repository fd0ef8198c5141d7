package remote

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// The root store's file has two buckets. Chunks maps an address to its bytes. Pins maps
// "database NUL user NUL host NUL port" to root(20) unix-nanoseconds(8).
const (
	rootStoreName = "roots.v1.db"
	chunksBucket  = "chunks"
	pinsBucket    = "claims"
)

var errRootStoreDamaged = errors.New("the roots kept for Dolt clients were damaged, and are made afresh")

// rootStore keeps the chunks of the roots that were served, outside the store and its collection: their ref maps, and
// on a primary the commits and tags that they name, without anything under those. It is a bbolt file that is opened on
// its first use, and starts empty again once it is found damaged.
type rootStore struct {
	path string
	// discards counts how often that has happened.
	discards atomic.Uint64

	// watch sees the writes, of which opening the file is one.
	watch  disk.Watch
	isOpen atomic.Bool

	mu sync.Mutex
	db *bolt.DB
}

func newRootStore(dir string) *rootStore { return &rootStore{path: filepath.Join(dir, rootStoreName)} }

// update fails with disk.ErrHung rather than wait for ever. work may then still run.
func (s *rootStore) update(work func(chunks, pins *bolt.Bucket) error) error {
	return s.write(func() error { return s.with((*bolt.DB).Update, work) })
}

func (s *rootStore) view(work func(chunks, pins *bolt.Bucket) error) error {
	if !s.isOpen.Load() {
		if err := s.write(func() error { _, err := s.open(); return err }); err != nil {
			return err
		}
	}
	return s.with((*bolt.DB).View, work)
}

func (s *rootStore) write(call func() error) error {
	return s.watch.Await(func() error { return s.watch.Call(call) })
}

// with runs a transaction: begin is (*bolt.DB).View or (*bolt.DB).Update.
func (s *rootStore) with(
	begin func(*bolt.DB, func(*bolt.Tx) error) error, work func(chunks, pins *bolt.Bucket) error,
) error {
	db, err := s.open()
	if err != nil {
		return err
	}
	err = catchDamage(func() error {
		return begin(db, func(tx *bolt.Tx) error {
			return work(tx.Bucket([]byte(chunksBucket)), tx.Bucket([]byte(pinsBucket)))
		})
	})
	if errors.Is(err, errRootStoreDamaged) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.db == db {
			err = errors.Join(err, s.discard())
		}
	}
	return err
}

// catchDamage is needed because bbolt panics on a bad page, and faults on a file that is cut short.
func catchDamage(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errRootStoreDamaged, cause)
		}
	}()
	return use()
}

func (s *rootStore) open() (*bolt.DB, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db != nil {
		return s.db, nil
	}
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return nil, err
	}
	err := catchDamage(s.prepare)
	if errors.Is(err, errRootStoreDamaged) && s.discard() == nil {
		err = catchDamage(s.prepare)
	}
	if _, system := errors.AsType[syscall.Errno](err); system || errors.Is(err, bolterrors.ErrTimeout) {
		return nil, errors.Join(fmt.Errorf("open %s: %w", s.path, err), s.close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s, which is now discarded: %w", s.path, err), s.discard())
	}
	s.isOpen.Store(true)
	return s.db, nil
}

func (s *rootStore) prepare() (err error) {
	// The list of free pages is saved, or bbolt would rebuild it on a goroutine whose panic nothing can catch.
	options := &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType}
	if s.db, err = bolt.Open(s.path, 0o600, options); err != nil {
		return err
	}
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return s.db.Update(func(tx *bolt.Tx) error {
		if err := checkAcyclic(tx, file); err != nil {
			return err
		}
		_, chunksErr := tx.CreateBucketIfNotExists([]byte(chunksBucket))
		_, pinsErr := tx.CreateBucketIfNotExists([]byte(pinsBucket))
		return cmp.Or(chunksErr, pinsErr)
	})
}

// discard does not wait for the file to close, as a panic may have left bbolt's locks held. The caller holds mu.
func (s *rootStore) discard() error {
	if db := s.db; db != nil {
		go func() { _ = db.Close() }()
	}
	s.db = nil
	s.isOpen.Store(false)
	s.discards.Add(1)
	return os.Remove(s.path)
}

// close is for when no transaction can be running.
func (s *rootStore) close() error {
	db := s.db
	s.db = nil
	s.isOpen.Store(false)
	if db == nil {
		return nil
	}
	return db.Close()
}
