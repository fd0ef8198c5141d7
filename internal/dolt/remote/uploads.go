package remote

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Limits on files that were uploaded and are not yet part of the database.
const (
	maxUploads     = 1024
	maxUploadBytes = 256 << 30
	// uploadIdle is how long they are kept after their user's last upload to the database.
	uploadIdle = 6 * time.Hour
	// uploadGrace is how long they are kept even if others need the room.
	uploadGrace = time.Minute
	// maxWholeFor bounds upload.wholeFor. A connection that is forgotten only checks again.
	maxWholeFor = 256
	// smallUpload is the size up to which a file stays in memory.
	smallUpload = 256 << 10
)

type uploadKey struct {
	database, user string
	id             chunk.Addr
}

// upload is a file in memory, or on disk without a name. Either way the garbage collector frees it after its last
// reader, and a crash leaves nothing behind.
type upload struct {
	*tablefile.File
	key  uploadKey
	size int64
	// uploads.mu guards these. An added file was whole when it was checked: each child of its chunks was in an added
	// file or in the store.
	added         bool
	used, checked time.Time
	// unclaimed counts the pushes that have sent the file and have yet to add it. Twins send the same one.
	unclaimed int
	// wholeFor has the connections that have found it whole since then. It may build on chunks that only their sessions keep.
	wholeFor map[connection]bool
	// doubted says that a collection may have taken such a child since.
	doubted atomic.Bool
	// tried is set once a Commit that names the file may have made an entry.
	tried atomic.Bool
}

type uploads struct {
	dir   string
	mu    sync.Mutex
	files map[uploadKey]*upload
	// arriving counts the transfers in progress.
	arriving struct{ files, bytes int64 }
}

func newUploads(dir string) *uploads { return &uploads{dir: dir, files: make(map[uploadKey]*upload)} }

// receive reads a file of size bytes, and its index.
func (u *uploads) receive(key uploadKey, size int64, body io.Reader) error {
	if err := u.reserve(size); err != nil {
		return err
	}
	file, err := u.store(size, body)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arriving.files--
	u.arriving.bytes -= size
	if err != nil {
		return err
	}
	if known := u.files[key]; known == nil {
		u.files[key] = &upload{File: file, key: key, size: size}
	} else if !known.added && !known.tried.Load() {
		u.files[key] = &upload{File: file, key: key, size: size, unclaimed: known.unclaimed}
	}
	u.files[key].unclaimed++
	for _, other := range u.files {
		if other.key.database == key.database && other.key.user == key.user && (other.key == key || !other.added) {
			other.used = time.Now()
		}
	}
	return nil
}

// reserve makes room by dropping what failed pushes left behind, oldest first.
func (u *uploads) reserve(size int64) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for {
		total := u.arriving.bytes + size
		var oldest *upload
		for _, file := range u.files {
			total += file.size
			if oldest == nil || file.used.Before(oldest.used) {
				oldest = file
			}
		}
		if total <= maxUploadBytes && int64(len(u.files))+u.arriving.files < maxUploads {
			u.arriving.files++
			u.arriving.bytes += size
			return nil
		}
		if oldest == nil || time.Since(oldest.used) < uploadGrace {
			return status.Errorf(codes.ResourceExhausted,
				"the pushes in progress are over the limit of %d files or %d GiB",
				maxUploads, maxUploadBytes>>30)
		}
		delete(u.files, oldest.key)
	}
}

