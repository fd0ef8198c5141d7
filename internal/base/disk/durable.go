package disk

import (
	"errors"
	"path/filepath"
	"sync"
)

// When Linux fails to write pages, it reports that once, and then holds them as clean. Reads still find them, also in a later
// process, and later syncs succeed, although the disk lacks them. So bytes count as durable only if no sync or write-back of
// their file has failed since this process wrote them. Whatever is in doubt must be written again.

// Syncer makes the first failure to sync or write back a file final. Each such call on that file must go through it.
type Syncer struct {
	// mu is held for the whole call, since of two at once only one would learn of a failure.
	mu      sync.Mutex
	failure error
}

// Do makes a call, unless an earlier one has failed.
func (s *Syncer) Do(call func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = call()
	}
	return s.failure
}

// SyncDir makes the names in a directory durable.
func SyncDir(filesystem FS, dir string) error {
	handle, err := filesystem.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// WriteDraft writes and syncs a new file beside name, and returns its path.
func WriteDraft(filesystem FS, name string, content []byte) (draft string, _ error) {
	draft = name + ".new"
	file, err := filesystem.Create(draft)
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	return draft, errors.Join(err, file.Sync(), file.Close())
}

// Replace gives a small file its content in one durable step. No process can find content that has failed to sync.
func Replace(filesystem FS, name string, content []byte) error {
	draft, err := WriteDraft(filesystem, name, content)
	if err != nil {
		return err
	}
	return Rename(filesystem, draft, name)
}

// Rename is a durable one, within a directory. It opens that first, so that no other sync can take away a failure that bears
// on the new name. After a failure that name is in doubt until it is given again.
func Rename(filesystem FS, from, to string) error {
	dir, err := filesystem.OpenDir(filepath.Dir(to))
	if err != nil {
		return err
	}
	if err = filesystem.Rename(from, to); err == nil {
		err = dir.Sync()
	}
	return errors.Join(err, dir.Close())
}
