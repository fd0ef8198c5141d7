package disk

import (
	"io/fs"
	"path/filepath"
	"strings"
)

// Over shows the watch every change under a directory. Other paths may be on another disk, as a backup's are.
func (w *Watch) Over(filesystem FS, dir string) FS {
	return watched{filesystem, w, filepath.Clean(dir) + string(filepath.Separator)}
}

type watched struct {
	FS
	watch  *Watch
	prefix string
}

func (w watched) covers(name string) bool {
	return strings.HasPrefix(filepath.Clean(name)+string(filepath.Separator), w.prefix)
}

func (w watched) change(name string, call func() error) error {
	if !w.covers(name) {
		return call()
	}
	return w.watch.Call(call)
}

func (w watched) open(name string, open func(string) (File, error)) (File, error) {
	if !w.covers(name) {
		return open(name)
	}
	defer w.watch.end(w.watch.begin())
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w.watch}, nil
}

func (w watched) Create(name string) (File, error)        { return w.open(name, w.FS.Create) }
func (w watched) OpenReadWrite(name string) (File, error) { return w.open(name, w.FS.OpenReadWrite) }
func (w watched) OpenDir(name string) (File, error)       { return w.open(name, w.FS.OpenDir) }

func (w watched) Link(from, to string) error {
	return w.change(to, func() error { return w.FS.Link(from, to) })
}

func (w watched) Rename(from, to string) error {
	return w.change(to, func() error { return w.FS.Rename(from, to) })
}

func (w watched) Remove(name string) error {
	return w.change(name, func() error { return w.FS.Remove(name) })
}

func (w watched) MkdirAll(dir string, permissions fs.FileMode) error {
	return w.change(dir, func() error { return w.FS.MkdirAll(dir, permissions) })
}

type watchedFile struct {
	File
	watch *Watch
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.watch.end(f.watch.begin())
	return f.File.Write(p)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.watch.end(f.watch.begin())
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Sync() error     { return f.watch.Call(f.File.Sync) }
func (f watchedFile) SyncData() error { return f.watch.Call(f.File.SyncData) }

func (f watchedFile) WriteBack(offset int64) error {
	return f.watch.Call(func() error { return f.File.WriteBack(offset) })
}
