// Package disk is the filesystem as the store and the primaries' log use it. Tests put one in its place that is in
// memory, and can fail or lose power: see package disktest.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// FS has the functions of package os that bear the same names, and a few more.
type FS interface {
	// Create replaces a file of that name, so that other links to it keep their contents.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// OpenReadWrite creates the file if it is missing.
	OpenReadWrite(name string) (File, error)
	// OpenDir gives a File that can only be synced and closed.
	OpenDir(name string) (File, error)
	Stat(name string) (fs.FileInfo, error)
	// List gives the names in a directory.
	List(dir string) ([]string, error)
	Link(from, to string) error
	Rename(from, to string) error
	Remove(name string) error
	RemoveAll(name string) error
	MkdirAll(dir string, permissions fs.FileMode) error
	// Lock fails if any process holds the file. Only a failure to create it is an *fs.PathError.
	Lock(name string) (io.Closer, error)
	// Space gives the bytes that are free for this user, and the size of the filesystem.
	Space(dir string) (free, total uint64, err error)
}

// File is an open file.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	Sync() error
	// SyncData is Sync without the file's times.
	SyncData() error
	// WriteBack has the disk begin to write the file up to an offset. It promises nothing.
	WriteBack(offset int64) error
	// Fd is NoDescriptor for a file that the operating system does not have.
	Fd() uintptr
}

// NoDescriptor is also what a closed *os.File has.
const NoDescriptor = ^uintptr(0)

// System is the real filesystem.
var System FS = system{}

type system struct{}

type systemFile struct {
	*os.File
	// fd is kept, since each call of the File's own Fd may be a system call.
	fd uintptr
}

func (f systemFile) Fd() uintptr { return f.fd }

func (f systemFile) SyncData() error { return unix.Fdatasync(int(f.fd)) }

// WriteBack relies on sync_file_range only under ext4. Some other filesystems accept it and do nothing.
func (f systemFile) WriteBack(offset int64) error {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.fd), &stat) == nil && stat.Type == unix.EXT4_SUPER_MAGIC {
		err := unix.SyncFileRange(int(f.fd), 0, offset, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
		if !errors.Is(err, unix.ENOSYS) {
			return err
		}
	}
	return f.SyncData()
}

func open(name string, flags int) (File, error) {
	file, err := os.OpenFile(name, flags, 0o660) //nolint:gosec // a backup's reader may be in the group
	if err != nil {
		return nil, err
	}
	return systemFile{file, file.Fd()}, nil
}

func (system) Create(name string) (File, error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	file, err := open(name, flags)
	if !errors.Is(err, fs.ErrExist) {
		return file, err
	}
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return open(name, flags)
}

func (system) Open(name string) (File, error)          { return open(name, os.O_RDONLY) }
func (system) OpenReadWrite(name string) (File, error) { return open(name, os.O_RDWR|os.O_CREATE) }
func (system) OpenDir(name string) (File, error)       { return open(name, os.O_RDONLY) }
func (system) Stat(name string) (fs.FileInfo, error)   { return os.Stat(name) }
func (system) Rename(from, to string) error            { return os.Rename(from, to) }
func (system) Remove(name string) error                { return os.Remove(name) }
func (system) RemoveAll(name string) error             { return os.RemoveAll(name) }
func (system) MkdirAll(dir string, permissions fs.FileMode) error {
	return os.MkdirAll(dir, permissions)
}

func (system) Link(from, to string) error {
	_ = hideFromOthers(from) // if it is absent, Link says so
	return os.Link(from, to)
}

func hideFromOthers(name string) error {
	const others = 0o007
	info, err := os.Stat(name)
	if err != nil || info.Mode()&others == 0 || info.Mode()&fs.ModeSticky != 0 { // a sticky directory is a shared one
		return err
	}
	return os.Chmod(name, info.Mode()&^others)
}

func (system) List(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (system) Space(dir string) (free, total uint64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(dir, &stat)
	return uint64(stat.Frsize) * stat.Bavail, uint64(stat.Frsize) * stat.Blocks, err
}

// locked has the names that this process holds. A lock of fcntl keeps out only other processes, and even ends when
// its holder closes any descriptor of the file.
var locked sync.Map

type lock struct{ file *os.File }

// Lock also closes the file's directory to other accounts, if it may. The directory can have been made beforehand, and
// can have files that an earlier release left readable.
func (system) Lock(name string) (io.Closer, error) {
	_ = hideFromOthers(filepath.Dir(name))
	if _, held := locked.LoadOrStore(name, true); held {
		return nil, errors.New("this process holds the lock")
	}
	file, err := os.Create(name) //nolint:gosec // the caller chooses its own directory
	if err != nil {
		locked.Delete(name)
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		_ = lock{file}.Close()
		return nil, err
	}
	return lock{file}, nil
}

// LockShared fails while another process has the Lock of a file, and then keeps any from getting it. It writes nothing,
// so a file that is absent, or that cannot be read, stays unlocked.
func LockShared(name string) (io.Closer, error) {
	file, err := os.Open(name) //nolint:gosec // the caller chooses its own directory
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); errors.Is(err, unix.EAGAIN) {
		return nil, errors.Join(ErrLocked, file.Close())
	}
	return file, nil // no node runs on a filesystem that has no locks
}

// ErrLocked is LockShared's refusal.
var ErrLocked = errors.New("another process has the lock")

func (l lock) Close() error {
	defer locked.Delete(l.file.Name())
	return l.file.Close()
}

// LinkOrCopy copies where there can be no link, as between two filesystems.
func LinkOrCopy(filesystem FS, from, to string) error {
	err := filesystem.Link(from, to)
	if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	source, err := filesystem.Open(from)
	if err != nil {
		return err
	}
	copied, err := filesystem.Create(to)
	if err == nil {
		_, err = io.Copy(copied, source)
		err = errors.Join(err, copied.Sync(), copied.Close())
	}
	return errors.Join(err, source.Close())
}
