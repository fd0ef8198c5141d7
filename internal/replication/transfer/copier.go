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
	"github.com/relaychain/relaychain/internal/model/status"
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
	// last commit alone would not cover the other side of a merge, and copies could then alternate between the two
	// sides for ever.
	tips map[chunk.Addr]bool
	// reached is only a hint: a commit counts once it is admitted, and whatever that misses is loaded by hash.
	reached bookmark
	// begun is the big commit that a copy has left unfinished, or zero.
	begun chunk.Addr
	// advanced says that the latest copy has brought something.
	advanced bool
	// failures counts the copies in a row that brought nothing because their source failed.
	failures int
}

// obtain serves one caller at a time, since the store saves one stage and one note.
func (f fetcher) obtain(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	if err := f.obtaining.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.obtaining.Release(1)
	c := &copier{fetcher: f, taken: f.store.NewLease(), tips: map[chunk.Addr]bool{}}
	defer c.taken.Release()
	unfinished := c.recall()
	wholeAt := c.store.WholeAt()
	// A load by hash needs room for every version of a chunk at once, so where that has failed a copy may fit.
	if c.addresses != nil || wholeAt == 0 || c.entriesAfter(wholeAt) > shortGap || c.loadOverflowed.Load() ||
		c.hasOnlyReplayed() || c.reached.Copy != 0 {
		if err := c.takeCopies(ctx, roots, unfinished); err != nil {
			return nil, cmp.Or(ctx.Err(), err) // a node that stops drops its volumes, which is no failure of their source
		}
	}
	lease, err := c.resume(ctx, roots)
	c.loadOverflowed.Store(errors.Is(err, syscall.ENOSPC))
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

// recall reads the notes of an interrupted copy, and returns those of its commits that are not whole.
func (c *copier) recall() (unfinished []chunk.Addr) {
	copied := addrsIn(c.store.Note(noteCopied))
	for _, commit := range copied {
		c.taken.Add(commit)
		c.tips[commit] = true
	}
	unfinished = c.lacking(copied)
	for _, commit := range unfinished {
		delete(c.tips, commit)
	}
	reached, err := peer.Decode[bookmark](c.store.Note(noteBookmark))
	wasCollected := slices.ContainsFunc(unfinished, func(commit chunk.Addr) bool { return commit != reached.root() })
	switch {
	case err != nil || len(copied) == 0 || wasCollected: // earlier releases wrote no bookmark
	case len(unfinished) == 0:
		c.reached = reached
	case c.isSaved(reached.root()):
		c.reached, c.begun = reached, reached.root()
	case len(reached.Place) == chunk.AddrSize: // none of that commit is here, and it may no longer be wanted
		reached.Place = nil
		c.reached = reached
	}
	return unfinished
}

// takeCopies first finishes by hash those of the wanted commits that were saved half way, unless a copy can go on with
// them. Whatever else was saved waits for its commit to come up in a copy, and may well be unwanted.
func (c *copier) takeCopies(ctx context.Context, roots, unfinished []chunk.Addr) (err error) {
	saved := c.store.SavedAmong(slices.Concat(unfinished, roots)...)
	if slices.ContainsFunc(saved, func(commit chunk.Addr) bool { return commit != c.begun }) {
		if err := c.finishSaved(ctx, saved); err != nil && !chunk.IsMissing(err) {
			return err
		}
	}
	for more := true; more && err == nil; {
		if more, err = c.takeCopy(ctx, roots); !more && err == nil && !c.begun.IsZero() {
			// No copy gets through this commit, but one may bring those after it.
			err = c.finishSaved(ctx, []chunk.Addr{c.begun})
			if more = err == nil; chunk.IsMissing(err) {
				err = nil
			}
		}
	}
	if errors.Is(err, syscall.ENOSPC) {
		// The next copy has only what is wanted by then, which may fit.
		forget := store.Batch{Notes: map[string][]byte{noteBookmark: nil}}
		err = errors.Join(err, c.store.DropSavedStage(ctx), c.store.Apply(ctx, forget))
	}
	return err
}

// finishSaved uses up all that was saved, so no copy can go on from the bookmark afterwards.
func (c *copier) finishSaved(ctx context.Context, commits []chunk.Addr) error {
	lease, err := c.resume(ctx, commits)
	for i := 0; err == nil && i < len(commits); i++ {
		c.addCommit(ctx, commits[i])
	}
	c.reached, c.begun = bookmark{}, chunk.Addr{}
	lease.Release()
	return err
}

func (c *copier) note(ctx context.Context, commit chunk.Addr, reached bookmark) error {
	c.reached = reached
	note := commit[:]
	for tip := range c.tips {
		if len(note) > notedTips*chunk.AddrSize {
			break
		}
		note = append(note, tip[:]...)
	}
	mark, err := cbor.Marshal(reached)
	if err != nil {
		return err
	}
	return c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: note, noteBookmark: mark}})
}

