package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// witnessSize is that of a root's record, so the witness of a place after one has its address and its time.
	witnessSize = 40
	// maxRead has room for the largest record and some more.
	maxRead = 8 << 20
)

// ErrReplaced means that the source's journal no longer has a place, as after a collection or a restore.
var ErrReplaced = errors.New("the source's journal was replaced")

// File is a journal that a running Dolt may append to or replace at any time.
type File interface {
	// ReadRange returns the bytes from start up to end, and the file's size, all of one version of the file.
	// It fails with ErrReplaced if the file is gone or shorter.
	ReadRange(ctx context.Context, start, end int64) (data []byte, size int64, err error)
	// AwaitSync returns once every root that the file had when it was called is synced, or lost for good.
	AwaitSync(ctx context.Context) error
}

// Place is the end of a record. The zero Place is the start of any journal.
type Place struct {
	Offset int64 `json:"offset"`
	// Witness is the bytes before Offset. Every journal has the same name, so only they tell this one from the next.
	Witness []byte `json:"witness"`
}

// Root is a state of the store, and the place after its record.
type Root struct {
	Addr chunk.Addr `json:"root"`
	Time uint64     `json:"time"`
	Place
}

// Follows reports whether the root's record begins at a place.
func (r Root) Follows(p Place) bool { return r.Offset == p.Offset+witnessSize }

// Tail reads a journal from a place on, and gives only the roots that Dolt has synced.
//
// Dolt serves the file as it lies, so the last root in it may yet be lost with the machine's power. But Dolt writes
// nothing between a root and the end of its sync. So a root is safe if a record follows it, or if it is still
// there after AwaitSync.
type Tail struct {
	file File
	at   Place
	// size is the last that the file was seen to have.
	size int64
	// unproven is the root that follows at, if that was the last record of a read.
	unproven *Root
}

// NewTail starts at a place.
func NewTail(file File, at Place) *Tail { return &Tail{file: file, at: at} }

// Check fails with ErrReplaced unless the file still has the place that t has reached.
func (t *Tail) Check(ctx context.Context) error {
	_, err := t.read(ctx, t.at.Offset-int64(len(t.at.Witness)), max(t.at.Offset, 1))
	return err
}

// Reached is the place up to which Next has given all roots.
func (t *Tail) Reached() Place { return t.at }

// Size is that of the journal when it was last read.
func (t *Tail) Size() int64 { return t.size }

// More reports whether Next is known to have more to read.
func (t *Tail) More() bool { return t.size > t.at.Offset }

// Next returns the roots of the next part of the journal, of which there may be none, and gives its chunks to keep.
// After an error, t is of no more use.
func (t *Tail) Next(ctx context.Context, keep func(Record)) ([]Root, error) {
	if last := t.unproven; last != nil {
		t.unproven = nil
		if err := t.file.AwaitSync(ctx); err != nil {
			return nil, err
		}
		t.at = last.Place
		if err := t.Check(ctx); err != nil {
			return nil, err
		}
		return []Root{*last}, nil
	}
	// Dolt refuses a range that passes the end of the file, so the size must be known first.
	if !t.More() {
		if err := t.Check(ctx); err != nil || !t.More() {
			return nil, err
		}
	}
	start := t.at.Offset - int64(len(t.at.Witness))
	end := min(t.size, start+maxRead)
	data, err := t.read(ctx, start, end)
	if err != nil {
		return nil, err
	}
	return t.scan(data, start, keep)
}

func (t *Tail) read(ctx context.Context, start, end int64) (data []byte, err error) {
	data, t.size, err = t.file.ReadRange(ctx, start, end)
	if err == nil && !bytes.HasPrefix(data, t.at.Witness) {
		err = ErrReplaced
	}
	return data, err
}

// scan moves through data, which begins with the witness, at offset start of the file.
func (t *Tail) scan(data []byte, start int64, keep func(Record)) (roots []Root, _ error) {
	for end := len(t.at.Witness); ; {
		record, size, err := Parse(data[end:])
		if err != nil {
			return nil, fmt.Errorf("%w, at byte %d", err, start+int64(end))
		}
		if size == 0 {
			if start+int64(len(data)) == t.size && t.unproven == nil {
				t.size = t.at.Offset // the rest of this record is not written yet
			}
			return roots, nil
		}
		if t.unproven != nil {
			roots, t.at, t.unproven = append(roots, *t.unproven), t.unproven.Place, nil
		}
		end += size
		after := Place{Offset: start + int64(end), Witness: slices.Clone(data[max(end-witnessSize, 0):end])}
		if record.IsRoot() {
			t.unproven = &Root{Addr: record.Addr, Time: record.Time, Place: after}
		} else {
			keep(record)
			t.at = after
		}
	}
}
