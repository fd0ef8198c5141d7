package edits

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

const (
	// A block is what is read at once. It ends after so many bytes or edits, and sooner in a run that is searched.
	blockBytes         = 16 << 10
	blockEdits         = 256
	searchedBlockEdits = 64
	// fanIn is how many spilled runs of one tier become one of the next. It bounds the runs that a search asks and that
	// a merge has open, while each edit is written only twice up to a thousand batches.
	fanIn = 32
	// An edit in a file is the sizes of its key and value, and then these. No value is as long as deletedSize.
	editHeader  = 4
	deletedSize = 0xffff
)

// spilledRun is sorted edits in a file, with one for each key. It is immutable.
type spilledRun struct {
	file  *file
	order tuple.Order
	count int
	// tier is how often its edits have been merged from other spilled runs.
	tier int
	// fences have each block's end in the file, and the end of its last sort key in fenceKeys.
	fences    []fence
	fenceKeys []byte
	// filter has the identities of the edits. It is nil in a run that is never searched.
	filter filter
}

type fence struct{ blockEnd, keyEnd int }

// memory is how many bytes the run keeps outside its file.
func (r *spilledRun) memory() int {
	return 8*len(r.filter) + cap(r.fenceKeys) + cap(r.fences)*int(unsafe.Sizeof(fence{}))
}

// before is the fence that a block begins at.
func (r *spilledRun) before(block int) fence {
	if block == 0 {
		return fence{}
	}
	return r.fences[block-1]
}

func (r *spilledRun) lastKeyOf(block int) []byte {
	return r.fenceKeys[r.before(block).keyEnd:r.fences[block].keyEnd]
}

// blockAt returns the first block that has an edit at or after sortKey, or the number of blocks.
func (r *spilledRun) blockAt(sortKey []byte) int {
	return sort.Search(len(r.fences), func(i int) bool { return bytes.Compare(r.lastKeyOf(i), sortKey) >= 0 })
}

// blockReader is the memory for one block after another.
type blockReader struct {
	edits        batch
	raw, sortKey []byte
}

func (b *blockReader) read(r *spilledRun, block int) error {
	start := r.before(block).blockEnd
	size := r.fences[block].blockEnd - start
	b.raw = slices.Grow(b.raw[:0], size)[:size]
	if _, err := r.file.disk.ReadAt(b.raw, int64(start)); err != nil {
		return fmt.Errorf("reading sorted edits back: %w", err)
	}
	b.edits.data, b.edits.entries = b.edits.data[:0], b.edits.entries[:0]
	for rest := b.raw; len(rest) > 0; {
		keySize, valueSize := int(binary.LittleEndian.Uint16(rest)), int(binary.LittleEndian.Uint16(rest[2:]))
		edit := tree.Edit{Key: rest[editHeader:][:keySize], Delete: valueSize == deletedSize}
		if !edit.Delete {
			edit.Value = rest[editHeader+keySize:][:valueSize]
		}
		rest = rest[editHeader+keySize+len(edit.Value):]
		b.sortKey = r.order.AppendSortKey(b.sortKey[:0], edit.Key)
		b.edits.addLast(b.sortKey, edit)
	}
	return nil
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// find is batch.find. The edit has memory of its own.
func (r *spilledRun) find(prefix []byte) (edit tree.Edit, found bool, err error) {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	for block := r.blockAt(prefix); block < len(r.fences); block++ {
		if err := reader.read(r, block); err != nil {
			return tree.Edit{}, false, err
		}
		here, has := reader.edits.find(prefix)
		if has && !here.Delete {
			return tree.Edit{Key: slices.Clone(here.Key), Value: slices.Clone(here.Value)}, true, nil
		}
		found = found || has
		if !bytes.HasPrefix(r.lastKeyOf(block), prefix) {
			break
		}
	}
	return tree.Edit{Delete: true}, found, nil
}

// spiller moves the edits of one index to files.
type spiller struct {
	files *Files
	index *layout.Index
	// searched says whether Find will be asked.
	searched bool
}

// spill moves the runs in memory to a file, and merges the spilled runs of any tier that this fills.
// It also returns the runs that those merges have replaced.
func (s spiller) spill(ctx context.Context, p pending) (_ pending, replaced []*spilledRun, _ error) {
	run, err := s.write(ctx, pending{runs: p.runs}, 0)
	if err != nil {
		return pending{}, nil, err
	}
	spilled := append(slices.Clone(p.spilled), run)
	for len(spilled) >= fanIn && spilled[len(spilled)-fanIn].tier == run.tier {
		older, full := spilled[:len(spilled)-fanIn], spilled[len(spilled)-fanIn:]
		replaced = append(replaced, full...)
		if run, err = s.write(ctx, pending{spilled: full}, run.tier+1); err != nil {
			return pending{}, nil, err
		}
		spilled = append(slices.Clip(older), run)
	}
	return pending{spilled: spilled}, replaced, nil
}

func (s spiller) write(ctx context.Context, edits pending, tier int) (*spilledRun, error) {
	file, err := s.files.create()
	if err != nil {
		return nil, err
	}
	w := runWriter{
		run: &spilledRun{file: file, order: s.index.Order, tier: tier},
		out: bufio.NewWriterSize(file, 256<<10), blockEdits: blockEdits,
	}
	if s.searched {
		w.run.filter, w.blockEdits = newFilter(edits.count()), searchedBlockEdits
		w.identity = s.index.Order[:identifying(s.index)]
	}
	err = edits.each(ctx, nil, nil, w.add)
	if err == nil {
		err = w.finish()
	}
	if err != nil {
		file.close()
		return nil, err
	}
	return w.run, nil
}

type runWriter struct {
	run        *spilledRun
	out        *bufio.Writer
	identity   tuple.Order
	blockEdits int

	// block is the unfinished one, with so many edits.
	block            []byte
	edits            int
	lastKey, scratch []byte
}

func (w *runWriter) add(sortKey []byte, edit tree.Edit) error {
	valueSize := uint16(len(edit.Value))
	if edit.Delete {
		valueSize = deletedSize
	}
	w.block = binary.LittleEndian.AppendUint16(w.block, uint16(len(edit.Key)))
	w.block = binary.LittleEndian.AppendUint16(w.block, valueSize)
	w.block = append(append(w.block, edit.Key...), edit.Value...)
	if w.run.filter != nil {
		w.scratch = w.identity.AppendSortKey(w.scratch[:0], edit.Key)
		w.run.filter.add(probeFor(w.scratch))
	}
	w.lastKey = append(w.lastKey[:0], sortKey...)
	if w.edits++; w.edits < w.blockEdits && len(w.block) < blockBytes {
		return nil
	}
	return w.endBlock()
}

func (w *runWriter) endBlock() error {
	r := w.run
	r.fenceKeys = append(r.fenceKeys, w.lastKey...)
	r.fences = append(r.fences, fence{r.before(len(r.fences)).blockEnd + len(w.block), len(r.fenceKeys)})
	r.count += w.edits
	_, err := w.out.Write(w.block)
	w.block, w.edits = w.block[:0], 0
	return err
}

func (w *runWriter) finish() error {
	if w.edits > 0 {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	return w.out.Flush()
}
