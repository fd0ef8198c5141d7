// Package wal keeps a voter's Raft log on disk. A record costs one write and one fdatasync, into a file that already
// has its blocks, so that the filesystem has no journal to commit.
package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

const (
	// SegmentSize is the usual size of a file. One grows if a single record needs more.
	SegmentSize = 4 << 20

	suffix       = ".raft"
	recycledName = "spare"
	// emptyName is the next segment's until its header is durable, if there is no recycled file.
	emptyName = "next"
)

// Log is a directory of segments. Append, Erase and Close are for one goroutine; Tidy and CheckFiles may run beside them.
type Log struct {
	fs  disk.FS
	dir string

	// file is the last segment, or nil if the next record must start a new one. It changes only under mu.
	file     disk.File
	salt     salt
	offset   int64
	sequence uint64
	buffer   []byte
	// restating is what Erase has yet to append. After a failure that comes before any other record.
	restating []consensus.Record

	// tidying is held while segments are dropped, and is taken before mu, which is held across no sync.
	tidying  parallel.SlowLock
	mu       sync.Mutex
	segments []segment
	// hasRecycled is set while a file is ready to become the next segment.
	hasRecycled bool
}

type segment struct {
	number uint64
	// last is the highest index that was written to it since the latest Reset.
	last uint64
}

// Aside is where SetAside puts the log in dir.
func Aside(dir string) string { return dir + ".old" }

// SetAside moves the log in dir, if there is one, in one step, so that no part can pass for the whole.
func SetAside(filesystem disk.FS, dir string) error {
	if _, err := filesystem.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := filesystem.RemoveAll(Aside(dir)); err != nil {
		return err
	}
	return disk.Rename(filesystem, dir, Aside(dir))
}

// Create starts a log with one record, and sets aside any that is in dir.
func Create(filesystem disk.FS, dir string, first consensus.Record) error {
	l := &Log{fs: filesystem, dir: dir, hasRecycled: true}
	if err := SetAside(filesystem, dir); err != nil {
		return err
	}
	if err := l.makeDir(); err != nil {
		return err
	}
	if err := l.fill(filepath.Join(dir, recycledName)); err != nil {
		return err
	}
	return errors.Join(l.Append(first), l.Close())
}

func (l *Log) path(number uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf("%012d%s", number, suffix))
}

func (l *Log) wrote(sequence uint64, size int, r consensus.Record) {
	l.sequence, l.offset = sequence, l.offset+int64(size)
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; r.Reset && i < len(l.segments); i++ {
		l.segments[i].last = 0
	}
	if n := len(r.Entries); n > 0 {
		s := &l.segments[len(l.segments)-1]
		s.last = max(s.last, r.Entries[n-1].GetIndex())
	}
}

// Append makes r durable. After a failure it may be called again, but only with the same record.
func (l *Log) Append(r consensus.Record) error {
	if err := l.restate(); err != nil {
		return err
	}
	return l.append(r)
}

func (l *Log) append(r consensus.Record) error {
	l.buffer = appendFrame(l.buffer[:0], l.salt, l.sequence+1, r)
	if l.file == nil || l.offset > int64(headerSize) && l.offset+int64(len(l.buffer)) > SegmentSize {
		if err := l.checkLast(); err != nil {
			return err
		}
		if err := l.startSegment(); err != nil {
			return err
		}
		copy(l.buffer, l.salt[:])
	}
	// Writing the whole frame again makes its pages dirty again, so a sync that failed is not merely repeated.
	if err := writeAt(l.file, l.buffer, l.offset); err != nil {
		return err
	}
	if err := l.checkLast(); err != nil {
		return err
	}
	l.wrote(l.sequence+1, len(l.buffer), r)
	if cap(l.buffer) > SegmentSize {
		l.buffer = nil
	}
	return nil
}

// checkLast fails with disk.ErrDisplaced unless the next start would find what is written to the last segment.
func (l *Log) checkLast() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return nil
	}
	return disk.CheckNamed(l.fs, l.path(l.segments[len(l.segments)-1].number), l.file)
}