func (c *copier) entriesAfter(position reflog.Position) uint64 {
	head := c.store.Head()
	return head.Holes().Count(position, head.Position)
}

// takeCopy requests and stores one copy, and reports whether another would help. It is no error if a source gives
// none, but it is one to have no source.
func (c *copier) takeCopy(ctx context.Context, roots []chunk.Addr) (more bool, err error) {
	wants, from, head := c.lacking(roots), c.from(), c.store.Head().Position
	// A copy cannot be checked against what was asked for, so a courier gives none. It spares the region's link, so it is
	// passed over only if its chunks did not fit.
	byCourier := len(from) > 0 && from[0] == c.couriering().Address
	if len(wants) == 0 || byCourier && !c.loadOverflowed.Load() {
		return false, nil
	} else if byCourier {
		from = from[1:]
	}
	if len(from) == 0 {
		return false, errOutage // a load by hash that began now would go on once there is a source, in place of the copy
	}
	request, err := c.request(wants)
	if errors.Is(err, store.ErrCorrupt) { // a load by hash needs no refs, and a snapshot is about to replace them
		return false, nil
	} else if err != nil {
		return false, err
	}
	parts, err := c.ask(ctx, from[0], request)
	if err != nil {
		return c.mayRetry(ctx), ctx.Err()
	}
	c.advanced = false
	err = c.takeCommits(ctx, parts)
	isFull := errors.Is(err, syscall.ENOSPC)
	// A voter that has given its source up must not join that one's copy again.
	if ctx.Err() != nil && c.role() == status.Primary {
		parts.isShared = false
	}
	parts.close(isFull || parts.hasOverflowed())
	if c.advanced {
		c.failures = 0
	}
	switch {
	case isFull || ctx.Err() != nil:
		return false, cmp.Or(err, ctx.Err())
	case parts.isInterrupted():
		return c.advanced || c.mayRetry(ctx), ctx.Err()
	case err != nil && c.isSaved(c.begun): // the next call goes on with it
		return false, err
	}
	// A shared copy may have been made long ago for another node, and it lacks the old commits that a relay keeps.
	fallsShort := parts.isShared && (parts.seat.first.After+shortGap < head || len(c.lacking(wants)) > shortGap)
	wasResumed, isComplete := request.After.Copy != 0, err == nil && parts.err == nil
	if c.reached = (bookmark{}); !c.isSaved(c.begun) {
		c.begun = chunk.Addr{}
	}
	if !c.advanced && !wasResumed {
		return parts.err != nil && c.mayRetry(ctx), ctx.Err()
	}
	return !isComplete || fallsShort || len(wants) > maxListed, nil
}

