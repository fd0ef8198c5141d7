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
	"slices"
	"strings"
	"syscall"
)

// Dir is in memory on every Linux system and in every container, and unlike /run any user may write there.
const Dir = "/dev/shm"

// pageSize bounds a file: its owner's path, a newline, the owner's lineage, a zero byte and the record. So one write replaces a
// record, and a kill cannot tear it.
const pageSize = 4096

// Record belongs to a file on disk, its owner. It is removed once that is gone.
type Record struct {
	path, owner string
	// user is the account that keeps the record.
	user int
	// file is nil until the first Write. header is all that it has before the record.
	file   *os.File
	header string
}

// Of returns the record in dir that an owner has under a key. It touches no file.
func Of(dir, owner, key string) *Record {
	owner = resolve(owner)
	return &Record{path: prefixIn(dir, os.Geteuid()) + digest(owner) + "-" + digest(key), owner: owner, user: os.Geteuid()}
}

// Namesakes returns the same record as each other account keeps it that owns one of the paths. Root may read those.
func (r *Record) Namesakes(paths ...string) (records []*Record) {
	dir, users := filepath.Dir(r.path), []int{r.user}
	for _, path := range paths {
		var stat syscall.Stat_t
		if syscall.Stat(path, &stat) == nil && !slices.Contains(users, int(stat.Uid)) {
			users = append(users, int(stat.Uid))
		}
	}
	for _, user := range users[1:] {
		path := prefixIn(dir, user) + strings.TrimPrefix(r.path, prefixIn(dir, r.user))
		records = append(records, &Record{path: path, owner: r.owner, user: user},
			&Record{path: formerPath(dir, r.owner, user), owner: r.owner, user: user})
	}
	return records
}

func resolve(path string) string {
	if resolved, err := filepath.Abs(path); err == nil {
		path = resolved
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	return path
}

func digest(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

// prefixIn differs from that of earlier releases, which would sweep records that they cannot judge.
func prefixIn(dir string, user int) string {
	return filepath.Join(dir, fmt.Sprintf("relaychain.%d-", user))
}

// formerPath is that of the only record which an owner had up to 49fb151c.
func formerPath(dir, owner string, user int) string {
	return filepath.Join(dir, fmt.Sprintf("relaychain-%d-%s", user, digest(owner)))
}

// Inherit takes over the record that an earlier release has left for the owner.
func (r *Record) Inherit() {
	_ = os.Rename(formerPath(filepath.Dir(r.path), r.owner, r.user), r.path) // there may be none
}

// open takes no file that another user has put there, since the directory is shared.
func open(path string, user, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600) //nolint:gosec // checked below
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != user || stat.Nlink > 1) {
		err = fmt.Errorf("%s is not this user's own file", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func read(path string, user int) (header string, record []byte, _ error) {
	file, err := open(path, user, os.O_RDONLY)
	if err != nil {
		return "", nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, pageSize))
	before, after, _ := bytes.Cut(content, []byte{0})
	return string(before), after, errors.Join(err, file.Close())
}

// Read fails with fs.ErrNotExist if there is no record.
func (r *Record) Read() ([]byte, error) {
	_, record, err := read(r.path, r.user)
	return record, err
}

// Write replaces the record by one of the same size. If it fails there is no record, rather than an old one.
func (r *Record) Write(record []byte) (err error) {
	var stat syscall.Stat_t
	isNew := r.file == nil || syscall.Fstat(int(r.file.Fd()), &stat) != nil || stat.Nlink == 0
	if isNew {
		r.Close()
		r.header = r.owner + "\n" + strings.Join(lineage(filepath.Dir(r.owner)), " ")
		r.file, err = open(r.path, r.user, os.O_WRONLY|os.O_CREATE)
	}
	content := append(append([]byte(r.header), 0), record...)
	if err == nil && len(content) > pageSize {
		err = fmt.Errorf("the path %s is too long", r.owner)
	}
	if err == nil {
		_, err = r.file.WriteAt(content, 0)
	}
	if err == nil && isNew {
		err = r.file.Truncate(int64(len(content)))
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

// Path is that of the record's file.
func (r *Record) Path() string { return r.path }

// PathsOf lists the files of an owner's records.
func PathsOf(dir, owner string) []string {
	paths, _ := filepath.Glob(prefixIn(dir, os.Geteuid()) + digest(resolve(owner)) + "-*")
	return paths
}

// RemoveAll ends all records of an owner, as a restart of the machine would.
func RemoveAll(dir, owner string) {
	for _, path := range append(PathsOf(dir, owner), formerPath(dir, resolve(owner), os.Geteuid())) {
		_ = os.Remove(path) // there may be none
	}
}

// Sweep removes this user's records in dir whose owners are gone.
func Sweep(dir string) {
	paths, _ := filepath.Glob(prefixIn(dir, os.Geteuid()) + "*")
	for _, path := range paths {
		header, _, _ := read(path, os.Geteuid())
		if end := strings.LastIndexByte(header, '\n'); end > 0 && isGone(header[:end], strings.Fields(header[end:])) {
			_ = os.Remove(path) // another process may be sweeping too
		}
	}
}

// isGone reports whether a path is missing from a directory that it was seen under. One that is missing from any other may
// be on another container's volume.
func isGone(path string, seenUnder []string) bool {
	nearest := path
	for _, err := os.Stat(nearest); errors.Is(err, fs.ErrNotExist) && nearest != filepath.Dir(nearest); _, err = os.Stat(nearest) {
		nearest = filepath.Dir(nearest)
	}
	now := lineage(nearest)
	return nearest != path && len(now) > 0 && slices.Contains(seenUnder, now[0])
}

// lineage has the device and the inode of a directory, and of those above it on the same filesystem.
func lineage(dir string) (identities []string) {
	var first, stat syscall.Stat_t
	for err := syscall.Stat(dir, &first); err == nil && syscall.Stat(dir, &stat) == nil && stat.Dev == first.Dev; dir = filepath.Dir(dir) {
		if identities = append(identities, fmt.Sprintf("%x:%x", stat.Dev, stat.Ino)); dir == filepath.Dir(dir) {
			break
		}
	}
	return identities
}