func (u *uploads) store(size int64, body io.Reader) (*tablefile.File, error) {
	if size <= smallUpload {
		var data bytes.Buffer
		data.Grow(int(size) + bytes.MinRead)
		if err := copyExactly(&data, body, size); err != nil {
			return nil, err
		}
		return tablefile.Open(bytes.NewReader(data.Bytes()), size)
	}
	if err := os.MkdirAll(u.dir, 0o700); err != nil {
		return nil, err
	}
	temporary, err := atomicfile.Anonymous(u.dir)
	if err != nil {
		return nil, err
	}
	var file *tablefile.File
	if err = disk.CheckScratch(disk.System, u.dir, size); err == nil {
		err = copyExactly(disk.Scratch(temporary, u.dir), body, size)
	}
	if err == nil {
		file, err = tablefile.Open(temporary, size)
	}
	if err != nil {
		return nil, errors.Join(err, temporary.Close())
	}
	return file, nil
}

func copyExactly(to io.Writer, from io.Reader, size int64) error {
	n, err := io.Copy(to, io.LimitReader(from, size+1))
	if err == nil && n != size {
		return status.Errorf(codes.FailedPrecondition,
			"the upload does not have the %d bytes that were announced", size)
	}
	return err
}

// named returns those of a user's files that are here, and whether that is all of them.
func (u *uploads) named(database, user string, ids []chunk.Addr) (found fileSet, all bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range ids {
		if file := u.files[uploadKey{database, user, id}]; file != nil {
			found = append(found, file)
		}
	}
	return found, len(found) == len(ids)
}

// added returns the files whose chunks count as present in a database.
func (u *uploads) added(database string) (found fileSet) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, file := range u.files {
		if file.added && file.key.database == database {
			found = append(found, file)
		}
	}
	return found
}

// add takes files that a connection has just found whole.
func (u *uploads) add(files fileSet, by connection) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, file := range files {
		if resent := u.files[file.key]; resent != nil {
			file.unclaimed = resent.unclaimed
		}
		u.files[file.key] = file
		file.added = true
		file.used, file.checked = time.Now(), time.Now()
		if file.doubted.Swap(false) || file.wholeFor == nil || len(file.wholeFor) >= maxWholeFor {
			file.wholeFor = make(map[connection]bool)
		}
		file.wholeFor[by] = true
	}
}

// unproven returns those of some files that may not be whole for a connection.
func (u *uploads) unproven(files fileSet, to connection) fileSet {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(files), func(file *upload) bool { return file.wholeFor[to] && !file.doubted.Load() })
}

// claim notes that one push that sent some files has added them.
func (u *uploads) claim(files fileSet) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, file := range files {
		if present := u.files[file.key]; present != nil {
			present.unclaimed = max(present.unclaimed-1, 0)
		}
	}
}

// dropUnlessAwaited keeps a file that another push is about to add.
func (u *uploads) dropUnlessAwaited(file *upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.files[file.key] == file && file.unclaimed == 0 {
		delete(u.files, file.key)
	}
}

func (u *uploads) drop(files ...*upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, file := range files {
		if u.files[file.key] == file {
			delete(u.files, file.key)
		}
	}
}

func (u *uploads) expire(now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.files, func(_ uploadKey, file *upload) bool { return now.Sub(file.used) > uploadIdle })
	for _, file := range u.files {
		// Until then its push's session keeps what the file builds on.
		file.doubted.Store(file.added && now.Sub(file.checked) > sessionIdle)
	}
}

// fileSet is some uploads, searched in turn.
type fileSet []*upload

func (files fileSet) without(some fileSet) fileSet {
	return slices.DeleteFunc(slices.Clone(files), func(file *upload) bool { return slices.Contains(some, file) })
}

// holder returns a file that lists addr, or nil.
func (files fileSet) holder(addr chunk.Addr) (*upload, error) {
	for _, file := range files {
		if found, err := file.Has(addr); found || err != nil {
			return file, err
		}
	}
	return nil, nil
}

// find returns a chunk and the file that has it, or a *chunk.MissingError.
func (files fileSet) find(addr chunk.Addr) (tablefile.Record, *upload, error) {
	for _, file := range files {
		if record, found, err := file.Find(addr); found || err != nil {
			return record, file, err
		}
	}
	return tablefile.Record{}, nil, chunk.Missing(addr)
}
