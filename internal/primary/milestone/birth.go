package milestone

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A file that holds its own time of birth shows that it has been copied, since no program can set that time. The snapshot of a
// whole disk keeps it.

// birthOf is empty if the file is missing, or its filesystem has no such times.
func birthOf(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d\n", stat.Btime.Sec, stat.Btime.Nsec)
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
