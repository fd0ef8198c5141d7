package mirror

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// saveAfter is how much a round fetches before it is worth saving.
	saveAfter = 4 << 20
	// Each file grows as large as all the earlier ones together, up to maxDownloadFile. A crash loses only the open
	// file.
	maxDownloadFile = 1 << 30
)

// downloadCache is a source that saves what it downloads in table files, since the store drops the chunks of a write
// that fails. After an interruption or a crash, the next round reads those files first. A damaged file is not used.
type downloadCache struct {
	dir    string
	source ingest.Source
	// saved are the files of earlier rounds.
	saved   []*tablefile.File
	handles []*os.File

	mu      sync.Mutex
	fetched int64
	open    *downloadFile
	// isShort is what the last look at the disk found, and holds until fetched reaches nextLook.
	isShort  bool
	nextLook int64
}

type downloadFile struct {
	handle *os.File
	buffer *bufio.Writer
	writer *tablefile.Writer
	// full is the value of downloadCache.fetched at which the file ends.
	full int64
}

func openDownloadCache(dir string, source ingest.Source) *downloadCache {
	s := &downloadCache{dir: dir, source: source}
	entries, _ := os.ReadDir(dir) // usually there is none
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); s.reopen(path) != nil {
			_ = os.Remove(path)
		}
	}
	return s
}

func (s *downloadCache) reopen(path string) error {
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	s.handles = append(s.handles, handle)
	info, err := handle.Stat()
	if err != nil {
		return err
	}
	file, err := tablefile.Open(handle, info.Size())
	if err == nil {
		s.saved = append(s.saved, file)
	}
	return err
}

// Fetch implements ingest.Source.
func (s *downloadCache) Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	if len(s.saved) > 0 {
		var err error
		if addrs, err = s.replay(ctx, addrs, visit); err != nil {
			return err
		}
	}
	return s.source.Fetch(ctx, addrs, func(record tablefile.Record) error {
		if err := s.save(record); err != nil {
			return fmt.Errorf("save the download in %s: %w", s.dir, err)
		}
		return visit(record)
	})
}

// replay visits the chunks that were saved, and returns the others.
func (s *downloadCache) replay(
	ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error,
) (rest []chunk.Addr, err error) {
	err = parallel.EachInBulk(len(addrs), func(i int) error {
		for _, file := range s.saved {
			if record, found, _ := file.Find(addrs[i]); found {
				return cmp.Or(ctx.Err(), visit(record))
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		rest = append(rest, addrs[i])
		return nil
	})
	return rest, err
}

func (s *downloadCache) save(record tablefile.Record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fetched += int64(len(record.Packed))
	if s.fetched < saveAfter || !s.hasRoom() {
		return nil
	}
	if s.open == nil {
		if err := os.MkdirAll(s.dir, 0o700); err != nil {
			return err
		}
		handle, err := os.CreateTemp(s.dir, "part-")
		if err != nil {
			return err
		}
		buffer := bufio.NewWriterSize(handle, 1<<20)
		s.open = &downloadFile{handle, buffer, tablefile.NewWriter(buffer), s.fetched + min(s.fetched, maxDownloadFile)}
	}
	if err := s.open.writer.Add(record.Addr, record.Packed); err != nil || s.fetched < s.open.full {
		return err
	}
	return s.finishFile()
}

// hasRoom looks at the disk once for each saveAfter bytes. What is not saved costs at most a second download.
func (s *downloadCache) hasRoom() bool {
	if s.fetched >= s.nextLook {
		s.nextLook = s.fetched + saveAfter
		s.isShort = os.MkdirAll(s.dir, 0o700) == nil && disk.CheckScratch(disk.System, s.dir, saveAfter) != nil
	}
	return !s.isShort
}

func (s *downloadCache) finishFile() error {
	file := s.open
	s.open = nil
	return cmp.Or(file.writer.Finish(), file.buffer.Flush(), file.handle.Close())
}

// close keeps the files for the next round, or removes them. A failure costs at most a second download.
func (s *downloadCache) close(keep bool) {
	if s.open != nil {
		_ = s.finishFile()
	}
	for _, handle := range s.handles {
		_ = handle.Close()
	}
	if !keep && (len(s.handles) > 0 || s.fetched >= saveAfter) {
		_ = os.RemoveAll(s.dir)
	}
}
