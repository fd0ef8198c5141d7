package files

import (
	"fmt"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// HeaderSize is the length of the text that starts every file: its kind and format version, padded with zeros.
const HeaderSize = 32

const (
	bufferSize = 256 << 10
	// WritebackStep is how much of a big file is handed to the disk at a time, so that other syncs do not wait for all
	// of it.
	WritebackStep = 256 << 10
)

// Writer appends to a new file, on which it has one hold. Its first failure is final.
type Writer struct {
	*File
	buffer  []byte
	written int64
	err     error
}

// Create starts a file.
func (d *Dir) Create(kind Kind) (*Writer, error) {
	f := &File{Name: Name{ID: d.lastID.Add(1), Kind: kind}, dir: d}
	err := d.await(func() error { // a file that comes too late is an empty stray
		return d.whileOpen(func() (err error) {
			f.handle, err = d.fs.Create(d.join(f.String()))
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	f.Hold()
	d.names.add(f.Name)
	header := make([]byte, HeaderSize)
	copy(header, fmt.Sprintf("relaychain %s %d\n", kind, Version))
	return &Writer{File: f, buffer: header}, nil
}

// Offset is where the next byte goes.
func (w *Writer) Offset() int64 { return w.written + int64(len(w.buffer)) }

// Append adds the parts. A failure shows in Err, Flush and Sync.
func (w *Writer) Append(parts ...[]byte) {
	for _, part := range parts {
		w.buffer = append(w.buffer, part...)
	}
	if len(w.buffer) >= bufferSize {
		_ = w.Flush()
	}
}

// Err is the first failure so far.
func (w *Writer) Err() error { return w.err }

// Flush hands all that was appended to the operating system.
func (w *Writer) Flush() error {
	before := w.written
	if w.err == nil && len(w.buffer) > 0 {
		w.write(w.buffer)
	}
	w.written, w.buffer = w.Offset(), w.buffer[:0]
	if cap(w.buffer) > 2*bufferSize || w.err != nil { // a write that hangs still has it
		w.buffer = nil
	}
	if w.err == nil && w.written/WritebackStep > before/WritebackStep {
		w.err = w.WriteBack(w.written)
	}
	return w.err
}

func (w *Writer) write(data []byte) {
	w.err = w.dir.await(func() error {
		written, err := w.handle.Write(data)
		w.count(int64(written))
		return err
	})
}

// WriteThrough hands data to the operating system without a copy, and leaves it to others to call WriteBack.
func (w *Writer) WriteThrough(data []byte) error {
	if w.Flush() == nil {
		w.write(data)
	}
	w.written += int64(len(data))
	return w.err
}

// WriteBack has the disk begin to write the file up to an offset.
func (f *File) WriteBack(offset int64) error {
	return f.sync(func() error { return f.handle.WriteBack(offset) })
}

// Sync makes all that was appended durable.
func (w *Writer) Sync() error {
	if w.Flush() == nil {
		w.err = w.File.Sync()
	}
	return w.err
}

// CutOff takes back what follows an offset, if the disk allows. It is for the end of a file whose write has failed, which
// may be unreadable once it has left the page cache.
func (w *Writer) CutOff(offset int64) {
	if fd := w.handle.Fd(); fd != disk.NoDescriptor {
		_ = syscall.Ftruncate(int(fd), offset)
	}
}
