package files

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/rawio"
)

// Kind is what a file holds, and the extension of its name.
type Kind string

// The kinds of file.
const (
	Pack  Kind = "pack"
	Index Kind = "index"
	Refs  Kind = "refs"
	Log   Kind = "log"
)

// Name identifies a file. No two files of a directory have the same ID.
type Name struct {
	ID   uint32
	Kind Kind
}

func (n Name) String() string { return fmt.Sprintf("%08d.%s", n.ID, n.Kind) }

// MarshalText gives the form of String.
func (n Name) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText undoes MarshalText.
func (n *Name) UnmarshalText(text []byte) error {
	name, ok := parseName(string(text))
	if !ok {
		return fmt.Errorf("%q is not the name of a data file", text)
	}
	*n = name
	return nil
}

func parseName(text string) (Name, bool) {
	number, extension, _ := strings.Cut(text, ".")
	id, err := strconv.ParseUint(number, 10, 32)
	name := Name{ID: uint32(id), Kind: Kind(extension)}
	known := name.Kind == Pack || name.Kind == Index || name.Kind == Refs || name.Kind == Log
	return name, err == nil && known && name.String() == text
}

// File is an open file. When its last holder releases it, it is closed and removed.
type File struct {
	Name
	dir *Dir
	// handle is nil for a file that is opened on demand.
	handle disk.File
	syncer disk.Syncer
	mapped []byte
	holds  atomic.Int32
	// counted is its share of Dir.Bytes.
	counted atomic.Int64
}

// Open opens a sealed file of which only the Name is set, and gives the caller a hold on it.
func (d *Dir) Open(f *File) error {
	handle, err := d.fs.Open(d.join(f.String()))
	if errors.Is(err, fs.ErrNotExist) {
		return f.Damaged("it is missing")
	} else if err != nil {
		return err
	}
	f.dir, f.handle = d, handle
	f.Hold()
	size, _ := f.Size() // the count is only for estimates
	f.count(size)
	return nil
}

func (f *File) count(bytes int64) {
	f.counted.Add(bytes)
	f.dir.bytes.Add(bytes)
}

// OpenOnDemand is Open for a file that should take a descriptor only during a read. Only ReadAt, Fill and Size work on it.
func (d *Dir) OpenOnDemand(f *File) error {
	if err := d.Open(f); err != nil {
		return err
	}
	err := f.handle.Close()
	f.handle = nil
	return err
}

// OpenLimit is how many files the process may have open.
func OpenLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Hold keeps the file until a matching Release. The caller must know that it is held already.
func (f *File) Hold() { f.holds.Add(1) }

// Holds counts the holds that are not yet released.
func (f *File) Holds() int { return int(f.holds.Load()) }

// Release gives up one hold.
func (f *File) Release() {
	if f.holds.Add(-1) > 0 {
		return
	}
	f.dir.watch.Tidy(f.remove) // the last holder may be a query
}

// remove leaves a stray file at worst if anything fails, which the next start removes.
func (f *File) remove() {
	f.unmap()
	if f.handle != nil {
		_ = f.handle.Close()
	}
	f.dir.names.forget(f.Name)
	_ = f.dir.Remove(f.String())
	f.count(-f.counted.Load())
}

// IsShared reports whether the file has another name, as in a backup, and so keeps its room when it is removed here.
func (f *File) IsShared() bool {
	info, err := f.dir.fs.Stat(f.dir.join(f.String()))
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}

// Sync makes the content durable. It fails for good once it has failed, or WriteBack has.
func (f *File) Sync() error { return f.sync(f.handle.SyncData) }

func (f *File) sync(call func() error) error {
	return f.syncer.Do(func() error { return f.dir.await(call) })
}

// ReadAt implements io.ReaderAt. A sector that the disk cannot read is damage, just as wrong bytes are.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.readAt(p, offset)
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return n, err
}

func (f *File) readAt(p []byte, offset int64) (int, error) {
	if f.handle != nil {
		return f.handle.ReadAt(p, offset)
	}
	handle, err := f.dir.fs.Open(f.dir.join(f.String()))
	if err != nil {
		return 0, err
	}
	defer func() { _ = handle.Close() }()
	return handle.ReadAt(p, offset)
}

// Fill reads len(p) bytes at offset. A file that ends before them is damaged.
func (f *File) Fill(p []byte, offset int64) error {
	if f.handle != nil && f.handle.Fd() != disk.NoDescriptor && rawio.ReadCached(f.handle.Fd(), p, offset) {
		return nil
	}
	n, err := f.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return f.Damaged("it is cut short")
	}
	return fmt.Errorf("read %s: %w", f, err)
}

// FillAround is Fill with zeros in place of what cannot be read, for a file whose checksums and parity take over.
func (f *File) FillAround(p []byte, offset int64) error {
	if err := f.Fill(p, offset); !errors.Is(err, syscall.EIO) {
		return err
	}
	const sector = 512
	for part := range slices.Chunk(p, sector) {
		if err := f.Fill(part, offset); errors.Is(err, syscall.EIO) {
			clear(part)
		} else if err != nil {
			return err
		}
		offset += sector
	}
	return nil
}

// Size is the present length of the file.
func (f *File) Size() (int64, error) {
	info, err := f.stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *File) stat() (fs.FileInfo, error) {
	if f.handle == nil {
		return f.dir.fs.Stat(f.dir.join(f.String()))
	}
	return f.handle.Stat()
}

// Damaged returns an ErrCorrupt that names the file.
func (f *File) Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, f, fmt.Sprintf(format, args...))
}

// Checksum is CRC-32C. The seed binds data to its place or identity, so that whole but misplaced bytes fail too.
func Checksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoli, data)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)
