package boxes

import (
	"cmp"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
)

// ring is a file in which new bytes take the place of the oldest. It has no name, so no later process reads it, and it is
// never synced. A position counts all bytes that came before. It is safe for concurrent use.
type ring struct {
	// overdue counts the writes that their callers have given up, and that have not ended.
	overdue atomic.Int32

	dir string

	mu sync.Mutex
	// file is opened by the first write, which also settles the size.
	file *os.File
	size int64
	end  atomic.Int64
	// taken is read without mu, which a slow disk may hold.
	taken atomic.Int64
}

// writePatience is short, since a search can do without the file.
const writePatience = time.Second

// write returns the position of data, or -1. It keeps data.
func (r *ring) write(data []byte) int64 {
	if r.overdue.Load() > 0 {
		return -1
	}
	written := make(chan int64, 1)
	go func() { written <- r.writeInTurn(data) }()
	select {
	case position := <-written:
		return position
	case <-time.After(writePatience):
		r.overdue.Add(1)
		go func() {
			<-written
			r.overdue.Add(-1)
		}()
		return -1
	}
}

func (r *ring) writeInTurn(data []byte) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	length := int64(len(data))
	if r.file == nil && !r.open() || length > r.size {
		return -1
	}
	position := r.end.Load()
	if position%r.size+length > r.size {
		position += r.size - position%r.size
	}
	if disk.CheckScratch(disk.System, r.dir, length) != nil { // the node's data needs the room more
		r.empty()
		return -1
	}
	r.end.Store(position + length)
	r.taken.Store(min(r.size, r.taken.Load()+length))
	// No other write begins while one hangs, so a late one finds its place unused.
	file, offset := r.file, position%r.size
	if disk.OnScratch(func() (err error) { _, err = file.WriteAt(data, offset); return err }) != nil {
		return -1
	}
	return position
}

// Bytes implements disk.Spare.
func (r *ring) Bytes() int64 { return r.taken.Load() }

// Empty implements disk.Spare.
func (r *ring) Empty() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.empty()
}

// empty goes on by a whole turn, which outdates every position.
func (r *ring) empty() {
	if r.taken.Load() == 0 {
		return
	}
	if r.end.Add(r.size); disk.OnScratch(func() error { return r.file.Truncate(0) }) == nil {
		r.taken.Store(0)
	}
}

func (r *ring) open() bool {
	const shareOfFree = 10
	if free, _, err := disk.System.Space(cmp.Or(r.dir, os.TempDir())); err == nil {
		r.size = min(r.size, int64(free/shareOfFree))
	}
	var err error
	r.file, err = atomicfile.Anonymous(r.dir)
	return err == nil
}

// read takes a position within what a write was given. It fails if that has been overwritten, even meanwhile.
func (r *ring) read(into []byte, position int64) bool {
	_, err := r.file.ReadAt(into, position%r.size)
	return err == nil && r.end.Load() <= position+r.size
}
