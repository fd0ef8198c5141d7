// Package files is a locked directory of numbered, append-only files that live as long as someone holds them.
package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ErrCorrupt marks damage found on disk.
var ErrCorrupt = chunk.ErrDamagedStore

// Version is the format of every file in a directory.
const Version = 1

// LockName is a file that stays behind in any directory that was locked.
const LockName = "LOCK"

// Dir is safe for concurrent use.
type Dir struct {
	*locked
	isImpatient bool
}

type locked struct {
	fs     disk.FS
	watch  disk.Watch
	path   string
	lock   io.Closer
	self   disk.File
	lastID atomic.Uint32
	// bytes is the sum over the files that are held.
	bytes atomic.Int64
	names newNames

	// mu orders removals before Close: afterwards the names may belong to another process.
	mu     sync.RWMutex
	closed bool

	// swapping is held while a small file is replaced or checked, and guards checksums.
	swapping sync.Mutex
	// checksums has those of the small files, as they were last read or swapped.
	checksums map[string]uint32
}

// Lock creates the directory if need be, and locks it.
func Lock(filesystem disk.FS, path string) (*Dir, error) {
	if err := makeDir(filesystem, path); err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	lock, err := filesystem.Lock(filepath.Join(path, LockName))
	if cannotCreate := (*fs.PathError)(nil); errors.As(err, &cannotCreate) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%s is locked: another node is using it (%w)", path, err)
	}
	d := &Dir{locked: &locked{path: path, lock: lock, checksums: map[string]uint32{}}}
	d.fs = d.watch.Over(filesystem, path)
	if d.self, err = d.fs.OpenDir(path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d.names.away, d.names.inDoubt = map[Name]Name{}, map[Name]bool{}
	found, err := d.List()
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	for _, name := range found {
		d.lastID.Store(max(d.lastID.Load(), name.ID))
	}
	return d, nil
}

// Watch sees all that is written here.
func (d *Dir) Watch() *disk.Watch { return &d.watch }

// Impatient returns the same directory, for files whose writes fail with disk.ErrHung rather than wait for ever.
func (d *Dir) Impatient() *Dir { return &Dir{d.locked, true} }

// await makes a call that writes to the disk. After disk.ErrHung it may still be running.
func (d *Dir) await(call func() error) error {
	if d.isImpatient {
		return d.watch.Await(call)
	}
	return call()
}

// makeDir is a durable MkdirAll.
func makeDir(filesystem disk.FS, path string) error {
	parent := filepath.Dir(path)
	if _, err := filesystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeDir(filesystem, parent); err != nil {
		return err
	}
	if err := filesystem.MkdirAll(path, 0o750); err != nil {
		return err
	}
	if err := disk.SyncDir(filesystem, parent); err != nil {
		return errors.Join(err, filesystem.Remove(path)) // or the next try would take it for durable
	}
	return nil
}

// Close unlocks the directory. Files that are still held stay readable, and none is removed from now on.
func (d *Dir) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return errors.Join(d.self.Close(), d.lock.Close())
}

// Bytes is the size of all files that are held, whether or not they still have names.
func (d *Dir) Bytes() int64 { return d.bytes.Load() }

// Sync makes the directory's names durable.
func (d *Dir) Sync() error {
	return d.whileOpen(d.syncNames)
}

// Settle makes durable the files that were found here, and the directory's own name. A program that has just moved or
// copied them into place has left all that in the page cache, with their owners and modes. This vouches for no bytes whose
// sync has failed, but no manifest counts those.
func (d *Dir) Settle(found []*File) error {
	_ = disk.SyncDir(d.fs, filepath.Dir(d.path)) // it may be closed to this account
	for _, f := range found {
		handle, err := d.fs.Open(d.join(f.String()))
		if errors.Is(err, fs.ErrNotExist) {
			continue // it has a stand-in
		} else if err != nil {
			return err
		}
		if err := errors.Join(handle.Sync(), handle.Close()); err != nil {
			return err
		}
	}
	return nil
}

// whileOpen changes no names in a directory that has taken this one's place.
func (d *Dir) whileOpen(change func() error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return fs.ErrClosed
	}
	if err := disk.CheckNamed(d.fs, d.path, d.self); err != nil {
		return err
	}
	return change()
}

