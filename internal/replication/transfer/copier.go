package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// shortGap is the number of missing entries up to which a node takes no copy. A copy begins with a look at all
	// refs, at both ends, which costs too much for so few.
	shortGap = 256
	// A store with fewer chunks than nearlyEmpty takes a shared copy.
	nearlyEmpty = 1024
	// So does one that has replayed up to shortLog entries, as an empty node does, if they brought under replayedChunks.
	shortLog, replayedChunks = 32, 32 << 10
	// noteCopied names the store's note with the latest commit of an unfinished copy, which may not be whole yet, and
	// then the copier's tips. noteBookmark has its bookmark, as CBOR. After an interruption the node goes on from there.
	noteCopied   = "transfer.copied"
	noteBookmark = "transfer.bookmark"
	// notedTips bounds the tips in a note.
	notedTips = 256
)

// copier makes some roots, and all that they reach, present. It takes copies for as long as they help, and loads the
// rest by hash.
type copier struct {
	fetcher
	// taken keeps what the copies have brought, since no ref may reach it yet.
	taken *store.Lease
	// tips has the copied commits that are no other copied commit's parent. They are the haves of the next request. The
	// last commit alone would not cover the other side of a merge, which would then come again.
	tips    map[chunk.Addr]bool
	reached bookmark
	// advanced says that the latest copy has brought something.
	advanced bool
	// failures counts the copies in a row that brought nothing because their source failed.
	failures int
}

func (f fetcher) obtain(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	c := &copier{fetcher: f, taken: f.store.NewLease(), tips: map[chunk.Addr]bool{}}
	defer c.taken.Release()
	if err := c.recall(ctx); err != nil {
		return nil, err
	}
	wholeAt := c.store.WholeAt()
	isFar := c.addresses != nil || wholeAt == 0 || c.entriesAfter(wholeAt) > shortGap ||
		c.hasOnlyReplayed() || c.reached.Copy != 0
	for more := isFar && !c.hasLooseStage(); more; {
		var err error
		if more, err = c.takeCopy(ctx, roots); err != nil {
			return nil, err
		}
	}
	lease, err := c.resume(ctx, roots, nil)
	if err == nil && c.store.Note(noteCopied) != nil {
		err = c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: nil, noteBookmark: nil}})
	}
	if err != nil {
		lease.Release()
		return nil, err
	}
	return lease, nil
}

// hasOnlyReplayed reports whether a new follower has met a big commit in a short log. Its gap is short too, but may hold
// all the data, which its siblings then lack as well.
func (x *Exchange) hasOnlyReplayed() bool {
	wholeAt := x.store.WholeAt()
	return x.beganEmpty && wholeAt > 0 && wholeAt < shortLog && x.store.HasGap() &&
		!x.store.Keeps().Partial && x.store.Stats().Chunks < replayedChunks
}

// recall reads the notes of an interrupted copy. If they do not say how far a big commit had come, it finishes that by
// hash.
func (c *copier) recall(ctx context.Context) error {
	copied := addrsIn(c.store.Note(noteCopied))
	for _, commit := range copied {
		c.taken.Add(commit)
	}
	for _, commit := range c.sift(copied, true) {
		c.tips[commit] = true
	}
	c.reached, _ = peer.Decode[bookmark](c.store.Note(noteBookmark)) // there may be none
	unfinished := c.lacking(copied)
	if len(unfinished) > min(len(c.reached.Place), 1) {
		c.reached.Copy = 0 // a collection has removed some of it
	}
	if len(unfinished) == 0 || !c.hasLooseStage() {
		return nil
	}
	if err := c.finishBigCommit(ctx, unfinished[0], nil); !chunk.IsMissing(err) {
		return err
	}
	return nil
}

// hasLooseStage reports whether chunks are saved that no copy could go on from.
func (c *copier) hasLooseStage() bool { return len(c.reached.Place) == 0 && c.store.HasSavedStage() }

// hasLostStage reports whether the bookmark lies within a big commit whose first chunks are gone.
func (c *copier) hasLostStage() bool {
	place := addrsIn(c.reached.Place)
	return len(place) > 1 && !c.store.HasSavedStage() && len(c.lacking(place[:1])) > 0
}

func (c *copier) note(ctx context.Context, commit chunk.Addr, reached bookmark) error {
	c.reached = reached
	copied := commit[:]
	for tip := range c.tips {
		if len(copied) > notedTips*chunk.AddrSize {
			break
		}
		copied = append(copied, tip[:]...)
	}
	mark, err := cbor.Marshal(reached)
	if err != nil {
		return err
	}
	return c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: copied, noteBookmark: mark}})
}

func (c *copier) entriesAfter(position reflog.Position) uint64 {
	head := c.store.Head()
	return head.Holes().Count(position, head.Position)
}

