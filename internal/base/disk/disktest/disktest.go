// Package disktest lets tests use Pebble's filesystems, which can be in memory, fail, or lose what was not synced.
package disktest

import (
	"bytes"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// Memory returns an empty filesystem.
func Memory() disk.FS { return Over(vfs.NewMem()) }

// Over adapts one of Pebble's filesystems.
func Over(inner vfs.FS) disk.FS { return adapted{inner} }

// Under undoes Over.
func Under(outer disk.FS) vfs.FS { return outer.(adapted).FS }

type adapted struct{ vfs.FS }

func (a adapted) Create(name string) (disk.File, error) {
	return adapt(a.FS.Create(name, vfs.WriteCategoryUnspecified))
}

func (a adapted) OpenReadWrite(name string) (disk.File, error) {
	return adapt(a.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
}

func (a adapted) Open(name string) (disk.File, error)    { return adapt(a.FS.Open(name)) }
func (a adapted) OpenDir(name string) (disk.File, error) { return adapt(a.FS.OpenDir(name)) }
func (a adapted) Stat(name string) (fs.FileInfo, error)  { return a.FS.Stat(name) }

func (a adapted) Space(dir string) (free, total uint64, err error) {
	usage, err := a.GetDiskUsage(dir)
	return usage.AvailBytes, usage.TotalBytes, err
}

type file struct{ vfs.File }

func adapt(inner vfs.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

// Write gives Pebble a copy, since under the race detector it scrambles the bytes that it has written.
func (f file) Write(data []byte) (int, error) { return f.File.Write(bytes.Clone(data)) }

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	return f.File.WriteAt(bytes.Clone(data), offset)
}

func (f file) Stat() (fs.FileInfo, error) { return f.File.Stat() }

func (f file) WriteBack(offset int64) error {
	_, err := f.SyncTo(offset)
	return err
}