// CheckNamed fails with disk.ErrDisplaced unless the directory and each of held are still under their names.
func (d *Dir) CheckNamed(held []*File) error {
	err := disk.CheckNamed(d.fs, d.path, d.self)
	for i := 0; err == nil && i < len(held); i++ {
		err = disk.CheckNamed(d.fs, d.join(held[i].String()), held[i].handle)
	}
	return err
}

// CheckUnchanged fails with disk.ErrDisplaced if a small file is not as ReadAll or Swap left it.
func (d *Dir) CheckUnchanged(name string) error {
	d.swapping.Lock()
	defer d.swapping.Unlock()
	content, err := d.read(name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && Checksum(0, content) != d.checksums[name] {
		return fmt.Errorf("%s %w", d.join(name), disk.ErrDisplaced)
	}
	return nil
}

// IsNumbered reports whether List would return a file of that name.
func IsNumbered(name string) bool {
	_, ok := parseName(name)
	return ok
}

// List returns the numbered files. Other names are not ours, and are left alone.
func (d *Dir) List() ([]Name, error) {
	texts, err := d.fs.List(d.path)
	var names []Name
	for _, text := range texts {
		if name, ok := parseName(text); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// Remove deletes a file, if it exists.
func (d *Dir) Remove(name string) error {
	err := d.whileOpen(func() error { return d.fs.Remove(d.join(name)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ReadAll returns the content of a small file.
func (d *Dir) ReadAll(name string) ([]byte, error) {
	d.swapping.Lock()
	defer d.swapping.Unlock()
	content, err := d.read(name)
	d.checksums[name] = Checksum(0, content)
	return content, err
}

func (d *Dir) read(name string) ([]byte, error) {
	handle, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(handle)
	return content, errors.Join(err, handle.Close())
}

// Swap replaces the content of a small file in one step. It first syncs the directory, so that every file which the new
// content names is durable before it. If it fails with swapped set, a crash may leave either content.
func (d *Dir) Swap(name string, content []byte) (swapped bool, err error) {
	err = d.whileOpen(func() error {
		draft, err := disk.WriteDraft(d.fs, d.join(name), content)
		if err != nil {
			return err
		}
		if err := d.syncNames(); err != nil {
			return err
		}
		if err := d.replace(name, draft, content); err != nil {
			return err
		}
		swapped = true
		return d.syncNames()
	})
	return swapped, err
}

// Restate makes the content of a small file durable, which the last process may have failed to. It takes a mere sync if the
// disk has no room for more.
func (d *Dir) Restate(name string) error {
	content, err := d.ReadAll(name)
	if err != nil {
		return err
	}
	if swapped, err := d.Swap(name, content); swapped {
		return err
	}
	return d.Sync()
}

func (d *Dir) replace(name, draft string, content []byte) error {
	d.swapping.Lock()
	defer d.swapping.Unlock()
	err := d.fs.Rename(draft, d.join(name))
	if err == nil {
		d.checksums[name] = Checksum(0, content)
	}
	return err
}

// Copy is Link for a file that may have lost its name, or may still grow. It takes the first size bytes.
func (d *Dir) Copy(f *File, size int64) error {
	copied, err := d.fs.Create(d.join(f.String()))
	if err != nil {
		return err
	}
	d.lastID.Store(max(d.lastID.Load(), f.ID))
	_, err = io.CopyN(copied, io.NewSectionReader(f, 0, size), size)
	return errors.Join(err, copied.Sync(), copied.Close())
}

// Link gives the directory a sealed file of another one, by a hard link if the filesystem allows. Only its first size
// bytes count. What a failed write has left after them may be unreadable, and a backup must not have that.
func (d *Dir) Link(f *File, size int64) error {
	if _, err := io.Copy(io.Discard, io.NewSectionReader(f, size, math.MaxInt64-size)); err != nil {
		return d.Copy(f, size)
	}
	return disk.LinkOrCopy(d.fs, f.dir.join(f.String()), d.join(f.String()))
}

func (d *Dir) join(name string) string { return filepath.Join(d.path, name) }
