package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// Birth is when a file was made. No program can set that, so a copy has another, while the snapshot of a whole disk keeps it.
// It is zero if the file is missing, or its filesystem has no such times.
func Birth(path string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
