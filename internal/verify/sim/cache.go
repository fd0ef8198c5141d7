package sim

import (
	"errors"
	"os"
	"path/filepath"
)

func (n *node) newCacheDir() {
	dir, err := os.MkdirTemp(n.w.dir, n.Name+"-cache-")
	n.w.must(err, "the simulator", "make a directory")
	n.cacheDir = dir
}

// copyCache leaves the present directory to a process that is being killed.
func (n *node) copyCache() {
	old := n.cacheDir
	n.newCacheDir()
	_ = os.CopyFS(n.cacheDir, os.DirFS(old)) // an eviction may tear the copy, which a cache must bear too
}

// cacheFault spoils one file of a cache, in place.
type cacheFault func(d dice, path string, content []byte) error

var cacheFaults = []cacheFault{flipBits, truncate, remove}

func flipBits(d dice, path string, content []byte) error {
	for range 1 + len(content)/64 {
		content[d.IntN(len(content))] ^= 1 << d.IntN(8)
	}
	return os.WriteFile(path, content, 0o600)
}

func truncate(d dice, path string, content []byte) error {
	return os.Truncate(path, int64(d.IntN(len(content))))
}

func remove(_ dice, path string, _ []byte) error { return os.Remove(path) }

func (n *node) spoilCache(fault cacheFault) {
	files, err := os.ReadDir(n.cacheDir)
	for i := 0; i < len(files) && (err == nil || errors.Is(err, os.ErrNotExist)); i++ {
		path := filepath.Join(n.cacheDir, files[i].Name())
		var content []byte
		if content, err = os.ReadFile(path); len(content) > 0 {
			n.w.see("cached file spoilt")
			err = fault(n.w.dice, path, content)
		}
	}
	if !errors.Is(err, os.ErrNotExist) { // the cache may evict a file meanwhile
		n.w.must(err, "the simulator", "spoil a cache")
	}
}