// request is for a shared copy if the store is empty or was taking one, and otherwise for one of its own.
func (c *copier) request(wants []chunk.Addr) (copyRequest, error) {
	if len(c.reached.Place) > chunk.AddrSize && c.begun == c.reached.root() && !c.isSaved(c.begun) {
		c.reached, c.begun = bookmark{}, chunk.Addr{} // the first chunks of that commit are gone
	}
	mayShare := !c.store.Keeps().Partial && !c.ofThePast
	isEmpty := c.store.Stats().Chunks < nearlyEmpty || c.hasOnlyReplayed()
	if mayShare && isEmpty && c.store.Note(noteCopied) == nil && !c.store.HasSavedStage() {
		return copyRequest{}, nil
	}
	list := func(addrs []chunk.Addr) []byte { return appendAddrs(nil, addrs[:min(len(addrs), maxListed)]) }
	view := c.store.View()
	defer view.Release()
	haves, err := view.Landmarks()
	request := copyRequest{Haves: list(append(slices.Collect(maps.Keys(c.tips)), haves...)), After: c.reached}
	if !mayShare || c.reached.Copy == 0 {
		request.Wants, request.After.Copy = list(wants), 0
	}
	return request, err
}

func (c *copier) ask(ctx context.Context, address string, request copyRequest) (_ *partReader, err error) {
	begin := func(ctx context.Context) (seat, error) { return c.requestCopy(ctx, thisNode, address, request) }
	var at seat
	isShared := len(request.Wants) == 0
	if isShared {
		at, err = c.shareCopy(ctx, thisNode, request, begin)
	} else {
		at, err = begin(ctx)
	}
	if err != nil {
		return nil, err
	}
	return newCopyReader(at, isShared, request.After), nil
}

// mayRetry pauses and returns true for the first few failures, since loading everything by hash would cost much more
// than the wait.
func (c *copier) mayRetry(ctx context.Context) bool {
	c.failures++
	return c.failures < 3 && parallel.Sleep(ctx, aliveInterval)
}

// takeCommits stores the commits of a copy until that ends or breaks off.
func (c *copier) takeCommits(ctx context.Context, parts *partReader) (err error) {
	for err == nil {
		switch parts.nextKind(ctx) {
		case partCommits:
			err = c.takeSmallCommits(ctx, parts)
		case partRoots, partPlace:
			err = c.takeBigCommit(ctx, parts)
		case partEnd, 0:
			return nil
		default:
			return outage("its source", codec.ErrMalformed)
		}
	}
	return err
}

func (c *copier) takeSmallCommits(ctx context.Context, parts *partReader) (err error) {
	reached := parts.bookmark()
	commits := codec.NewReader(parts.take())
	var last chunk.Addr
	for commits.More() && err == nil {
		var root chunk.Addr
		packed := commits.Bytes()
		if root, err = c.storeSmallCommit(ctx, packed); err == nil {
			c.addCommit(ctx, root)
			c.progress.add(uint64(len(packed)))
			c.watchdog.restart()
			last = root
		}
	}
	if last.IsZero() {
		return err
	}
	if err == nil {
		reached = parts.bookmark()
	}
	return cmp.Or(c.note(ctx, last, reached), err)
}

// storeSmallCommit loads by hash any chunks that the source wrongly took this node to have.
func (c *copier) storeSmallCommit(ctx context.Context, packed []byte) (chunk.Addr, error) {
	root, err := c.applyBundle(ctx, packed)
	missing, isMissing := errors.AsType[*chunk.MissingError](err)
	if !isMissing || root.IsZero() {
		return root, err
	}
	lease, err := c.pull(ctx, missing.Addrs, nil)
	if err != nil {
		return root, err
	}
	defer lease.Release()
	return c.applyBundle(ctx, packed)
}

func (c *copier) isSaved(commit chunk.Addr) bool { return len(c.store.SavedAmong(commit)) > 0 }

