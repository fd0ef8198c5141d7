// Package stamp is a throwaway: it notes moments in shared memory.
package stamp

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

var slots [][4]int64
var n atomic.Int64
var Name = "gen"

func On(v string) bool { return strings.Contains(os.Getenv(v), Name[:3]) }

func init() {
	size := 64 << 20
	if len(os.Args) > 3 && os.Args[1] == "serve" {
		Name, size = filepath.Base(filepath.Dir(os.Args[3])), 2<<20
	}
	if On("X_SLICE") {
		for range 2 {
			tasks, _ := os.ReadDir("/proc/self/task")
			for _, t := range tasks {
				id, _ := strconv.Atoi(t.Name())
				if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: 300_000}, 0); err != nil { println(err.Error()) }
			}
		}
	}
	if On("X_BALLAST") {
		Ballast = make([]byte, 512<<20)
	}
	dir := os.Getenv("X_STAMPS")
	if dir == "" {
		return
	}
	f, _ := os.Create(filepath.Join(dir, Name))
	f.Truncate(int64(size))
	m, _ := unix.Mmap(int(f.Fd()), 0, size, 3, unix.MAP_SHARED|unix.MAP_POPULATE)
	clear(m)
	slots = unsafe.Slice((*[4]int64)(unsafe.Pointer(&m[0])), size/32)
}

var Ballast []byte

func Mark(kind byte, pos uint64) { At(kind, pos, time.Now(), 0) }
func At(kind byte, pos uint64, t time.Time, extra int64) {
	if i := n.Add(1) - 1; i < int64(len(slots)) {
		k := int64(kind)
		if writeBarrier.enabled {
			k += 256
		}
		slots[i] = [4]int64{k, int64(pos), t.UnixNano(), extra}
	}
}
