package sim

import (
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// watchedDisk is a store's disk in memory. It lists each file that the store creates, until that is closed.
type watchedDisk struct {
	disk.FS
	owner string
	// open has a *watchedFile as each key.
	open *sync.Map
}

type watchedFile struct {
	disk.File
	disk watchedDisk
	name string
}

func (d watchedDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	if err != nil {
		return nil, err
	}
	watched := &watchedFile{File: file, disk: d, name: name}
	d.open.Store(watched, nil)
	return watched, nil
}

func (f *watchedFile) Close() error {
	f.disk.open.Delete(f)
	return f.File.Close()
}

// checkNoUnnamedFiles finds the scratch file of any spool, whether its process is running or has ended.
func (w *world) checkNoUnnamedFiles() {
	for key := range w.openFiles.Range {
		file := key.(*watchedFile)
		if _, err := file.disk.Stat(file.name); err != nil {
			w.fail("%s has removed %s, and left it open", file.disk.owner, file.name)
		}
	}
}

// checkNoOpenFiles looks at the descriptors of this process, since that is the only way to files without names.
func (w *world) checkNoOpenFiles(dir string) {
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	w.must(err, "the simulator", "list its files")
	for _, descriptor := range descriptors {
		if target, err := os.Readlink(descriptor); err == nil && strings.HasPrefix(target, dir+"/") {
			w.fail("%s is left open", target)
		}
	}
}
