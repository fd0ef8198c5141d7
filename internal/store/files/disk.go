package files

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk is the real filesystem.
func Disk() vfs.FS { return vfs.Default }
