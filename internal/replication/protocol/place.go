package protocol

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// Place spells where a process runs, for Join.Place.
func Place(host, boot string, device, inode uint64, path string) string {
	return fmt.Sprintf("%s/%s/%d/%d/%08x", host, boot, device, inode, crc32.ChecksumIEEE([]byte(path)))
}

// The parts of a place. That of an earlier release has no path, and tells nothing.
const (
	placeHost = iota
	placeBoot
	placeDevice
	placeInode
	placePath
	placeParts
)

// agree reports whether two places have these parts in common.
func agree(first, second string, parts ...int) bool {
	a, b := strings.Split(first, "/"), strings.Split(second, "/")
	return len(a) == placeParts && len(b) == placeParts &&
		!slices.ContainsFunc(parts, func(part int) bool { return a[part] != b[part] })
}

// MayCoexist reports whether a process at one place may still run once another has started at a second. It cannot if
// the second has its directory, even a wiped one. Another boot may be another machine, made from an image of the first.
func MayCoexist(first, second string) bool {
	return agree(first, second) && !agree(first, second, placeHost, placeBoot, placeDevice, placeInode) &&
		!agree(first, second, placeHost, placeBoot, placePath)
}
