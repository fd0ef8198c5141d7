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
		for _, sequence := range sequences {
			next, stop := iter.Pull2(sequence)
			defer stop()
			cursors = append(cursors, &cursor[T]{next: next, taken: true})
		}
		for {
			var least *cursor[T]
			for _, c := range cursors {
				if err := c.advance(); err != nil {
					yield(c.item, err)
					return
				}
				if c.done {
					continue
				}
				if least == nil {
					least = c
				} else if order := compare(&c.item, &least.item); order <= 0 {
					least.taken, least = order == 0, c
				}
			}
			if least == nil || !yield(least.item, nil) {
				return
			}
			least.taken = true
		}
	}
}

type cursor[T any] struct {
	next        func() (T, error, bool)
	item        T
	taken, done bool
}

func (c *cursor[T]) advance() (err error) {
	if c.taken {
		var more bool
		c.item, err, more = c.next()
		c.taken, c.done = false, !more
	}
	return err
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
