package disktest

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// Unjournalled fails as a filesystem without a journal does. When the sync of a directory fails, its new names count as
// clean: later syncs succeed, but the disk lacks each name until it is given again.
type Unjournalled struct {
	disk.FS
	// Fails is asked at each sync of a directory that has new names, by one goroutine at a time.
	Fails func(dir string) bool

	mu sync.Mutex
	// isStranded has the paths that the disk lacks. It is false for those that the next sync writes.
	isStranded map[string]bool
}

// Lacks reports whether a power loss would take a name away, or give it an older file.
func (u *Unjournalled) Lacks(path string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, lacks := u.isStranded[path]; lacks {
			return true
		}
	}
	return false
}

func (u *Unjournalled) named(path string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isStranded == nil {
		u.isStranded = map[string]bool{}
	}
	u.isStranded[path] = false
}

// Create implements disk.FS.
func (u *Unjournalled) Create(path string) (disk.File, error) {
	defer u.named(path)
	return u.FS.Create(path)
}

// Rename implements disk.FS.
func (u *Unjournalled) Rename(from, to string) error {
	defer u.named(to)
	return u.FS.Rename(from, to)
}

// MkdirAll implements disk.FS, for one new directory at a time.
func (u *Unjournalled) MkdirAll(dir string, permissions fs.FileMode) error {
	if _, err := u.Stat(dir); err != nil {
		defer u.named(dir)
	}
	return u.FS.MkdirAll(dir, permissions)
}

// OpenDir implements disk.FS.
func (u *Unjournalled) OpenDir(dir string) (disk.File, error) {
	handle, err := u.FS.OpenDir(dir)
	return unjournalledDir{handle, u, dir}, err
}

type unjournalledDir struct {
	disk.File
	on   *Unjournalled
	path string
}

func (d unjournalledDir) Sync() error {
	d.on.mu.Lock()
	defer d.on.mu.Unlock()
	var due []string
	for path, isStranded := range d.on.isStranded {
		if !isStranded && filepath.Dir(path) == d.path {
			due = append(due, path)
		}
	}
	if len(due) > 0 && d.on.Fails(d.path) {
		for _, path := range due {
			d.on.isStranded[path] = true
		}
		return syscall.EIO
	}
	for _, path := range due {
		delete(d.on.isStranded, path)
	}
	return d.File.Sync()
}
