package main

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// mapProgramHuge asks Linux to map the program's code and constants in huge pages, which all its processes share.
// A query runs a little code from each of very many pages, and a node that was idle has to look up every one again.
// Not every kernel and file system can do it.
func mapProgramHuge() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	program, programErr := os.Executable()
	regions, err := self.ProcMaps()
	err = errors.Join(err, programErr)
	for _, r := range regions {
		if r.Pathname != program || r.Perms.Write {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.StartAddr, r.EndAddr-r.StartAddr, unix.MADV_COLLAPSE); errno != 0 {
			err = errors.Join(err, errno)
		}
	}
	return err
}
