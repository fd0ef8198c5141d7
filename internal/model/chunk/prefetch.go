package chunk

import (
	"context"
	"errors"
	"iter"
)

// A loop that reads a few chunks for each of many items would wait a round trip for each chunk that the node lacks.
// So its reads are first made in a dry run, where a missing chunk is only noted and the item is put aside. All the
// noted chunks are then fetched together, and the dry run is repeated. The round trips are as many as the longest
// chain of reads in one item, however many items there are.

const (
	// A window of items grows with each one, so that a loop which stops early wastes little.
	firstWindow  = 128
	windowGrowth = 16
	// MaxPrefetched bounds the chunks that are fetched for one window. They must fit in memory until they are read.
	MaxPrefetched = 8192
	// maxRounds ends the dry runs of an item whose reads are one long chain, as they gain nothing from it.
	maxRounds = 16
	// askAgain is how many chunks are asked for once more before each wait.
	askAgain = 1024
)

// ErrPostponed ends the reads of an item in a dry run.
var ErrPostponed = errors.New("a dry run does not wait for a chunk")

// Reads is the dry run of a loop's body for one item. It may be called several times, and fail at any read, so it
// must change nothing but caches, and start no goroutine. Its errors are dropped, since the loop will meet them itself.
type Reads[T any] func(context.Context, T) error

type dryRunKey struct{}

// dryRun is for one goroutine.
type dryRun struct {
	// asked has the chunks that any round has noted, and lacking those of the present round.
	asked   map[Addr]bool
	lacking []Addr
	// spent counts the chunks that were noted for the items up to the present one, and misses all failed reads.
	spent, misses int
}

// IsDryRun reports whether a read must not wait for another node.
func IsDryRun(ctx context.Context) bool { return ctx.Value(dryRunKey{}) != nil }

// Postpone is what a Remote calls in place of waiting for a chunk. It returns nil outside a dry run.
func Postpone(ctx context.Context, addr Addr) error {
	run, dry := ctx.Value(dryRunKey{}).(*dryRun)
	if !dry {
		return nil
	}
	run.misses++
	if !run.asked[addr] && run.spent < MaxPrefetched {
		run.asked[addr], run.lacking = true, append(run.lacking, addr)
		run.spent++
	}
	return ErrPostponed
}

// OnlyNear returns a context, for one goroutine, in which a chunk that another node would have to send is ErrPostponed.
func OnlyNear(ctx context.Context) context.Context {
	return context.WithValue(ctx, dryRunKey{}, &dryRun{spent: MaxPrefetched})
}

// IsFar reports whether reading a chunk would wait for another node.
func IsFar(ctx context.Context, remote Remote, addr Addr) bool {
	run := &dryRun{asked: map[Addr]bool{}}
	_, _ = remote.Get(context.WithValue(ctx, dryRunKey{}, run), addr)
	return run.misses > 0
}

// Prefetch fetches the chunks that the items will read, up to MaxPrefetched, and returns how many items that covers. It
// does nothing unless chunks is a Remote. A Reads function may call it too, and must then return its error.
func Prefetch[T any](ctx context.Context, chunks Getter, items []T, reads Reads[T]) (covered int, _ error) {
	remote, isRemote := chunks.(Remote)
	if !isRemote {
		return len(items), nil
	}
	if outer, nested := ctx.Value(dryRunKey{}).(*dryRun); nested {
		return len(items), joinDryRun(ctx, outer, items, reads)
	}
	run := &dryRun{asked: map[Addr]bool{}}
	dry := context.WithValue(ctx, dryRunKey{}, run)
	costs, done := make([]int, len(items)), make([]bool, len(items))
	for range maxRounds {
		run.lacking, run.spent = nil, 0
		for i, item := range items {
			if run.spent >= MaxPrefetched || ctx.Err() != nil {
				items = items[:i]
				break
			}
			run.spent += costs[i]
			if !done[i] {
				spent, misses := run.spent, run.misses
				_ = reads(dry, item)
				costs[i], done[i] = costs[i]+run.spent-spent, run.misses == misses
			}
		}
		if len(run.lacking) == 0 {
			break
		}
		if err := fetch(ctx, remote, run.lacking); err != nil {
			return 0, err
		}
	}
	return len(items), ctx.Err()
}

// joinDryRun lets the items of an inner loop share the rounds of the outer one.
func joinDryRun[T any](ctx context.Context, run *dryRun, items []T, reads Reads[T]) error {
	misses := run.misses
	for i := 0; i < len(items) && run.spent < MaxPrefetched; i++ {
		_ = reads(ctx, items[i])
	}
	if run.misses > misses {
		return ErrPostponed
	}
	return nil
}

// fetch waits for chunks. One that no node has is left for the loop to find missing.
func fetch(ctx context.Context, remote Remote, addrs []Addr) error {
	remote.Prefetch(addrs)
	for i, addr := range addrs {
		if !IsFar(ctx, remote, addr) {
			continue
		}
		// A busy node may have dropped the request, and an upstream may have failed in the middle of it.
		remote.Prefetch(addrs[i:min(i+askAgain, len(addrs))])
		if _, err := remote.Get(ctx, addr); err != nil && !IsMissing(err) {
			return err
		}
	}
	return nil
}

// Prefetching yields items as they are, up to the first error. Once chunks is cold it takes them a window at a time,
// and prefetches for each window before it yields that.
func Prefetching[T any](
	ctx context.Context, chunks Getter, items iter.Seq2[T, error], reads Reads[T],
) iter.Seq2[T, error] {
	if _, remote := chunks.(Remote); !remote {
		return items
	}
	return func(yield func(T, error) bool) {
		var window []T
		var none T
		// drain yields the items that one Prefetch covers.
		drain := func() bool {
			covered, err := Prefetch(ctx, chunks, window, reads)
			if err != nil {
				yield(none, err)
				return false
			}
			for _, item := range window[:covered] {
				if !yield(item, nil) {
					return false
				}
			}
			window = window[covered:]
			return true
		}
		size := firstWindow
		var failure error
		for item, err := range items {
			if failure = err; failure != nil {
				break
			}
			if Cold(chunks) == nil {
				if !yield(item, nil) {
					return
				}
				continue
			}
			window = append(window, item)
			if len(window) == size {
				if !drain() {
					return
				}
				size = min(size*windowGrowth, MaxPrefetched)
			}
		}
		for len(window) > 0 {
			if !drain() {
				return
			}
		}
		if failure != nil {
			yield(none, failure)
		}
	}
}

// Each presents a list as Prefetching takes it.
func Each[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// Remote is a Getter whose chunks may have to come from another node, at a round trip for each Get.
// Before it waits for one, it calls Postpone.
type Remote interface {
	Getter
	// IsCold reports whether a Get has had to wait for another node.
	IsCold() bool
	// Prefetch requests chunks that will soon be read, in their order. It does not wait, and may do nothing.
	Prefetch(addrs []Addr)
}

// Cold returns chunks as a Remote once a read has had to wait for another node, and until then nil. So a query that
// finds everything here spends nothing on prefetching.
func Cold(chunks Getter) Remote {
	if remote, ok := chunks.(Remote); ok && remote.IsCold() {
		return remote
	}
	return nil
}
