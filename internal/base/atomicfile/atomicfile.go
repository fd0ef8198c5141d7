// Package atomicfile replaces small files so that a reader, or a crash, sees the old content or the new.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// Write is os.WriteFile by way of a temporary file, a sync and a rename. As there, a file that exists keeps its owner
// and mode, and a symbolic link is followed.
func Write(path string, data []byte, perm fs.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	temp, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = temp.Write(data)
	if err = errors.Join(err, inherit(temp, path, perm), temp.Sync(), temp.Close()); err == nil {
		err = disk.Rename(disk.System, temp.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temp.Name()) // it is gone if only the last sync has failed
	}
	return err
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Anonymous returns a file without a name on the disk of dir. Closing it, or the end of the process, frees its space.
// It fails with disk.ErrHung rather than wait for ever.
func Anonymous(dir string) (*os.File, error) {
	var file *os.File // one that comes too late is closed by the garbage collector
	err := disk.OnScratch(func() (err error) {
		file, err = anonymous(dir)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func anonymous(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "anonymous-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
