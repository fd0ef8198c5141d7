package bundle

import (
	"context"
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
	// Edge has more commits that the receiver has, as FindEdge gives them. Unlike Haves, their ancestors are not read.
	Edge []chunk.Addr
	// From, unless it is empty, is a Place of an earlier stream. This one then begins there, with the rest of that commit.
	From []chunk.Addr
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
	// Place comes between the chunks of a big commit. It has the addresses on the way from its root to the next one.
	Place PieceKind = 7
)

// Piece is a stretch of a history's stream.
type Piece struct {
	Kind PieceKind
	Body []byte
}

// longestPlace is deeper than any tree. A place that is cut short lies earlier in the stream, which does no harm.
const longestPlace = 32

// A commit travels in one bundle if it has at most smallCommit chunks, of smallSize together.
const smallCommit, smallSize = 1024, MaxSize - chunk.MaxSize

// Replacements calls visit with each chunk that is probably an edit of an earlier one, oldest first.
func (h History) Replacements(ctx context.Context, visit func(Replacement) error) error {
	return h.walk(ctx, func(it item, _ []chunk.Addr) error {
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
	big   []item
	// place is the way to the first of big.
	place []chunk.Addr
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
	err := h.walk(ctx, func(it item, way []chunk.Addr) error {
		if len(way) == 1 {
			finishCommit()
			if isBig || count >= 4*itemsPerShipmentTask {
				startNext()
			}
			isBig = false
		} else if len(current) == 0 {
			isBig, next.place = true, slices.Clone(way[:min(len(way), longestPlace)])
		}
		current, size = append(current, it), size+len(it.Data)
		if !isBig && (len(current) > smallCommit || size > smallSize) {
			isBig, next.place = true, slices.Clone(way[:1])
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
	if len(b.place) == 1 {
		pieces = append(pieces, Piece{Root, b.place[0][:]})
	} else if len(b.place) > 1 {
		place := Piece{Kind: Place}
		for _, addr := range b.place {
			place.Body = append(place.Body, addr[:]...)
		}
		pieces = append(pieces, place)
	}
	c.asRecords = true
	err = c.packItems(ctx, b.big, partBytes, partSize, addChunks)
	return pieces, err
}