// CheckFiles fails with disk.ErrDisplaced if a segment is no longer under its name.
func (l *Log) CheckFiles() error {
	l.tidying.Lock()
	defer l.tidying.Unlock()
	l.mu.Lock()
	segments := slices.Clone(l.segments)
	l.mu.Unlock()
	for _, s := range segments {
		if err := disk.CheckNamed(l.fs, l.path(s.number), nil); err != nil {
			return err
		}
	}
	return l.checkLast()
}

func writeAt(file disk.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// startSegment names a file only when its header is durable. Without a recycled file the file starts empty, and grows.
func (l *Log) startSegment() error {
	if err := l.Close(); err != nil {
		return err
	}
	l.mu.Lock()
	next, recycles := segment{number: 1}, l.hasRecycled // Tidy leaves that file alone until hasRecycled is cleared
	if n := len(l.segments); n > 0 {
		next.number = l.segments[n-1].number + 1
	}
	l.mu.Unlock()
	if next.number == 1 {
		if err := l.makeDir(); err != nil {
			return err
		}
	}
	source := filepath.Join(l.dir, emptyName)
	if recycles {
		source = filepath.Join(l.dir, recycledName)
	}
	file, err := l.fs.OpenReadWrite(source)
	if err != nil {
		return err
	}
	_, _ = rand.Read(l.salt[:]) // it never fails
	if err := writeAt(file, appendHeader(nil, l.salt), 0); err != nil {
		return errors.Join(err, file.Close())
	}
	err = disk.Rename(l.fs, source, l.path(next.number))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasRecycled = l.hasRecycled && !recycles
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.offset, l.segments = file, int64(headerSize), append(l.segments, next)
	return nil
}

func (l *Log) makeDir() error {
	if err := l.fs.MkdirAll(l.dir, 0o750); err != nil {
		return err
	}
	if err := disk.SyncDir(l.fs, filepath.Dir(l.dir)); err != nil {
		_ = l.fs.Remove(l.dir) // a new one is empty, and the next try must make it again
		return err
	}
	return nil
}

// Tidy drops the oldest segments while they have no entry after index, and gets a file ready for the next one.
func (l *Log) Tidy(index uint64) error {
	l.tidying.Lock()
	defer l.tidying.Unlock()
	recycled := filepath.Join(l.dir, recycledName)
	for {
		l.mu.Lock()
		segments, hasRecycled := slices.Clone(l.segments[:min(len(l.segments), 3)]), l.hasRecycled
		l.mu.Unlock()
		// The last segment may be empty yet, so the one before it stays too: it has the latest State.
		drop := len(segments) == 3 && segments[0].last <= index
		var err error
		switch {
		case drop && hasRecycled:
			err = l.fs.Remove(l.path(segments[0].number))
		case drop:
			err = l.fs.Rename(l.path(segments[0].number), recycled)
		case hasRecycled || len(segments) == 0:
			return nil
		default:
			err = l.fill(recycled)
		}
		if err != nil {
			return err
		}
		// Segments must vanish in order, and a recycled file must be no segment by the time that it is overwritten.
		err = disk.SyncDir(l.fs, l.dir)
		l.mu.Lock()
		l.hasRecycled = l.hasRecycled || !hasRecycled && err == nil
		if drop {
			l.segments = l.segments[1:]
		}
		l.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// Bytes is about the size of the log's files.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	files := len(l.segments)
	if l.hasRecycled {
		files++
	}
	return int64(files) * SegmentSize
}

// fill writes real zeros: space that is only reserved would still need the journal when it is first written.
func (l *Log) fill(path string) error {
	file, err := l.fs.Create(path)
	if err != nil {
		return err
	}
	// Small writes, so that the page cache holds the file in small pieces and a record dirties few bytes.
	zeros := make([]byte, 4<<10)
	for offset := int64(0); offset < SegmentSize && err == nil; offset += int64(len(zeros)) {
		_, err = file.WriteAt(zeros, offset)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// Close closes the last segment.
func (l *Log) Close() error {
	l.mu.Lock()
	file := l.file
	l.file = nil
	l.mu.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
