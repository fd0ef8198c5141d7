// Package refs keeps a set of refs as immutable sorted runs on disk, under a copy-on-write tree of recent changes.
package refs

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"sort"
	"strings"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// After the header, a run is small blocks of sorted records, and then the offset(8) of each block and of their end.
//
//	block:  record... checksum(4)
//	record: key-length database NUL name incarnation target(20)
//
// Incarnation 0, with no target, deletes the ref of an older run. Every read verifies the blocks that it relies on.
const (
	blockSize    = 512
	checksumSize = 4
	offsetSize   = 8
)

// Run is an immutable set of refs and deletions.
type Run struct {
	File   *files.File
	Size   int64
	Count  uint64
	Blocks int
	// Until is the position of the last change that the run holds.
	Until reflog.Position

	// directory is nil until ReadDirectory, and for a run that is damaged or too large.
	directory directory
}

// Write makes a durable run of refs, which come in order. The caller holds its file.
func Write(
	ctx context.Context, dir *files.Dir, until reflog.Position, refs iter.Seq2[reflog.LiveRef, error],
) (*Run, error) {
	out, err := dir.Create(files.Refs)
	if err != nil {
		return nil, err
	}
	run := &Run{File: out.File, Until: until}
	if err := run.write(ctx, out, refs); err != nil {
		out.Release()
		return nil, err
	}
	run.ReadDirectory()
	return run, nil
}

func (r *Run) write(ctx context.Context, out *files.Writer, refs iter.Seq2[reflog.LiveRef, error]) error {
	var block, key, offsets []byte
	endBlock := func() {
		offsets = binary.LittleEndian.AppendUint64(offsets, uint64(out.Offset()))
		out.Append(binary.LittleEndian.AppendUint32(block, files.Checksum(uint32(r.Blocks), block)))
		block = block[:0]
		r.Blocks++
	}
	for ref, err := range refs {
		if err != nil {
			return err
		}
		if len(block) >= blockSize {
			endBlock()
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		key = appendKey(key[:0], ref.Ref)
		block = binary.AppendUvarint(codec.AppendBytes(block, key), uint64(ref.Incarnation))
		if ref.Exists() {
			block = append(block, ref.Target[:]...)
		}
		r.Count++
	}
	endBlock()
	out.Append(binary.LittleEndian.AppendUint64(offsets, uint64(out.Offset())))
	if err := out.Sync(); err != nil {
		return err
	}
	r.Size = out.Offset()
	return out.Map(r.Size)
}

// appendKey gives bytes that sort as Compare does, since no name has a NUL.
func appendKey(dst []byte, ref reflog.Ref) []byte {
	return append(append(append(dst, ref.Database...), 0), ref.Name...)
}

func readRecord(r *codec.Reader) (key []byte, state reflog.State) {
	key, state.Incarnation = r.Bytes(), reflog.Position(r.Uvarint())
	if state.Exists() {
		r.Fill(state.Target[:])
	}
	return key, state
}

// uncheckedBlock returns block n with its checksum, or nil if the offsets are impossible.
func (r *Run) uncheckedBlock(n int) []byte {
	content := r.File.Mapped()
	offsets := content[len(content)-(r.Blocks+1-n)*offsetSize:]
	start, end := binary.LittleEndian.Uint64(offsets), binary.LittleEndian.Uint64(offsets[offsetSize:])
	if start > end || end > uint64(len(content)) {
		return nil
	}
	return content[start:end]
}

// block returns the records of block n.
func (r *Run) block(n int) ([]byte, error) {
	block := r.uncheckedBlock(n)
	end := len(block) - checksumSize
	if end >= 0 && binary.LittleEndian.Uint32(block[end:]) == files.Checksum(uint32(n), block[:end]) {
		return block[:end], nil
	}
	return nil, r.File.Damaged("block %d fails its checksum", n)
}

// seek returns the block in which key belongs. The search reads bytes that are not verified. But its answer depends
// only on the first keys of that block and the next, so a caller that verifies each block until it meets a greater key
// will notice any damage.
func (r *Run) seek(key []byte) int {
	return sort.Search(r.Blocks-1, func(n int) bool {
		return bytes.Compare(codec.NewReader(r.uncheckedBlock(n+1)).Bytes(), key) > 0
	})
}

// find must be called under files.CatchFaults.
func (r *Run) find(key []byte, hash uint64) (state reflog.State, found bool, err error) {
	if r.directory != nil {
		for n := range r.directory.blocks(hash) {
			if state, order, err := r.findIn(n, key); order == 0 || err != nil {
				return state, err == nil, err
			}
		}
		return state, false, nil
	}
	for n := r.seek(key); n < r.Blocks; n++ {
		if state, order, err := r.findIn(n, key); order >= 0 || err != nil {
			return state, order == 0 && err == nil, err
		}
	}
	return state, false, nil
}

// findIn returns the first record of block n that is not less than key. order is 0 if that is the key, 1 if it is
// greater, and -1 if there is no such record.
func (r *Run) findIn(n int, key []byte) (_ reflog.State, order int, err error) {
	block, err := r.block(n)
	for records := codec.NewReader(block); records.More(); {
		candidate, state := readRecord(records)
		if order := bytes.Compare(candidate, key); order >= 0 {
			return state, order, nil
		}
	}
	return reflog.State{}, -1, err
}

// from yields the refs and deletions from first onwards.
func (r *Run) from(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		start := appendKey(nil, first)
		var block []byte
		var n int
		err := files.CatchFaults(func() error { n = r.seek(start); return nil })
		for ; err == nil && n < r.Blocks; n++ {
			err = files.CatchFaults(func() error {
				mapped, err := r.block(n)
				block = append(block[:0], mapped...)
				return err
			})
			for records := codec.NewReader(block); err == nil && records.More(); {
				key, state := readRecord(records)
				if bytes.Compare(key, start) < 0 {
					continue
				}
				database, name, _ := strings.Cut(string(key), "\x00")
				if !yield(reflog.LiveRef{Ref: reflog.Ref{Database: database, Name: name}, State: state}, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(reflog.LiveRef{}, err)
		}
	}
}
