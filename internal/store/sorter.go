package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/store/sorted"
)

// sortKey has room for two addresses, or for an index entry and its place. Keys are ordered by their bytes.
type sortKey [40]byte

func compareKeys(a, b *sortKey) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}

const (
	keyBytes = len(sortKey{})
	// keysPerRead are read from each batch at a time, and maxBatches bounds the memory for that to 128 MB.
	keysPerRead = 400
	maxBatches  = 8192
)

// sorter puts more keys than fit in memory in order, so that the reads which they stand for sweep the disk once. The
// order only saves time: without room on the disk it makes several sweeps, each over some of the keys.
type sorter struct {
	store *Store
	// visit is given every distinct key, at the latest by drain. An error ends the sweep.
	visit func(sortKey) error

	latest []sortKey
	// batches are sorted, and lie in the first size bytes of spool.
	batches []iter.Seq2[sortKey, error]
	spool   *Spool
	size    int64
}

// newSorter returns a sorter whose last call must be to drain.
func (s *Store) newSorter(visit func(sortKey) error) *sorter {
	return &sorter{store: s, visit: visit, spool: s.NewSpool()}
}

func (so *sorter) add(key sortKey) error {
	if so.latest = append(so.latest, key); len(so.latest) < so.store.limits.sortedKeys {
		return nil
	}
	if len(so.batches) == maxBatches || so.store.SpoolsAreCrowded() || so.writeBatch() != nil {
		return so.drain()
	}
	return nil
}

func (so *sorter) sortLatest() {
	slices.SortFunc(so.latest, func(a, b sortKey) int { return compareKeys(&a, &b) })
}

// writeBatch moves the latest keys to the spool. If it fails, they stay.
func (so *sorter) writeBatch() error {
	so.sortLatest()
	var block []byte
	for keys := range slices.Chunk(so.latest, 64*keysPerRead) {
		block = block[:0]
		for _, key := range keys {
			block = append(block, key[:]...)
		}
		if err := so.spool.Append(block, false); err != nil {
			return err
		}
	}
	end := so.size + int64(len(so.latest)*keyBytes)
	so.batches, so.size, so.latest = append(so.batches, so.readBatch(so.size, end)), end, so.latest[:0]
	return nil
}

func (so *sorter) readBatch(start, end int64) iter.Seq2[sortKey, error] {
	return func(yield func(sortKey, error) bool) {
		block := make([]byte, keysPerRead*keyBytes)
		for at := start; at < end; at += int64(len(block)) {
			block = block[:min(int64(len(block)), end-at)]
			if err := so.spool.Read(block, at); err != nil {
				yield(sortKey{}, err)
				return
			}
			for key := range slices.Chunk(block, keyBytes) {
				if !yield(sortKey(key), nil) {
					return
				}
			}
		}
	}
}

// drain visits the keys so far, and gives their room back.
func (so *sorter) drain() error {
	defer func() {
		so.spool.Close()
		so.latest, so.batches, so.spool, so.size = so.latest[:0], nil, so.store.NewSpool(), 0
	}()
	so.sortLatest()
	latest := func(yield func(sortKey, error) bool) {
		for i := 0; i < len(so.latest) && yield(so.latest[i], nil); i++ {
		}
	}
	for key, err := range sorted.Merge(compareKeys, append(so.batches, latest)...) {
		if err == nil {
			err = so.visit(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
