package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// openFiles lists the descriptors of this process that lead into dir. That is the only way to files without names.
func (w *world) openFiles(dir string) (descriptors []string) {
	const all = "/proc/self/fd"
	entries, err := os.ReadDir(all)
	w.must(err, "the simulator", "list its files")
	for _, entry := range entries {
		if descriptor := filepath.Join(all, entry.Name()); leadsInto(descriptor, dir) {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

func leadsInto(descriptor, dir string) bool {
	target, err := os.Readlink(descriptor)
	return err == nil && strings.HasPrefix(target, dir+"/")
}

func (w *world) checkNoOpenFiles(dir string) {
	if open := w.openFiles(dir); len(open) > 0 {
		w.fail("%d files are left open in %s", len(open), dir)
	}
}

// cacheFault spoils one file of a cache.
type cacheFault func(d dice, file *os.File, content []byte) error

var cacheFaults = []cacheFault{flipBits, truncate, empty}

func flipBits(d dice, file *os.File, content []byte) error {
	for range 1 + len(content)/64 {
		content[d.IntN(len(content))] ^= 1 << d.IntN(8)
	}
	_, err := file.WriteAt(content, 0)
	return err
}

func truncate(d dice, file *os.File, content []byte) error {
	return file.Truncate(int64(d.IntN(len(content))))
}

func empty(_ dice, file *os.File, _ []byte) error { return file.Truncate(0) }

func (n *node) spoilCache(fault cacheFault) {
	dir := n.cacheDir()
	for _, descriptor := range n.w.openFiles(dir) {
		n.w.must(n.spoilFile(descriptor, dir, fault), "the simulator", "spoil a cache")
	}
}

func (n *node) spoilFile(descriptor, dir string, fault cacheFault) error {
	file, err := os.OpenFile(descriptor, os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// The number may have gone to another file since it was listed.
	reopened := fmt.Sprint("/proc/self/fd/", file.Fd())
	if !leadsInto(reopened, dir) {
		return nil
	}
	content, err := os.ReadFile(reopened)
	if err != nil || len(content) == 0 {
		return err
	}
	n.w.see("cached file spoilt")
	return fault(n.w.dice, file, content)
}
