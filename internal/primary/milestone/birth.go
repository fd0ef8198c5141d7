package milestone

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

// A file that holds its own time of birth shows that it has been copied, since no program can set that time. The snapshot of a
// whole disk keeps it.

// MarkIn names a voter's such file. It is among the Raft log's, so a promotion takes it away with those.
func MarkIn(dataDir string) string { return filepath.Join(wal.DirIn(dataDir), "STARTED") }

// CopyMark is no time of birth, so a file that holds it counts as a copy.
const CopyMark = "copy\n"

// birthOf is empty if the file is missing, or its filesystem has no such times.
func birthOf(path string) string {
	birth := disk.Birth(path)
	if birth.IsZero() {
		return ""
	}
	return fmt.Sprintf("%d.%09d\n", birth.Unix(), birth.Nanosecond())
}

// MarkOriginal replaces a file by a new one that holds its own time of birth. A copy of the old one that is later written
// over it keeps that new time, and so is noticed too.
func MarkOriginal(path string) error {
	if birthOf(path) == "" {
		return nil
	}
	fresh, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fresh.WriteString(birthOf(fresh.Name()))
	if err = errors.Join(err, fresh.Sync(), fresh.Close()); err != nil {
		return err
	}
	return os.Rename(fresh.Name(), path)
}

// IsCopy reports whether a file has been copied since MarkOriginal, as far as that can be told.
func IsCopy(path string) bool {
	marked, _ := os.ReadFile(path)
	birth := birthOf(path)
	return len(marked) > 0 && birth != "" && birth != string(marked)
}

// HasLaterMemory reports whether the memory was made after MarkOriginal, which a voter calls once it has one. Beside a copy
// of the file, it has then been copied too, as from a container's checkpoint.
func (places Places) HasLaterMemory(path string) bool {
	marked, _ := os.ReadFile(path)
	var seconds, nanoseconds int64
	_, err := fmt.Sscanf(string(marked), "%d.%d", &seconds, &nanoseconds)
	return err == nil && disk.Birth(places.Memory.Path()).After(time.Unix(seconds, nanoseconds))
}

// Unmark makes a copy of the file count as an original.
func Unmark(path string) error {
	if !IsCopy(path) {
		return nil
	}
	return os.Truncate(path, 0)
}
