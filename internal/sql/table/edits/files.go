package edits

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
)

// Files owns the temporary files of one transaction. They have no names, so a crash leaves nothing behind.
// It is safe for concurrent use.
type Files struct {
	// Dir is where they take up room. Empty means the system's directory for temporary files.
	Dir string
	// MaxBytes, if not zero, bounds their total size. A write beyond it fails with an error that wraps ErrTooLarge.
	MaxBytes    int64
	ErrTooLarge error

	total atomic.Int64
	mu    sync.Mutex
	open  map[*file]bool
}

// file is written once, by one goroutine, and then read by any.
type file struct {
	owner  *Files
	disk   *os.File
	out    *disk.ScratchFile
	size   int64
	closed atomic.Bool
}

func (f *Files) create() (*file, error) {
	handle, err := atomicfile.Anonymous(f.Dir)
	if err != nil {
		return nil, err
	}
	created := &file{owner: f, disk: handle, out: disk.Scratch(handle, f.Dir)}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open == nil {
		f.open = make(map[*file]bool)
	}
	f.open[created] = true
	return created, nil
}

// Size is the number of bytes in the files that are open.
func (f *Files) Size() int64 { return f.total.Load() }

// Close frees all files, after which no Map that has edits in them can be read. f may be used again.
func (f *Files) Close() {
	f.mu.Lock()
	open := f.open
	f.open = nil
	f.mu.Unlock()
	for file := range open {
		file.close()
	}
}

// Write implements io.Writer.
func (f *file) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	total := f.owner.total.Add(int64(len(data)))
	if limit := f.owner.MaxBytes; limit > 0 && total > limit {
		return 0, fmt.Errorf("%w: the limit is %d bytes of temporary files", f.owner.ErrTooLarge, limit)
	}
	return f.out.Write(data)
}

func (f *file) close() {
	f.owner.mu.Lock()
	delete(f.owner.open, f)
	f.owner.mu.Unlock()
	if !f.closed.Swap(true) {
		disk.CloseScratch(f.disk)
		f.owner.total.Add(-f.size)
	}
}
