// Package segment reads and writes the files of the log. The newest one is also what a start replays after a crash.
//
// After the header, a segment is a series of frames. Each has the position of the head after it.
//
//	frame:  checksum(4) length(4) kind(1) position(8) body
//	step:   entry bundle index-entries count (note-name note-value)...
//	resync: after unix-microseconds(8) count change...
//	flush:  nothing; it says that all before it had been synced
package segment

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
)

const (
	lengthAt   = 4
	kindAt     = 8
	positionAt = 9
	bodyAt     = 17
)

const (
	stepFrame byte = iota + 1
	resyncFrame
	flushFrame
)

// Step is one atomic change of a store. Any part may be empty.
type Step struct {
	Entry  *reflog.Entry
	Bundle []byte
	Chunks []index.Entry
	Notes  map[string][]byte
}

// Writer appends frames to a segment.
type Writer struct {
	*files.Writer
	frame []byte
}

// Create starts a segment.
func Create(dir *files.Dir) (*Writer, error) {
	out, err := dir.Create(files.Log)
	if err != nil {
		return nil, err
	}
	return &Writer{Writer: out}, nil
}

// BeginFlush records that all frames so far are synced, which lets Replay tell damage from a torn end.
func (w *Writer) BeginFlush() { w.end(w.begin(flushFrame, 0)) }

// AppendStep adds a step that leaves the head at position.
func (w *Writer) AppendStep(position reflog.Position, step Step) {
	var entry []byte
	if step.Entry != nil {
		entry = step.Entry.Bytes()
	}
	b := codec.AppendBytes(codec.AppendBytes(w.begin(stepFrame, position), entry), step.Bundle)
	b = binary.AppendUvarint(b, uint64(len(step.Chunks)*index.EntrySize))
	for _, stored := range step.Chunks {
		b = stored.Append(b)
	}
	b = binary.AppendUvarint(b, uint64(len(step.Notes)))
	if len(step.Notes) > 0 {
		for _, name := range slices.Sorted(maps.Keys(step.Notes)) {
			b = codec.AppendBytes(codec.AppendBytes(b, name), step.Notes[name])
		}
	}
	w.end(b)
}

// AppendResync adds a jump of the head.
func (w *Writer) AppendResync(event reflog.Event) {
	b := binary.AppendUvarint(w.begin(resyncFrame, event.Position), uint64(event.After))
	b = binary.LittleEndian.AppendUint64(b, uint64(event.Time.UnixMicro()))
	b = binary.AppendUvarint(b, uint64(len(event.Changes)))
	for _, change := range event.Changes {
		b = change.Append(b)
	}
	w.end(b)
}

func (w *Writer) begin(kind byte, position reflog.Position) []byte {
	b := append(w.frame[:0], make([]byte, kindAt)...)
	return binary.LittleEndian.AppendUint64(append(b, kind), uint64(position))
}

func (w *Writer) end(b []byte) {
	const reusable = 64 << 10
	binary.LittleEndian.PutUint32(b[lengthAt:], uint32(len(b)-bodyAt))
	binary.LittleEndian.PutUint32(b, files.Checksum(uint32(w.Offset()), b[lengthAt:]))
	w.Append(b)
	if cap(b) <= reusable {
		w.frame = b
	}
}

// frame is the bytes of one frame.
type frame []byte

func (f frame) length() int64 { return bodyAt + int64(binary.LittleEndian.Uint32(f[lengthAt:])) }

func (f frame) position() reflog.Position {
	return reflog.Position(binary.LittleEndian.Uint64(f[positionAt:]))
}

func (f frame) isWholeAt(offset int64) bool {
	return f[kindAt] != 0 && binary.LittleEndian.Uint32(f) == files.Checksum(uint32(offset), f[lengthAt:])
}

// step decodes a step, which points into f.
func (f frame) step() (step Step, err error) {
	r := codec.NewReader(f[bodyAt:])
	entry, bundle, chunks := r.Bytes(), r.Bytes(), r.Bytes()
	for ; len(chunks) >= index.EntrySize; chunks = chunks[index.EntrySize:] {
		step.Chunks = append(step.Chunks, index.DecodeEntry(chunks))
	}
	if count := r.Count(2); count > 0 {
		step.Notes = make(map[string][]byte, count)
		for range count {
			name := string(r.Bytes())
			step.Notes[name] = r.Bytes()
		}
	}
	if len(bundle) > 0 {
		step.Bundle = bundle
	}
	if err = r.Close(); err == nil && len(entry) > 0 {
		step.Entry, err = reflog.Decode(entry)
	}
	return step, err
}

func (f frame) resync() (*reflog.Event, error) {
	r := codec.NewReader(f[bodyAt:])
	event := &reflog.Event{Resync: true, Position: f.position(), After: reflog.Position(r.Uvarint())}
	event.Time = time.UnixMicro(int64(r.Uint64())).UTC()
	for n := r.Count(1); n > 0 && r.More(); n-- {
		event.Changes = append(event.Changes, reflog.ReadChange(r))
	}
	return event, r.Close()
}
