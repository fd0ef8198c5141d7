package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// The manifest is three lines: a title with the format version, the catalog as JSON, and the checksum of that JSON.
// A later version must not have that same checksum, since it is how a damaged digit is told from a later version.
const (
	manifestName  = "MANIFEST"
	manifestTitle = "relaychain store "
	// spareName is an archive's second manifest, since no other node could give its past back.
	spareName = manifestName + ".spare"
)

// writeManifest replaces the manifest. If it fails with swapped set, a crash may leave either the old one or the new.
func writeManifest(dir *files.Dir, c *catalog) (swapped bool, err error) {
	return writeManifestAs(manifestName, dir, c)
}

func writeManifestAs(name string, dir *files.Dir, c *catalog) (swapped bool, err error) {
	body, err := json.Marshal(c)
	if err != nil {
		return false, err
	}
	return dir.Swap(name, fmt.Appendf(nil, "%s%d\n%s\n%s\n", manifestTitle, files.Version, body,
		checksumLine(body)))
}

// keepSpare follows each new manifest, before any file is removed that the old one named. If it succeeds, the spare is that
// manifest or absent.
func (f *flusher) keepSpare(c *catalog) error {
	s := f.store
	if s.IsArchive() {
		if _, err := writeManifestAs(spareName, s.dir, c); err == nil { // a full disk must go on to prune
			f.hasSpare = true
			return nil
		}
	} else if !f.hasSpare {
		return nil
	}
	err := errors.Join(s.dir.Remove(spareName), s.dir.Sync())
	f.hasSpare = err != nil
	return err
}

// readManifestOrSpare mends a damaged or lost manifest, unless the store is read-only.
func (s *Store) readManifestOrSpare() (*catalog, error) {
	saved, err := readManifest(manifestName, s.dir)
	spare, spareErr := readManifest(spareName, s.dir)
	s.flusher.hasSpare = !errors.Is(spareErr, fs.ErrNotExist)
	isDamaged := errors.Is(err, ErrCorrupt)
	if errors.Is(err, fs.ErrNotExist) { // unless the directory was emptied but for the spare
		found, _ := s.dir.List()
		isDamaged = len(found) > 0
	}
	if isDamaged && spareErr == nil {
		if saved, err = spare, nil; !s.opts.ReadOnly {
			s.opts.Logger.Warn("the manifest is damaged, so its spare takes its place")
			_, err = writeManifest(s.dir, saved)
		}
	}
	if err == nil && !s.opts.ReadOnly {
		err = s.flusher.keepSpare(saved)
	}
	return saved, err
}

func readManifest(name string, dir *files.Dir) (*catalog, error) {
	content, err := dir.ReadAll(name)
	if err != nil {
		return nil, err
	}
	return parseManifest(content)
}

// Exists reports whether dir has a store, even a damaged one. It changes nothing.
func Exists(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return Owns(entry.Name()) })
}

// Owns reports whether a name in a data directory is that of one of the store's files.
func Owns(name string) bool { return name == manifestName || files.IsNumbered(name) }

// LostAndFound is in the root of a filesystem that is otherwise empty.
const LostAndFound = "lost+found"

// UnfinishedRestore is the folder of a data directory in which a restore gathers its files.
const UnfinishedRestore = "restore.unfinished"

// RequireEmpty fails if a directory that is to get a seed has any files, but for some names.
func RequireEmpty(dir string, but ...string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	but = append([]string{LostAndFound, files.LockName}, but...)
	counts := func(entry os.DirEntry) bool { return !slices.Contains(but, entry.Name()) }
	if slices.ContainsFunc(entries, counts) {
		return fmt.Errorf("%s is not empty, and nothing is overwritten", dir)
	}
	return nil
}

// Checkpointed returns the head at the last checkpoint of a store that is not open, however damaged its other files.
func Checkpointed(dir string) (reflog.Head, error) {
	content, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err != nil {
		return reflog.Head{}, err
	}
	saved, err := parseManifest(content)
	if err != nil {
		return reflog.Head{}, err
	}
	return saved.Head, nil
}

func parseManifest(content []byte) (*catalog, error) {
	lines := bytes.Split(content, []byte("\n"))
	if text, titled := bytes.CutPrefix(lines[0], []byte(manifestTitle)); titled {
		version, err := strconv.ParseUint(string(text), 10, 32)
		isSound := len(lines) == 4 && string(lines[2]) == checksumLine(lines[1])
		if err == nil && version != files.Version && !isSound {
			return nil, fmt.Errorf("it has format version %d, and this release reads version %d", version,
				files.Version)
		}
		var c struct {
			catalog
			// Partial is the only partial copy that earlier releases had.
			Partial *partialCopy
		}
		if err == nil && version == files.Version && isSound && json.Unmarshal(lines[1], &c) == nil {
			if c.Partial != nil {
				c.Partials = append(c.Partials, c.Partial)
			}
			return &c.catalog, nil
		}
	}
	return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, manifestName)
}

func checksumLine(body []byte) string { return fmt.Sprintf("%08x", files.Checksum(0, body)) }
