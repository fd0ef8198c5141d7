package disktest

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageSize = 4 << 10

// PageCache puts Linux's way of failing over a disk in memory. When a sync or a write-back fails, its pages count as clean.
// Reads go on finding them, also in the next process, and later syncs succeed. But the disk lacks each until it is written
// again, which shows in a CrashClone of that disk.
//
// fails is asked whenever dirty pages of a file are due, by one goroutine at a time. Directories must not be renamed.
func PageCache(disk *vfs.MemFS, fails func(name string) bool) vfs.FS {
	return &pageCache{FS: disk, fails: fails, inodes: map[string]*inode{}}
}

type pageCache struct {
	vfs.FS
	fails func(name string) bool

	// mu guards the inodes too.
	mu     sync.Mutex
	inodes map[string]*inode
}

// inode keeps pages by their offsets.
type inode struct {
	// disk is nil until the file is opened for writing, and is never closed.
	disk vfs.File
	// dirty has what the disk held of each page that was written since the last sync.
	dirty map[int64][]byte
	// stranded has the clean pages that the disk lacks.
	stranded map[int64][]byte
}

// inode is called under mu.
func (c *pageCache) inode(name string) *inode {
	if c.inodes[name] == nil {
		c.inodes[name] = &inode{dirty: map[int64][]byte{}, stranded: map[int64][]byte{}}
	}
	return c.inodes[name]
}

func (c *pageCache) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := c.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return c.OpenReadWrite(name, category)
}

func (c *pageCache) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	file, err := c.FS.OpenReadWrite(name, category)
	if err != nil {
		return nil, err
	}
	node := c.inode(name)
	if node.disk == nil {
		node.disk, err = c.FS.OpenReadWrite(name, category)
	}
	return &cachedFile{File: file, inode: node, cache: c, name: name}, err
}

func (c *pageCache) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	file, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &cachedFile{File: file, inode: c.inode(name), cache: c, name: name}, nil
}

func (c *pageCache) Remove(name string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.inodes, name)
	return c.FS.Remove(name)
}

func (c *pageCache) Link(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.FS.Link(from, to)
	if err == nil {
		c.inodes[to] = c.inode(from)
	}
	return err
}

func (c *pageCache) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.FS.Rename(from, to)
	if err == nil {
		c.inodes[to] = c.inode(from)
		delete(c.inodes, from)
	}
	return err
}

type cachedFile struct {
	vfs.File
	*inode
	cache *pageCache
	name  string
	// next is the offset of Read and Write.
	next int64
}

func (f *cachedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.next)
	if f.next += int64(n); n > 0 {
		return n, nil
	}
	return n, err
}

func (f *cachedFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.next)
	f.next += int64(n)
	return n, err
}

func (f *cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	n, err := f.File.ReadAt(p, offset)
	for at := offset - offset%pageSize; at < offset+int64(n); at += pageSize {
		if page := f.stranded[at]; int64(len(page)) > max(0, offset-at) {
			copy(p[max(0, at-offset):n], page[max(0, offset-at):])
		}
	}
	return n, err
}

func (f *cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	for at := offset - offset%pageSize; at < offset+int64(len(p)); at += pageSize {
		if f.dirty[at] == nil {
			f.dirty[at], _ = f.page(at)
		}
		if page := f.stranded[at]; page != nil {
			delete(f.stranded, at)
			if _, err := f.File.WriteAt(page, at); err != nil {
				return 0, err
			}
		}
	}
	return f.File.WriteAt(p, offset)
}

// page has zeros after the bytes that the file has of it.
func (n *inode) page(at int64) (page []byte, length int) {
	page = make([]byte, pageSize)
	length, _ = n.disk.ReadAt(page, at) // it can fail only at the file's end
	return page, length
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if err := f.strandOnFailure(); err != nil {
		return err
	}
	clear(f.dirty)
	return f.File.Sync()
}

func (f *cachedFile) SyncTo(int64) (fullSync bool, _ error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	return false, f.strandOnFailure()
}

func (f *cachedFile) strandOnFailure() (err error) {
	if len(f.dirty) == 0 || !f.cache.fails(f.name) {
		return nil
	}
	for at, old := range f.dirty {
		page, length := f.page(at)
		f.stranded[at] = page[:length]
		_, undoing := f.disk.WriteAt(old[:length], at)
		err = errors.Join(err, undoing)
	}
	clear(f.dirty)
	return errors.Join(syscall.EIO, err)
}
