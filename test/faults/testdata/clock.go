package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// The fault tests add this file to a node, which then adds the seconds in the file "clock", beside its configuration,
// to its wall clock.
func init() {
	flag := slices.Index(os.Args, "--config")
	if flag < 0 {
		return
	}
	file, err := os.OpenFile(filepath.Join(filepath.Dir(os.Args[flag+1]), "clock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		panic(err)
	}
	defer file.Close()
	if err := file.Truncate(8); err != nil {
		panic(err)
	}
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	time.WallOffset = (*atomic.Int64)(unsafe.Pointer(&mapped[0])).Load
}
