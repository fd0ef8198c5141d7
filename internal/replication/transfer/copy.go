package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/store"
)

// A copy is a shipment of many commits, which a node makes when a follower that is empty or far behind asks for it. It
// has the records of the sender's packs as they are, and the receiver's spool becomes its packs. So a copy of any
// length takes no room of its own at either end. All empty nodes get the same one, the first copy, so it passes through
// empty relays and along cascades of siblings as a big commit does.
//
// This file has the receiver. offer.go decides which copy it gets, and export.go makes one.

const (
	// maxListed bounds the addresses in each list of a request. Further wants are left to the next copy.
	maxListed = 1 << 20
	// shortGap is the number of missing entries up to which a node takes no copy. A copy begins with a look at all
	// refs, at both ends, which costs too much for so few.
	shortGap = 256
	// A store with fewer chunks than nearlyEmpty takes a first copy.
	nearlyEmpty = 1024
	// noteCopied names the store's note with the bookmark of an unfinished copy.
	noteCopied = "transfer.copied"
	// manyTips is the count from which a bookmark leaves out the tips that the node can find again among its refs.
	manyTips = 4096
	// maxFruitless is how many copies may bring nothing before the node loads the rest by hash.
	maxFruitless = 3
)

// place is a byte of a first copy.
type place struct {
	ID     uint64
	Offset int64
}

func (p place) encode() []byte { return appendNumbers(nil, p.ID, uint64(p.Offset)) }

func readPlace(r *codec.Reader) place { return place{r.Uint64(), max(0, int64(r.Uint64()))} }

// bookmark is how far an unfinished copy has come. It is saved in the same step as the chunks that it speaks of.
type bookmark struct {
	// at is where the node is in a first copy. It is zero once the node takes copies of its own.
	at place
	// taken counts the bytes of all its copies.
	taken int64
	// tips reach all that those brought.
	tips []chunk.Addr
}

func (b bookmark) encode() []byte {
	return appendAddrs(appendNumbers(b.at.encode(), uint64(b.taken)), b.tips)
}

// bookmark returns the saved bookmark, without what a pass has removed since.
func (x *Exchange) bookmark() bookmark {
	note := x.store.Note(noteCopied)
	r := codec.NewReader(note)
	b := bookmark{at: readPlace(r), taken: int64(r.Uint64())}
	var gone []chunk.Addr
	if b.tips, gone = x.sortOut(addrsIn(note[len(note)-r.Len():])); len(gone) > 0 || len(b.tips) == 0 && b.taken == 0 {
		b.at = place{}
	}
	return b
}

// sortOut divides addrs by whether they are present in the store.
func (x *Exchange) sortOut(addrs []chunk.Addr) (present, lacking []chunk.Addr) {
	view := x.store.View()
	defer view.Release()
	for _, addr := range addrs {
		if has, _ := view.Has(addr); has {
			present = append(present, addr)
		} else {
			lacking = append(lacking, addr)
		}
	}
	return present, lacking
}

// copier makes some roots, and all that they reach, present. It takes copies for as long as they help, and loads the
// rest by hash.
type copier struct {
	fetcher
	roots []chunk.Addr
	// isRoot has the roots, once it is needed.
	isRoot map[chunk.Addr]bool
	// taken keeps what the copies have brought, since no ref may reach it yet.
	taken *store.Lease
	// fruitless counts the copies in a row that brought nothing.
	fruitless int
	// useless is the ID of the latest such copy. It may be damaged on its way, so the source is asked for another.
	useless uint64
}

func (f fetcher) obtain(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	c := &copier{fetcher: f, roots: roots}
	defer func() { c.taken.Release() }()
	// A new node that has replayed a short log may lack all the data, although its gap is short.
	isNew := !c.store.Keeps().Partial && (c.isEmpty() || c.store.Note(noteCopied) != nil)
	isFar := isNew || c.addresses != nil || c.store.WholeAt() == 0 || c.isFarBehind()
	for more := isFar && !c.store.HasSavedStage(); more; {
		var err error
		if more, err = c.takeCopy(ctx); err != nil {
			return nil, err
		}
	}
	lease, err := c.resume(ctx, roots)
	if err == nil && c.store.Note(noteCopied) != nil {
		err = c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: nil, store.NoteIntake: nil}})
	}
	if err != nil {
		lease.Release()
		return nil, err
	}
	return lease, nil
}

// takeCopy requests and stores one copy, and reports whether another would help. It is no error if the source gives
// none.
func (c *copier) takeCopy(ctx context.Context) (more bool, err error) {
	from, head, before := c.from(), c.store.Head(), c.bookmark()
	present, wants := c.sortOut(c.roots)
	if len(wants) == 0 || len(from) == 0 {
		return false, nil
	}
	request, err := c.requestFor(before, present, wants)
	if err != nil {
		return false, err
	}
	var s offered
	if request.isFirst() {
		s, _ = c.firstCopy(ctx, request, func(ctx context.Context) (offered, error) {
			return c.requestCopy(ctx, from[0], request)
		})
	} else if s, err = c.requestCopy(ctx, from[0], request); err == nil {
		defer s.drop() // nobody else takes it
	}
	if s.Shipment == nil {
		return c.mayRetry(ctx, from[0], before)
	}
	defer s.Release()
	ended, err := c.take(ctx, s, before, request.isFirst())
	if ctx.Err() != nil || IsOwnFault(err) {
		return false, errors.Join(err, ctx.Err())
	}
	switch after := c.bookmark(); {
	case ended && after.at == place{}:
		// The first copy may have been made long ago for another node, and it lacks the old commits that a relay keeps.
		lacking := c.lacking(wants)
		isOld := head.Holes().Count(s.After, head.Position) > shortGap
		return request.isFirst() && (isOld || len(lacking) > shortGap) ||
			len(wants) > maxListed && len(lacking) < len(wants), nil
	case after.taken == before.taken && after.at == before.at:
		c.useless = s.ID
		return c.mayRetry(ctx, from[0], before)
	}
	c.fruitless = 0
	return true, nil
}

