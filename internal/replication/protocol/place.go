package protocol

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// Place spells where a process runs, for Join.Place.
func Place(host, boot string, device, inode uint64, path string) string {
	return fmt.Sprintf("%s/%s/%d/%d/%08x", host, boot, device, inode, crc32.ChecksumIEEE([]byte(path)))
}

// MayCoexist reports whether a process at one place may still run once another has started at a second. It cannot if
// the second has its directory, even a wiped one. A reboot cannot be told from another machine of the same image. The
// place of an earlier release has no path, and tells nothing.
func MayCoexist(first, second string) bool {
	const host, boot, device, inode, path, parts = 0, 1, 2, 3, 4, 5
	a, b := strings.Split(first, "/"), strings.Split(second, "/")
	if len(a) != parts || len(b) != parts {
		return false
	}
	same := func(part int) bool { return a[part] == b[part] }
	isSuccessor := same(host) && same(boot) && (same(device) && same(inode) || same(path))
	return !isSuccessor
}
