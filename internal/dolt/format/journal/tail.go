package journal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// witnessSize is that of a root's record, so the witness of a place after one has its address and its time.
	witnessSize = 40
	// firstRead has room for a small commit, and maxRead for the largest record and some more.
	firstRead  = 32 << 10
	readGrowth = 4
	maxRead    = 8 << 20
)

// ErrReplaced means that the source's journal no longer has a place, as after a collection or a restore.
var ErrReplaced = errors.New("the source's journal was replaced")

// File is a journal that a running Dolt may write to or replace at any time.
type File interface {
	// ReadRange returns the bytes from start up to end, and the file's size, all of one version of the file.
	// It may return only the first KiBs if the file changed meanwhile, and fails with ErrReplaced if it is gone or shorter.
	ReadRange(ctx context.Context, start, end int64) (data []byte, size int64, err error)
	// AwaitSync returns once every root that the file had when it was called is synced, or lost for good.
	AwaitSync(ctx context.Context) error
	// Root asks the store for its present root.
	Root(ctx context.Context) (chunk.Addr, error)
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
//
// Since 2.5.0, Dolt on Linux keeps up to 4 MiB of zeros after its records, writes over them, and cuts them off when it
// stops or starts:
//
//	| record | record | half a rec 0 0 0 | 0 0 0 0 0 0 0 0 |
//	                  ^ End                                ^ the file's size
//
// So the size tells nothing, and a read that races with a write may see any mixture of its bytes and zeros. A journal
// therefore ends, for now, at the first bytes that are not a record. Only ConfirmEnd tells that from damage.
type Tail struct {
	file File
	at   Place
	// size is the last that the file was seen to have. The records then ended at end, or before it.
	size, end int64
	// span is how much the next read asks for. It grows until a read meets the end, so that few zeros are downloaded.
	span int64
	// unproven is the root that follows at, if that was the last record of a read.
	unproven *Root
	// obstacle says what Next found at the end, unless that was nothing or padding.
	obstacle error
}

// NewTail starts at a place.
func NewTail(file File, at Place) *Tail { return &Tail{file: file, at: at, span: firstRead} }

// Check fails with ErrReplaced unless the file still has the place that t has reached.
func (t *Tail) Check(ctx context.Context) error {
	data, err := t.read(ctx, t.at, lengthSize)
	if t.end, t.obstacle = t.size, nil; err == nil && isPadding(data[len(t.at.Witness):]) {
		t.end = t.at.Offset
	}
	return err
}

// Reached is the place up to which Next has given all roots.
func (t *Tail) Reached() Place { return t.at }

// End is an offset that no record passed when the journal was last read. It is exact if that read met the end.
func (t *Tail) End() int64 { return t.end }

// More reports whether Next may have more to read.
func (t *Tail) More() bool { return t.end > t.at.Offset }

// Obstructed reports whether Next has stopped at half a record, or at damage.
func (t *Tail) Obstructed() bool { return t.obstacle != nil }

// Next returns the roots of the next part of the journal, of which there may be none, and gives its chunks to keep.
// After an error, t is of no more use.
func (t *Tail) Next(ctx context.Context, keep func(Record)) (roots []Root, _ error) {
	if t.unproven != nil {
		return t.prove(ctx)
	}
	if !t.More() {
		if err := t.Check(ctx); err != nil || !t.More() {
			return nil, err
		}
	}
	for ; ; t.span = min(t.span*readGrowth, maxRead) {
		from := t.scanned()
		data, err := t.read(ctx, from, t.span)
		if errors.Is(err, ErrReplaced) && len(roots) > 0 {
			return roots, nil // a collection must not cost the roots that are here, and the next call reports it
		} else if err != nil {
			return nil, err
		}
		found, ended := t.scan(data, from, keep)
		if roots = append(roots, found...); ended {
			t.end, t.span = t.scanned().Offset, firstRead
			return roots, nil
		}
		if t.end = t.size; t.span == maxRead {
			return roots, nil
		}
	}
}

// ConfirmEnd fails with ErrDamaged if the store has gone on past the end that Next has found, before which last is the
// last root. A store shows a root only once its record, and all before that, are written.
func (t *Tail) ConfirmEnd(ctx context.Context, last chunk.Addr) error {
	present, err := t.file.Root(ctx)
	if err != nil || present == last {
		return err
	}
	again := NewTail(t.file, t.at)
	if _, err := again.Next(ctx, func(Record) {}); err != nil || again.end > t.at.Offset {
		t.size, t.end = again.size, again.end
		return err
	}
	obstacle := cmp.Or(again.obstacle, fmt.Errorf("%w: it ends before the store's present root", ErrDamaged))
	return fmt.Errorf("%w, at byte %d", obstacle, t.at.Offset)
}

func (t *Tail) prove(ctx context.Context) ([]Root, error) {
	last := *t.unproven
	if err := t.file.AwaitSync(ctx); err != nil {
		return nil, err
	}
	t.at, t.unproven = last.Place, nil
	if err := t.Check(ctx); err != nil {
		return nil, err
	}
	return []Root{last}, nil
}

// scanned is the place after the last record that was read.
func (t *Tail) scanned() Place {
	if t.unproven != nil {
		return t.unproven.Place
	}
	return t.at
}

// read returns a place's witness, and up to count bytes after it. Dolt refuses a range that passes the end of the file,
// so it asks only for what the file was seen to have.
func (t *Tail) read(ctx context.Context, from Place, count int64) (data []byte, err error) {
	start, least := from.Offset-int64(len(from.Witness)), max(from.Offset, 1)
	end := max(least, min(from.Offset+count, t.size))
	data, t.size, err = t.file.ReadRange(ctx, start, end)
	if errors.Is(err, ErrReplaced) && end > least { // it may have lost only its padding
		data, t.size, err = t.file.ReadRange(ctx, start, least)
	}
	if err == nil && !bytes.HasPrefix(data, from.Witness) {
		err = ErrReplaced
	}
	return data, err
}

// scan moves through data, which begins with the witness of a place. It reports whether the journal ends within data.
func (t *Tail) scan(data []byte, from Place, keep func(Record)) (roots []Root, ended bool) {
	start := from.Offset - int64(len(from.Witness))
	endsFile := start+int64(len(data)) >= t.size
	for next := len(from.Witness); ; {
		if isPadding(data[next:]) {
			return roots, true
		}
		record, size, err := Parse(data[next:])
		if err == nil && size == 0 && endsFile && next < len(data) {
			err = fmt.Errorf("%w: a record is cut short", ErrDamaged)
		}
		if t.obstacle = err; err != nil || size == 0 {
			return roots, err != nil || endsFile
		}
		if t.unproven != nil {
			roots, t.at, t.unproven = append(roots, *t.unproven), t.unproven.Place, nil
		}
		next += size
		after := Place{Offset: start + int64(next), Witness: slices.Clone(data[max(next-witnessSize, 0):next])}
		if record.IsRoot() {
			t.unproven = &Root{Addr: record.Addr, Time: record.Time, Place: after}
		} else {
			keep(record)
			t.at = after
		}
	}
}