func (c *copier) isEmpty() bool {
	return c.store.Note(noteCopied) == nil && c.store.Stats().Chunks < nearlyEmpty
}

func (c *copier) requestFor(b bookmark, present, wants []chunk.Addr) (request copyRequest, _ error) {
	list := func(addrs []chunk.Addr) []byte { return appendAddrs(nil, addrs[:min(len(addrs), maxListed)]) }
	request.Not = c.useless
	switch isEmpty := c.isEmpty(); {
	case c.store.Keeps().Partial || !isEmpty && b.at == place{}:
		request.Wants = list(wants)
	case isEmpty:
		return request, nil
	default:
		request.After, request.Taken = b.at, b.taken
	}
	view := c.store.View()
	defer view.Release()
	landmarks, err := view.Landmarks()
	if len(landmarks) == 0 {
		landmarks = present // a voter takes the refs only when it has their chunks
	}
	request.Haves = list(slices.Concat(b.tips, landmarks))
	return request, err
}

// mayRetry pauses after a copy that brought nothing, and returns true the first few times. Loading everything by hash
// would cost much more than the wait, so a copy that has begun is not given up only because its source is away.
func (c *copier) mayRetry(ctx context.Context, source string, b bookmark) (bool, error) {
	if b.taken > 0 {
		if err := c.session(source, bulkService).get(ctx, get{}, sessionPatience, nil); err != nil {
			return false, err
		}
	}
	c.fruitless++
	return c.fruitless < maxFruitless && parallel.Sleep(ctx, aliveInterval), ctx.Err()
}

// take stores a copy as far as it goes, moves the bookmark on from b, and reports whether the copy came to its end.
func (c *copier) take(ctx context.Context, s offered, b bookmark, isFirst bool) (ended bool, err error) {
	intake := c.store.NewIntake(store.IntakeOptions{
		Tips: b.tips, Start: s.offset, Fetch: (&pull{fetcher: c.fetcher, began: time.Now()}).fetch,
		Notes: func(reached int64, tips []chunk.Addr) map[string][]byte {
			moved := bookmark{taken: b.taken + reached - s.offset, tips: c.worthNoting(tips)}
			if isFirst {
				moved.at = place{s.ID, reached}
			}
			return map[string][]byte{noteCopied: moved.encode()}
		},
	})
	parts := &partReader{spool: s.spool, offset: s.offset}
	err = c.feed(ctx, intake, parts)
	var last byte
	if err == nil {
		last = parts.nextKind(ctx)
	}
	ended = last == partEnd || last == partLeadsTo
	lease, failure := intake.Finish(ctx, ended)
	c.taken.Release()
	c.taken = lease
	if err = errors.Join(err, failure); err != nil && ctx.Err() == nil {
		// After a failed sync the spool's files cannot be trusted, and after any other failure its bytes are no use.
		s.drop()
	}
	switch {
	case errors.Is(err, store.ErrBadBatch):
		return false, outage("its source", err)
	case err != nil || !ended || !isFirst:
		return ended && err == nil, err
	}
	b = c.bookmark()
	if b.at = (place{}); last == partLeadsTo {
		b.at = readPlace(codec.NewReader(parts.take()))
	}
	return true, c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: b.encode()}})
}

// partBuffers has memory for the parts of copies, which are long and many.
var partBuffers = sync.Pool{New: func() any { return new([]byte) }}

func partBuffer() *[]byte { return partBuffers.Get().(*[]byte) }

// feed gives an intake the batches that come next.
func (c *copier) feed(ctx context.Context, intake *store.Intake, parts *partReader) error {
	if parts.offset == 0 && parts.nextKind(ctx) == partKey {
		parts.take()
	}
	for ctx.Err() == nil {
		buffer := partBuffer()
		if parts.buffer = *buffer; !isBatch(parts.nextKind(ctx)) {
			break
		}
		*buffer = parts.next
		at := parts.spool.onDisk(parts.offset + partHeader)
		batch := parts.take()
		done := func() { partBuffers.Put(buffer) }
		if err := intake.Add(ctx, batch, parts.offset, parts.spool.disk, at, done); err != nil {
			return err
		}
		c.progress.add(uint64(len(batch)))
	}
	return nil
}

// worthNoting returns the tips that a bookmark must have. Of very many, nearly all are the targets of refs.
func (c *copier) worthNoting(tips []chunk.Addr) []chunk.Addr {
	if len(tips) < manyTips {
		return tips
	}
	if c.isRoot == nil {
		c.isRoot = make(map[chunk.Addr]bool, len(c.roots))
		for _, root := range c.roots {
			c.isRoot[root] = true
		}
	}
	return slices.DeleteFunc(tips, func(tip chunk.Addr) bool { return c.isRoot[tip] })
}

func (x *Exchange) lacking(addrs []chunk.Addr) []chunk.Addr {
	_, lacking := x.sortOut(addrs)
	return lacking
}
