package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/base/rawio"
)

// Disk is the real filesystem, on which a sync holds up no other goroutine.
func Disk() vfs.FS { return disk{vfs.Default} }

type disk struct{ vfs.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return onDisk(d.FS.Create(name, category))
}

func (d disk) OpenDir(name string) (vfs.File, error) { return onDisk(d.FS.OpenDir(name)) }

type diskFile struct{ vfs.File }

func onDisk(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

func (f diskFile) Sync() error     { return rawio.Sync(f.Fd()) }
func (f diskFile) SyncData() error { return rawio.SyncData(f.Fd()) }

// SyncTo only spaces out the writes, so a kernel that lacks the call loses nothing.
func (f diskFile) SyncTo(int64) (fullSync bool, err error) {
	if err := rawio.WriteBack(f.Fd()); !errors.Is(err, errors.ErrUnsupported) {
		return false, err
	}
	return false, nil
}
