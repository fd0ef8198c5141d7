package bundle

import (
	"cmp"
	"context"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// History is the commits that Wants reach and Haves do not. Its stream has them oldest first, each as an edit of its
// first parent. So the stream is as small as the commits were when they were new, and a node that has stored some of
// them has all that those reach.
type History struct {
	Format       chunk.Format
	Wants, Haves []chunk.Addr
	// Stored is the sender's store, in which every chunk counts as new until it is marked. Wants and Haves that it
	// lacks are ignored.
	Stored Fresh
}

// PieceKind says what the body of a Piece is.
type PieceKind byte

// The kinds of piece.
const (
	// Root is the address of a big commit, whose chunks follow.
	Root PieceKind = 1
	// Chunks is a bundle with some chunks of a big commit.
	Chunks PieceKind = 2
	// Commits is small commits, each a length and a bundle that begins with the commit's root.
	Commits PieceKind = 5
)

// Piece is a stretch of a history's stream.
type Piece struct {
	Kind PieceKind
	Body []byte
}

// A commit travels in one bundle if it has at most smallCommit chunks, of smallSize together.
const smallCommit, smallSize = 1024, MaxSize - chunk.MaxSize

// commits marks and yields the root chunk of each unmarked commit that heads reach, with its first parent as the base.
// Parents come before their children.
func (h History) commits(ctx context.Context, heads []chunk.Addr) iter.Seq2[item, error] {
	type visit struct {
		addr, parent chunk.Addr
		entered      bool
	}
	return func(yield func(item, error) bool) {
		var todo []visit
		for _, head := range slices.Backward(heads) {
			todo = append(todo, visit{addr: head})
		}
		for len(todo) > 0 {
			next := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			if next.entered {
				if !yield(newItem(next.addr, next.parent), nil) {
					return
				}
				continue
			}
			var data []byte
			fresh, _, err := h.Stored.Mark(ctx, next.addr)
			if fresh {
				data, err = h.Stored.Get(ctx, next.addr)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(item{}, err)
				return
			} else if !fresh {
				continue
			}
			parents := h.Format.Parents(data)
			if len(parents) > 0 {
				next.parent = parents[0]
			}
			todo = append(todo, visit{next.addr, next.parent, true})
			for _, parent := range slices.Backward(parents) {
				todo = append(todo, visit{addr: parent})
			}
		}
	}
}

func (h History) commit() Commit { return Commit{Format: h.Format, Fresh: h.Stored, Old: h.Stored} }

// walk calls visit with each chunk of the stream, and says whether it is the root of a commit.
func (h History) walk(ctx context.Context, visit func(it item, isRoot bool) error) error {
	for _, err := range h.commits(ctx, h.Haves) {
		if err != nil {
			return err
		}
	}
	var children childPairs
	for root, err := range h.commits(ctx, h.Wants) {
		var below []item
		if err == nil {
			below, err = h.commit().descend(ctx, nil, &root, &children)
		}
		if err == nil {
			err = visit(root, true)
		}
		if err != nil {
			return err
		}
		for it, err := range h.commit().walkDown(ctx, below, &children) {
			if err == nil {
				err = cmp.Or(ctx.Err(), visit(it, false))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Replacements calls visit with each chunk that is probably an edit of an earlier one, oldest first.
func (h History) Replacements(ctx context.Context, visit func(Replacement) error) error {
	return h.walk(ctx, func(it item, _ bool) error {
		if len(it.Sources) == 0 {
			return nil
		}
		return visit(replacement(it))
	})
}

// Pack calls emit with each piece of the stream, in order. One goroutine walks, and several encode.
func (h History) Pack(ctx context.Context, emit func(Piece) error) error {
	group, ctx := errgroup.WithContext(ctx)
	results := make(chan chan []Piece, min(runtime.GOMAXPROCS(0), maxPackers))
	group.Go(func() error {
		defer close(results)
		return h.divide(ctx, func(b batch) {
			result := make(chan []Piece, 1)
			select {
			case results <- result:
			case <-ctx.Done():
				return
			}
			group.Go(func() error {
				pieces, err := b.pack(ctx, h.commit())
				if err == nil {
					result <- pieces
				}
				return err
			})
		})
	})
	group.Go(func() error {
		for result := range results {
			select {
			case pieces := <-result:
				for _, piece := range pieces {
					if err := emit(piece); err != nil {
						return err
					}
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return ctx.Err()
	})
	return group.Wait()
}

// batch is what one goroutine encodes: some small commits, and then a run of the chunks of a big one.
type batch struct {
	small [][]item
	// bigRoot is zero unless a big commit begins here.
	bigRoot chunk.Addr
	big     []item
}

// divide cuts the walk into batches. A commit counts as small until it passes smallCommit chunks or smallSize bytes.
func (h History) divide(ctx context.Context, start func(batch)) error {
	var next batch
	var current []item
	var isBig bool
	var count, size int
	finishCommit := func() {
		if isBig {
			next.big = current
		} else if len(current) > 0 {
			next.small, count = append(next.small, current), count+len(current)
		}
		current, size = nil, 0
	}
	startNext := func() {
		start(next)
		next, count = batch{}, 0
	}
	err := h.walk(ctx, func(it item, isRoot bool) error {
		if isRoot {
			finishCommit()
			if isBig || count >= 4*itemsPerShipmentTask {
				startNext()
			}
			isBig = false
		}
		current, size = append(current, it), size+len(it.Data)
		if !isBig && (len(current) > smallCommit || size > smallSize) {
			isBig, next.bigRoot = true, current[0].Addr
		}
		if isBig && (len(current) >= itemsPerShipmentTask || size >= partSize) {
			finishCommit()
			startNext()
		}
		return nil
	})
	if err == nil {
		finishCommit()
		startNext()
	}
	return err
}

func (b batch) pack(ctx context.Context, c Commit) (pieces []Piece, err error) {
	addChunks := func(bundle []byte) error {
		pieces = append(pieces, Piece{Chunks, slices.Clone(bundle)})
		return nil
	}
	for _, items := range b.small {
		first := len(pieces)
		if err := c.packItems(ctx, items, recordBytes, smallSize, addChunks); err != nil {
			return nil, err
		}
		if len(pieces) > first+1 {
			pieces = slices.Insert(pieces, first, Piece{Root, items[0].Addr[:]})
			continue
		}
		packed := pieces[first].Body
		pieces = pieces[:first]
		if first == 0 || pieces[first-1].Kind != Commits || len(pieces[first-1].Body) >= partBytes {
			pieces = append(pieces, Piece{Kind: Commits})
		}
		last := &pieces[len(pieces)-1]
		last.Body = codec.AppendBytes(last.Body, packed)
	}
	if !b.bigRoot.IsZero() {
		pieces = append(pieces, Piece{Root, b.bigRoot[:]})
	}
	c.asRecords = true
	err = c.packItems(ctx, b.big, partBytes, partSize, addChunks)
	return pieces, err
}