// takeBigCommit stores the commit that the next part begins or continues, and loads by hash whatever the parts do not
// bring. It leaves off the copy if much of the commit is here already.
func (c *copier) takeBigCommit(ctx context.Context, parts *partReader) (err error) {
	began := parts.bookmark()
	root := began.root()
	if parts.isShared && len(c.lacking([]chunk.Addr{root})) == 0 {
		return c.passOver(ctx, root, parts)
	}
	isSaved := c.isSaved(root)
	if isSaved && root != c.begun {
		parts.leave()
		if err := c.note(ctx, root, bookmark{}); err != nil {
			return err
		}
		return c.finishSaved(ctx, []chunk.Addr{root})
	}
	if err := c.note(ctx, root, began); err != nil {
		return err
	}
	var stage *store.Stage
	if !isSaved {
		stage = c.store.NewStage()
	} else if stage, err = c.store.ResumeStage(ctx); err != nil {
		return err
	}
	big := &bigCommit{copier: c, parts: parts, passed: began}
	c.begun, parts.novelty = root, &novelty{x: c.Exchange}
	lease, err := c.pullAndSave(ctx, stage, []chunk.Addr{root}, func(p *pull) error { return big.unpack(ctx, p) })
	defer lease.Release()
	switch {
	case err == nil:
		c.begun = chunk.Addr{}
		c.addCommit(ctx, root)
	case c.isSaved(root):
		c.advanced = c.advanced || !began.covers(big.passed)
		err = errors.Join(err, c.note(context.WithoutCancel(ctx), root, big.passed))
	}
	return err
}

// passOver skips a big commit that is present, as after a crash just beyond it, so that the node stays in a shared copy.
func (c *copier) passOver(ctx context.Context, root chunk.Addr, parts *partReader) error {
	for parts.take(); parts.nextKind(ctx) == partChunks || parts.nextKind(ctx) == partPlace; parts.take() {
		c.watchdog.restart()
	}
	if parts.err != nil {
		return nil
	}
	c.addCommit(ctx, root)
	reached := parts.bookmark()
	reached.Place = nil // that of the next commit
	return c.note(ctx, root, reached)
}

// bigCommit unpacks one commit of a copy, which may span many volumes.
type bigCommit struct {
	*copier
	parts *partReader
	// passed is the latest place that the parts have named.
	passed bookmark
}

// unpack saves the stage in each volume, since after a kill the node can rejoin only in one that its source still has.
// It returns nil if the rest is better loaded by hash.
func (b *bigCommit) unpack(ctx context.Context, p *pull) error {
	for {
		savedAt := time.Now()
		untilSaveIsDue := func(ctx context.Context) bool {
			for b.parts.nextKind(ctx) == partPlace {
				if b.passed = b.parts.bookmark(); b.passed.Volume != b.reached.Volume || time.Since(savedAt) >= saveInterval {
					return false
				}
				b.parts.take()
			}
			return b.parts.nextKind(ctx) == partChunks
		}
		b.parts.take()
		switch err := b.unpackChunks(ctx, b.parts, untilSaveIsDue, p.stage, p.count); {
		case errors.Is(err, errMostlyHere):
			b.parts.leave()
			return nil
		case err != nil:
			return err
		case b.parts.isInterrupted():
			return outage("its source", b.parts.err)
		case b.parts.hasOverflowed():
			b.parts.close(true)
			return nil
		case b.parts.nextKind(ctx) != partPlace:
			return nil
		}
		if _, err := p.stage.Save(ctx); err != nil {
			return err
		}
		if err := b.note(ctx, b.begun, b.passed); err != nil {
			return err
		}
	}
}

// addCommit records a commit that has just been stored.
func (c *copier) addCommit(ctx context.Context, root chunk.Addr) {
	c.taken.Add(root)
	c.tips[root], c.advanced = true, true
	view := c.store.View()
	defer view.Release()
	data, _ := view.Get(ctx, root) // a parent that stays among the tips does no harm
	for _, parent := range c.opts.Format.Parents(data) {
		delete(c.tips, parent)
	}
}
