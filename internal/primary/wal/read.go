package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// ErrDamaged means that the log has lost records that were durable, and may be needed.
var ErrDamaged = errors.New("the Raft log is damaged")

// DamageError is ErrDamaged, with what is left.
type DamageError struct {
	// Sound has each stretch of sound records, merged, in order.
	Sound []consensus.Record
	where string
}

func (e *DamageError) Error() string { return fmt.Sprintf("%v: %s", ErrDamaged, e.where) }
func (e *DamageError) Unwrap() error { return ErrDamaged }

// reader merges records. Damage ends a stretch of them, and begins the next.
type reader struct {
	*Log
	merged consensus.Record
	damage *DamageError
	// lastFrame is the last sound one of the segment that was read last, and ends at offset.
	lastFrame []byte
}

// Open reads the log in dir, which need not exist, and returns its records merged. They are then durable.
//
// The state machine has the entries up to applied on disk. Damage costs nothing if the records after it have all later
// entries: each record has the whole State, and replaces the entries from its first on. Otherwise Open fails with a
// *DamageError.
func Open(filesystem disk.FS, dir string, applied uint64) (*Log, consensus.Record, error) {
	r, err := read(filesystem, dir, applied)
	if err != nil {
		return nil, consensus.Record{}, err
	}
	if err := r.settle(); err != nil {
		return nil, consensus.Record{}, errors.Join(fmt.Errorf("write the end of %s again: %w", dir, err), r.Close())
	}
	return r.Log, r.merged, nil
}

// settle makes durable what the last process may have failed to: the names, and the last frame, since no other follows one
// whose sync has failed. That frame may be in clean pages that the disk lacks, so a sync alone would do nothing.
// The same goes for the name of a segment that has no frame yet.
func (r *reader) settle() error {
	if r.file == nil {
		return nil
	}
	if err := writeAt(r.file, r.lastFrame, r.offset-int64(len(r.lastFrame))); err != nil {
		return err
	}
	if r.lastFrame == nil {
		last, passing := r.path(r.segments[len(r.segments)-1].number), filepath.Join(r.dir, emptyName)
		if err := r.fs.Rename(last, passing); err != nil {
			return err
		}
		if err := disk.Rename(r.fs, passing, last); err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDir(r.fs, r.dir), disk.SyncDir(r.fs, filepath.Dir(r.dir)))
}

func read(filesystem disk.FS, dir string, applied uint64) (*reader, error) {
	r := &reader{Log: &Log{fs: filesystem, dir: dir}}
	names, err := filesystem.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, suffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isSegment || err != nil {
			continue
		}
		if err := r.readSegment(number); err != nil {
			return nil, errors.Join(fmt.Errorf("read %s: %w", r.path(number), err), r.Close())
		}
	}
	entries := r.merged.Entries
	if r.damage != nil && !r.merged.Reset && (len(entries) == 0 || entries[0].GetIndex() > applied+1) {
		r.damage.Sound = append(r.damage.Sound, r.merged)
		return nil, errors.Join(r.damage, r.Close())
	}
	return r, nil
}

func (r *reader) noteDamage(number uint64, offset int64) {
	if r.damage == nil {
		r.damage = &DamageError{}
	}
	r.damage.where = fmt.Sprintf("a record is lost at offset %d of %s", offset, r.path(number))
	r.damage.Sound, r.merged = append(r.damage.Sound, r.merged), consensus.Record{}
}

func (r *reader) readSegment(number uint64) (err error) {
	if err := r.Close(); err != nil {
		return err
	}
	if r.file, err = r.fs.OpenReadWrite(r.path(number)); err != nil {
		return err
	}
	data, unreadable, err := readAround(r.file)
	if err != nil {
		return err
	}
	r.segments, r.offset, r.lastFrame = append(r.segments, segment{number: number}), int64(headerSize), nil
	if r.salt, err = parseHeader(data); errors.Is(err, ErrDamaged) {
		// Each frame repeats the salt. Its sequence number tells the first from one that the file held before.
		first := data[min(len(data), headerSize):]
		copy(r.salt[:], first)
		if sequence, _, ok := parseFrame(first, r.salt); !ok || r.sequence != 0 && sequence != r.sequence+1 {
			r.noteDamage(number, 0)
			return r.Close()
		}
	} else if err != nil {
		return err
	}
	for {
		skipped, found := findFrame(data[r.offset:], r.salt)
		if !found {
			break
		}
		r.offset += int64(skipped)
		sequence, body, _ := parseFrame(data[r.offset:], r.salt)
		record, err := parseRecord(body)
		if skipped > 0 || err != nil || r.sequence != 0 && sequence != r.sequence+1 {
			r.noteDamage(number, r.offset-int64(skipped))
		}
		if err != nil {
			record = consensus.Record{}
		}
		r.merged.Merge(record)
		r.lastFrame = data[r.offset:][:frameHeader+len(body)]
		r.wrote(sequence, len(r.lastFrame), record)
	}
	// What follows the last sound frame is no torn write if it cannot be read.
	begun := bytes.HasPrefix(data[r.offset:], r.salt[:])
	if slices.ContainsFunc(unreadable, func(at int64) bool {
		return at+sectorSize > r.offset && (begun || at < r.offset+saltSize)
	}) {
		r.noteDamage(number, r.offset)
	}
	// A directory that was just copied into place may be in dirty pages only.
	return r.file.SyncData()
}

// sectorSize is the unit in which a disk fails to read.
const sectorSize = 4 << 10

// readAround reads a file, with zeros in place of the sectors that the disk cannot read. It lists their offsets.
func readAround(file disk.File) (data []byte, unreadable []int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	data = make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); !errors.Is(err, syscall.EIO) {
		return data, nil, err
	}
	var offset int64
	for sector := range slices.Chunk(data, sectorSize) {
		if _, err := file.ReadAt(sector, offset); errors.Is(err, syscall.EIO) {
			clear(sector)
			unreadable = append(unreadable, offset)
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, nil, err
		}
		offset += sectorSize
	}
	return data, unreadable, nil
}

// DirIn is the place of the log in a data directory.
func DirIn(dir string) string { return filepath.Join(dir, "raft") }

// Read is Open for a log that is not to be written. Its last record need not be durable.
func Read(filesystem disk.FS, dir string, applied uint64) (consensus.Record, error) {
	r, err := read(filesystem, dir, applied)
	if err != nil {
		return consensus.Record{}, err
	}
	return r.merged, r.Close()
}
