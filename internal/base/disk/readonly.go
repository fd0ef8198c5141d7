package disk

import (
	"io"
	"io/fs"
	"syscall"
)

// ReadOnly returns a filesystem that refuses every change. It takes no locks, since those are files too.
func ReadOnly(filesystem FS) FS { return readOnly{filesystem} }

type readOnly struct{ FS }

func (readOnly) Create(string) (File, error)        { return nil, syscall.EROFS }
func (readOnly) OpenReadWrite(string) (File, error) { return nil, syscall.EROFS }
func (readOnly) Link(string, string) error          { return syscall.EROFS }
func (readOnly) Rename(string, string) error        { return syscall.EROFS }
func (readOnly) Remove(string) error                { return syscall.EROFS }
func (readOnly) RemoveAll(string) error             { return syscall.EROFS }
func (readOnly) MkdirAll(string, fs.FileMode) error { return syscall.EROFS }
func (readOnly) Lock(string) (io.Closer, error)     { return io.NopCloser(nil), nil }