// takeCopy requests and stores one copy, and reports whether another would help. It is no error if a source gives
// none, but it is one to have no source.
func (c *copier) takeCopy(ctx context.Context, roots []chunk.Addr) (more bool, err error) {
	wants, from, head := c.lacking(roots), c.from(), c.store.Head().Position
	// A copy cannot be checked against what was asked for, so a courier gives none.
	if len(wants) == 0 || len(from) > 0 && from[0] == c.couriering().Address {
		return false, nil
	}
	if len(from) == 0 {
		return false, errOutage // a load by hash that began now would go on once there is a source, in place of the copy
	}
	parts, err := c.request(ctx, from[0], wants)
	if err != nil {
		return c.mayRetry(ctx), ctx.Err()
	}
	defer parts.close()
	c.advanced = false
	err = c.takeCommits(ctx, parts)
	if c.advanced {
		c.failures = 0
	}
	switch {
	case errors.Is(err, syscall.ENOSPC) || ctx.Err() != nil:
		return false, cmp.Or(err, ctx.Err())
	case parts.err != nil:
		return c.advanced || c.mayRetry(ctx), ctx.Err()
	case err != nil && c.store.HasSavedStage():
		return false, err
	}
	// A shared copy may have been made long ago for another node, and it lacks the old commits that a relay keeps.
	fallsShort := parts.isShared && (err != nil || parts.first.After+shortGap < head || len(c.lacking(wants)) > shortGap)
	wasResumed := c.reached.Copy != 0
	c.reached = bookmark{}
	return (c.advanced || wasResumed) && (err != nil || fallsShort || len(wants) > maxListed), nil
}

// request asks for a shared copy if the store is empty or was taking one, and otherwise for one of its own.
func (c *copier) request(ctx context.Context, address string, wants []chunk.Addr) (_ *copyReader, err error) {
	if c.hasLostStage() {
		c.reached = bookmark{}
	}
	list := func(addrs []chunk.Addr) []byte { return appendAddrs(nil, addrs[:min(len(addrs), maxListed)]) }
	isEmpty := c.store.Note(noteCopied) == nil && (c.store.Stats().Chunks < nearlyEmpty || c.hasOnlyReplayed())
	isShared := (isEmpty || c.reached.Copy != 0) && !c.store.Keeps().Partial
	request := copyRequest{After: c.reached}
	if !isEmpty || !isShared {
		view := c.store.View()
		haves, err := view.Landmarks()
		view.Release()
		if err != nil {
			return nil, err
		}
		request.Haves = list(append(slices.Collect(maps.Keys(c.tips)), haves...))
	}
	ask := func(ctx context.Context) (seat, error) { return c.requestCopy(ctx, thisNode, address, request) }
	var at seat
	if isShared {
		at, err = c.shareCopy(ctx, thisNode, request, ask)
	} else {
		request.Wants = list(wants)
		at, err = ask(ctx)
	}
	if err != nil {
		return nil, err
	}
	return newCopyReader(at, isShared, c.reached), nil
}

// mayRetry pauses and returns true for the first few failures, since loading everything by hash would cost much more
// than the wait.
func (c *copier) mayRetry(ctx context.Context) bool {
	c.failures++
	return c.failures < 3 && parallel.Sleep(ctx, aliveInterval)
}

// takeCommits stores the commits of a copy until that ends or breaks off.
func (c *copier) takeCommits(ctx context.Context, parts *copyReader) (err error) {
	for err == nil {
		switch parts.nextKind(ctx) {
		case partCommits:
			err = c.takeSmallCommits(ctx, parts)
		case partRoots, partPlace:
			err = c.takeBigCommit(ctx, parts)
		case partEnd:
			return nil
		default:
			return cmp.Or(parts.err, outage("its source", codec.ErrMalformed))
		}
	}
	return err
}

// takeBigCommit stores the commit that the next part begins or continues.
func (c *copier) takeBigCommit(ctx context.Context, parts *copyReader) error {
	var root chunk.Addr
	reached := parts.bookmark()
	copy(root[:], reached.Place)
	if err := c.note(ctx, root, reached); err != nil {
		return err
	}
	began, savedAt := reached, time.Now()
	// It saves at each volume, since after a kill it can rejoin only in one that its source still has.
	untilSaveIsDue := func(ctx context.Context) bool {
		if parts.nextKind(ctx) == partPlace {
			if reached = parts.bookmark(); reached.Volume != c.reached.Volume || time.Since(savedAt) >= saveInterval {
				return false
			}
			parts.take()
		}
		return parts.nextKind(ctx) == partChunks
	}
	err := c.finishBigCommit(ctx, root, func(p *pull) error {
		for ; ; savedAt = time.Now() {
			parts.take()
			if err := c.unpackChunks(ctx, &parts.partReader, untilSaveIsDue, p.stage, p.count); err != nil {
				return err
			} else if parts.nextKind(ctx) != partPlace {
				return parts.err
			}
			if _, err := p.stage.Save(ctx); err != nil {
				return err
			}
			if err := c.note(ctx, root, reached); err != nil {
				return err
			}
		}
	})
	if err == nil {
		return nil
	}
	c.advanced = c.advanced || !began.covers(reached) && c.store.HasSavedStage()
	return errors.Join(err, c.note(ctx, root, reached))
}

// finishBigCommit loads by hash whatever neither the saved stage has nor unpack brings.
func (c *copier) finishBigCommit(ctx context.Context, root chunk.Addr, unpack func(*pull) error) error {
	lease, err := c.resume(ctx, []chunk.Addr{root}, unpack)
	if err == nil {
		c.taken.Add(root)
		view := c.store.View()
		defer view.Release()
		data, _ := view.Get(ctx, root) // a parent that stays among the tips does no harm
		c.addTip(chunk.Chunk{Addr: root, Data: data})
	}
	lease.Release()
	return err
}

// addTip records a commit that has just been stored.
func (c *copier) addTip(commit chunk.Chunk) {
	c.tips[commit.Addr], c.advanced = true, true
	for _, parent := range c.opts.Format.Parents(commit.Data) {
		delete(c.tips, parent)
	}
}
