package milestone

import (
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

// MarkOriginal writes a file's time of birth into it.
func MarkOriginal(path string) error {
	marked, _ := os.ReadFile(path)
	if birth := birthOf(path); birth != "" && birth != string(marked) {
		return os.WriteFile(path, []byte(birth), 0o600)
	}
	return nil
}

// IsCopy reports whether a file has been copied since MarkOriginal, as far as that can be told.
func IsCopy(path string) bool {
	marked, _ := os.ReadFile(path)
	birth := birthOf(path)
	return len(marked) > 0 && birth != "" && birth != string(marked)
}
