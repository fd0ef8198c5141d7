package disktest

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Small gives each directory of a file system room for so many bytes.
func Small(inner vfs.FS, size int64) vfs.FS { return smallDisk{inner, size} }

type smallDisk struct {
	vfs.FS
	size int64
}

func (d smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	names, err := d.List(dir)
	var used int64
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			used += info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(d.size-used, 0)), TotalBytes: uint64(d.size)}, err
}

func (d smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return smallDiskFile{file, d, d.PathDir(name)}, err
}

type smallDiskFile struct {
	vfs.File
	disk smallDisk
	dir  string
}

func (f smallDiskFile) Write(p []byte) (int, error) {
	if usage, _ := f.disk.GetDiskUsage(f.dir); usage.AvailBytes < uint64(len(p)) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}
