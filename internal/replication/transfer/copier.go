package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// shortGap is the number of missing entries up to which a node takes no copy. A copy begins with a look at all
	// refs, at both ends, which costs too much for so few.
	shortGap = 256
	// A store with fewer chunks than nearlyEmpty takes a first copy.
	nearlyEmpty = 1024
	// noteCopied names the store's note with the latest commit of an unfinished copy, which may not be whole yet, and
	// then the copier's tips. After an interruption the node goes on from there.
	noteCopied = "transfer.copied"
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
	// commits counts the commits that the latest copy brought.
	commits int
	// lastBig is the latest big commit of that copy.
	lastBig chunk.Addr
	// failures counts the copies that brought nothing because their source failed.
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
	copied := addrsIn(c.store.Note(noteCopied))
	for _, commit := range copied {
		c.taken.Add(commit)
		c.tips[commit] = true
	}
	unfinished := c.lacking(copied)
	for _, commit := range unfinished {
		delete(c.tips, commit)
	}
	wholeAt := c.store.WholeAt()
	// A load by hash needs room for every version of a chunk at once, so where that has failed a copy may fit.
	if c.addresses != nil || wholeAt == 0 || c.entriesAfter(wholeAt) > shortGap || c.loadOverflowed.Load() {
		if err := c.takeCopies(ctx, roots, unfinished); err != nil {
			return nil, err
		}
	}
	lease, err := c.resume(ctx, roots)
	c.loadOverflowed.Store(errors.Is(err, syscall.ENOSPC))
	if err == nil && c.store.Note(noteCopied) != nil {
		err = c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: nil}})
	}
	if err != nil {
		lease.Release()
		return nil, err
	}
	return lease, nil
}

// takeCopies first finishes by hash those of the wanted commits that were saved half way. Whatever else was saved
// waits for its commit to come up in a copy, and may well be unwanted.
func (c *copier) takeCopies(ctx context.Context, roots, unfinished []chunk.Addr) (err error) {
	if begun := c.store.SavedAmong(slices.Concat(unfinished, roots)...); len(begun) > 0 {
		if err := c.finishSaved(ctx, begun); err != nil && !chunk.IsMissing(err) {
			return err
		}
	}
	for more := true; more && err == nil; {
		more, err = c.takeCopy(ctx, roots)
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = errors.Join(err, c.store.DropSavedStage(ctx))
	}
	return err
}

func (c *copier) finishSaved(ctx context.Context, commits []chunk.Addr) error {
	lease, err := c.resume(ctx, commits)
	for i := 0; err == nil && i < len(commits); i++ {
		c.addCommit(ctx, commits[i])
	}
	lease.Release()
	return err
}

// notedTips bounds the tips in a note, which is written for each big commit.
const notedTips = 256

func (c *copier) note(ctx context.Context, commit chunk.Addr) error {
	note := commit[:]
	for tip := range c.tips {
		if len(note) > notedTips*chunk.AddrSize {
			break
		}
		note = append(note, tip[:]...)
	}
	return c.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteCopied: note}})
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
	var s *Shipment
	isFirst := c.store.Note(noteCopied) == nil && c.store.Stats().Chunks < nearlyEmpty && !c.store.Keeps().Partial &&
		!c.store.HasSavedStage() && !c.ofThePast
	if isFirst {
		begin := func(ctx context.Context) (*Shipment, error) { return c.requestCopy(ctx, from[0], copyRequest{}) }
		s, _ = c.firstCopy(ctx, begin)
	} else {
		haves, err := c.haves(ctx)
		if errors.Is(err, store.ErrCorrupt) { // a load by hash needs no refs, and a snapshot is about to replace them
			return false, nil
		} else if err != nil {
			return false, err
		}
		list := func(addrs []chunk.Addr) []byte { return appendAddrs(nil, addrs[:min(len(addrs), maxListed)]) }
		haves = append(slices.Collect(maps.Keys(c.tips)), haves...)
		s, _ = c.requestCopy(ctx, from[0], copyRequest{Wants: list(wants), Haves: list(haves)})
	}
	if s == nil {
		return c.mayRetry(ctx), ctx.Err()
	}
	defer s.Release()
	defer func() {
		// Nobody else takes a later copy. A voter that has given its source up must not join that one's first copy again.
		if !isFirst || ctx.Err() != nil && c.role() == status.Primary {
			s.drop()
		}
	}()
	c.commits, c.lastBig = 0, chunk.Addr{}
	parts := &partReader{spool: s.spool}
	if !isFirst {
		parts.drop = s.drop
	}
	// A big commit that was saved half way must be finished first, which the next call does.
	if err := c.takeCommits(ctx, parts); errors.Is(err, syscall.ENOSPC) || err != nil && c.hasBegun(c.lastBig) {
		return false, err
	}
	if c.commits == 0 {
		return parts.err != nil && c.mayRetry(ctx), ctx.Err()
	}
	// The first copy may have been made long ago for another node, and it lacks the old commits that a relay keeps.
	fallsShort := isFirst && (s.After+shortGap < head || len(c.lacking(wants)) > shortGap)
	return parts.nextKind(ctx) != partEnd || fallsShort || len(wants) > maxListed, ctx.Err()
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
		case partKey:
			parts.take()
		case partCommits:
			err = c.takeSmallCommits(ctx, codec.NewReader(parts.take()))
		case partRoots:
			var root chunk.Addr
			copy(root[:], parts.take())
			err = c.takeBigCommit(ctx, root, parts)
		default:
			return nil
		}
	}
	return err
}

func (c *copier) takeSmallCommits(ctx context.Context, commits *codec.Reader) (err error) {
	var last chunk.Addr
	for commits.More() && err == nil {
		var root chunk.Addr
		packed := commits.Bytes()
		if root, err = c.applyBundle(ctx, packed); err == nil {
			c.addCommit(ctx, root)
			c.progress.add(uint64(len(packed)))
			c.watchdog.restart()
			last = root
		}
	}
	if last.IsZero() {
		return err
	}
	return cmp.Or(c.note(ctx, last), err)
}

func (c *copier) hasBegun(commit chunk.Addr) bool { return len(c.store.SavedAmong(commit)) > 0 }

// takeBigCommit stores one big commit from parts, and loads by hash whatever they do not bring. It leaves off the copy
// if much of the commit is here already.
func (c *copier) takeBigCommit(ctx context.Context, root chunk.Addr, parts *partReader) error {
	c.lastBig = root
	if err := c.note(ctx, root); err != nil {
		return err
	}
	if c.hasBegun(root) {
		parts.leave()
		return c.finishSaved(ctx, []chunk.Addr{root})
	}
	parts.novelty = &novelty{x: c.Exchange}
	lease, err := c.pullAndSave(ctx, c.store.NewStage(), []chunk.Addr{root}, parts)
	if err == nil {
		c.addCommit(ctx, root)
	}
	lease.Release()
	return err
}

// addCommit records a commit that has just been stored.
func (c *copier) addCommit(ctx context.Context, root chunk.Addr) {
	c.taken.Add(root)
	c.tips[root] = true
	c.commits++
	view := c.store.View()
	defer view.Release()
	data, _ := view.Get(ctx, root) // a parent that stays among the tips does no harm
	for _, parent := range c.opts.Format.Parents(data) {
		delete(c.tips, parent)
	}
}
