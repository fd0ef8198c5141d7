// Package sorted has what the chunk index and the refs share: each is a list of sorted runs, oldest first.
package sorted

import (
	"iter"
	"slices"
)

// Merge yields the items of sorted sequences in order. Of equal items it yields the one from the latest sequence.
func Merge[T any](compare func(a, b *T) int, sequences ...iter.Seq2[T, error]) iter.Seq2[T, error] {
	if len(sequences) == 1 {
		return sequences[0]
	}
	return func(yield func(T, error) bool) {
		var cursors []*cursor[T]
		for place, sequence := range sequences {
			next, stop := iter.Pull2(sequence)
			defer stop()
			if item, err, more := next(); err != nil {
				yield(item, err)
				return
			} else if more {
				cursors = append(cursors, &cursor[T]{next: next, item: item, place: place})
			}
		}
		h := heap[T]{compare: compare, cursors: cursors}
		for i := len(cursors)/2 - 1; i >= 0; i-- {
			h.sink(i)
		}
		var least T
		for len(h.cursors) > 0 {
			if least = h.cursors[0].item; !yield(least, nil) {
				return
			}
			if err := h.skip(&least); err != nil {
				yield(least, err)
				return
			}
		}
	}
}

// cursor is the next item of a sequence, and that sequence's place among the others.
type cursor[T any] struct {
	next  func() (T, error, bool)
	item  T
	place int
}

// heap has the cursor with the least item first, and of equal items the latest. It is not a container/heap, to spare
// each item several calls through an interface.
type heap[T any] struct {
	compare func(a, b *T) int
	cursors []*cursor[T]
}

// skip advances every cursor that is at least, which is a copy of the first one's item.
func (h *heap[T]) skip(least *T) error {
	for {
		first := h.cursors[0]
		item, err, more := first.next()
		if err != nil {
			return err
		}
		first.item = item
		if last := len(h.cursors) - 1; !more {
			h.cursors[0], h.cursors = h.cursors[last], h.cursors[:last]
		}
		h.sink(0)
		if len(h.cursors) == 0 || h.cursors[0] == first || h.compare(&h.cursors[0].item, least) != 0 {
			return nil
		}
	}
}

func (h *heap[T]) sink(i int) {
	for child := 2*i + 1; child < len(h.cursors); i, child = child, 2*child+1 {
		if child+1 < len(h.cursors) && h.precedes(child+1, child) {
			child++
		}
		if !h.precedes(child, i) {
			return
		}
		h.cursors[i], h.cursors[child] = h.cursors[child], h.cursors[i]
	}
}

func (h *heap[T]) precedes(i, j int) bool {
	a, b := h.cursors[i], h.cursors[j]
	order := h.compare(&a.item, &b.item)
	return order < 0 || order == 0 && a.place > b.place
}

// Filter yields the errors of a sequence, and the items that keep accepts.
func Filter[T any](sequence iter.Seq2[T, error], keep func(T) bool) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for item, err := range sequence {
			if (err != nil || keep(item)) && !yield(item, err) {
				return
			}
		}
	}
}

// Crowded returns the newest runs if they are worth merging: at least four, the first no bigger than the rest together.
// So there are O(log n) runs, and an item is rewritten O(log n) times.
func Crowded[R any](runs []R, size func(R) uint64) []R {
	const fewest = 4
	start, newer := len(runs), uint64(0)
	for i, run := range slices.Backward(runs) {
		if size(run) <= newer && len(runs)-i >= fewest {
			start = i
		}
		newer += size(run)
	}
	return runs[start:]
}
