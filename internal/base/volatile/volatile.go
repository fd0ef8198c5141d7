// Package volatile keeps a small record in the machine's memory. It outlasts the process, and no restore of a disk takes
// it back. It ends with the machine's next start, or with its container.
package volatile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Dir is in memory on every Linux system and in every container, and unlike /run any user may write there.
const Dir = "/dev/shm"

// pageSize bounds a file: its owner's path, a zero byte and the record. So one write replaces a record, and a kill cannot
// tear it.
const pageSize = 4096

// Record belongs to a file on disk, its owner. It is removed once that is gone.
type Record struct {
	path, owner string
	// file is nil until the first Write.
	file *os.File
}

// Of returns the record in dir of an owner. It touches no file.
func Of(dir, owner string) *Record {
	if resolved, err := filepath.Abs(owner); err == nil {
		owner = resolved
	}
	if resolved, err := filepath.EvalSymlinks(owner); err == nil {
		owner = resolved
	}
	return &Record{path: fmt.Sprintf("%s%.12x", prefixIn(dir), sha256.Sum256([]byte(owner))), owner: owner}
}

func prefixIn(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("relaychain-%d-", os.Geteuid()))
}

// open takes no file that another user has put there, since the directory is shared.
func open(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600) //nolint:gosec // checked below
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Nlink > 1) {
		err = fmt.Errorf("%s is not this user's own file", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func read(path string) (owner string, record []byte, _ error) {
	file, err := open(path, os.O_RDONLY)
	if err != nil {
		return "", nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, pageSize))
	before, after, _ := bytes.Cut(content, []byte{0})
	return string(before), after, errors.Join(err, file.Close())
}

// Read fails with fs.ErrNotExist if there is no record.
func (r *Record) Read() ([]byte, error) {
	_, record, err := read(r.path)
	return record, err
}

// Write replaces the record by one of the same size. If it fails there is no record, rather than an old one.
func (r *Record) Write(record []byte) (err error) {
	if r.file == nil {
		r.file, err = open(r.path, os.O_WRONLY|os.O_CREATE)
	}
	content := append(append([]byte(r.owner), 0), record...)
	if err == nil && len(content) > pageSize {
		err = fmt.Errorf("the path %s is too long", r.owner)
	}
	if err == nil {
		_, err = r.file.WriteAt(content, 0)
	}
	if err != nil {
		r.Remove()
	}
	return err
}

// Close keeps the record.
func (r *Record) Close() {
	if r.file != nil {
		_ = r.file.Close() // nothing is buffered
		r.file = nil
	}
}

// Remove ends the record, as a restart of the machine would.
func (r *Record) Remove() {
	r.Close()
	_ = os.Remove(r.path) // there may be none
}

// Sweep removes this user's records in dir whose owners are gone.
func Sweep(dir string) {
	paths, _ := filepath.Glob(prefixIn(dir) + "*")
	for _, path := range paths {
		if owner, _, err := read(path); err == nil && owner != "" {
			if _, err := os.Stat(owner); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path) // another process may be sweeping too
			}
		}
	}
}
