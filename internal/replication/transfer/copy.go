package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// A copy is a shipment of many commits, which a node makes when a follower that is empty or far behind asks for it. All
// empty nodes get the same one, the first copy, so it passes through empty relays and from sibling to sibling as a big
// commit does.

// copyRequest asks for the commits that Wants reach and Haves do not. Both are addresses end to end. Without Wants it
// asks for the first copy, which has all refs.
type copyRequest struct{ Wants, Haves []byte }

const (
	// maxListed bounds the addresses in each list of a request. Further wants are left to the next copy.
	maxListed = 1 << 20
	// maxPacking bounds the copies that a node makes at once.
	maxPacking = 4
	// shortGap is the number of missing entries up to which a node takes no copy. A copy begins with a look at all
	// refs, at both ends, which costs too much for so few.
	shortGap = 256
	// A store with fewer chunks than nearlyEmpty takes a first copy.
	nearlyEmpty = 1024
	// noteCopied names the store's note with the latest commit of an unfinished copy, which may not be whole yet, and
	// then the copier's tips. After an interruption the node goes on from there.
	noteCopied = "transfer.copied"
)

// maxCopyBytes bounds the spool of one copy. A longer history takes several. Only tests change it.
var maxCopyBytes int64 = 4 << 30

func (x *Exchange) serveCopy(ctx context.Context, conn *peer.Conn) error {
	conn.Limit = 2*maxListed*chunk.AddrSize + frameSize
	request, err := peer.ReceiveValue[copyRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	var s *Shipment
	if len(request.Wants) > 0 {
		s, err = x.makeCopy(x.store.View(), addrsIn(request.Wants), addrsIn(request.Haves))
	} else {
		s, err = x.firstCopy(ctx, x.provideFirstCopy)
	}
	if err != nil {
		return err
	}
	defer s.Release()
	return peer.SendValue(conn, kindHeader, s.Notice)
}

// firstCopy returns the first copy on this node, if that is in use or still current. Otherwise it gets a new one from
// begin. The caller must release the result.
func (x *Exchange) firstCopy(ctx context.Context, begin func(context.Context) (*Shipment, error)) (*Shipment, error) {
	ctx, cancel := context.WithTimeout(ctx, stallPatience)
	defer cancel()
	if err := x.depot.beginning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.depot.beginning.Release(1)
	x.depot.mu.Lock()
	s := x.depot.firstCopy
	joinable := s != nil && s.life.Err() == nil && s.spool.extent().failure == nil &&
		(s.holds > 0 || time.Since(s.idleAt) < time.Second || s.After >= x.store.Head().Position)
	if joinable {
		s.holds++
	}
	x.depot.mu.Unlock()
	if joinable {
		return s, nil
	}
	s, err := begin(ctx)
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	x.depot.firstCopy = s
	return s, err
}

// provideFirstCopy makes a first copy. A relay that lacks most of the data requests one from its own source instead.
func (x *Exchange) provideFirstCopy(ctx context.Context) (*Shipment, error) {
	view := x.store.View()
	present, err := view.Landmarks()
	sources := x.sources.Load().addresses
	lacksMost := (x.store.WholeAt() == 0 || x.store.Keeps().Partial) && uint64(2*len(present)) < x.store.Stats().Refs
	if err == nil && (x.role() != status.Relay || len(sources) == 0 || !lacksMost) {
		return x.makeCopy(view, present, nil)
	}
	view.Release()
	if err != nil {
		return nil, err
	}
	return x.requestCopy(ctx, sources[0], copyRequest{})
}

// lacking returns those of addrs that are not present in the store.
func (x *Exchange) lacking(addrs []chunk.Addr) []chunk.Addr {
	view := x.store.View()
	defer view.Release()
	return slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		present, _ := view.Has(addr)
		return present
	})
}

var errCopyIsFull = errors.New("the copy has reached its limit")

// makeCopy starts making a copy from view, which it releases when it is done. The caller must release the result.
func (x *Exchange) makeCopy(view *store.View, wants, haves []chunk.Addr) (*Shipment, error) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if x.life.Err() != nil || len(x.depot.shipments) >= maxShipments {
		view.Release()
		return nil, errors.New("it has no room for another shipment")
	}
	reference := bundle.Reference{ID: rand.Uint64() | 1<<63, After: view.Head().Position}
	s, _ := x.open(bundle.Notice{Reference: reference, IsCopy: true})
	x.spawn(func() {
		defer view.Release()
		_ = s.produce(func(emit func(kind byte, body []byte) error) error { // the spool has the failure
			if err := x.depot.packing.Acquire(s.life, 1); err != nil {
				return err
			}
			defer x.depot.packing.Release(1)
			history := bundle.History{Format: x.opts.Format, Wants: wants, Haves: haves, Stored: view.NewMarker(s.life)}
			err := history.Pack(s.life, func(piece bundle.Piece) error {
				if s.spool.extent().size > maxCopyBytes || x.store.SpoolsAreCrowded() {
					return errCopyIsFull
				}
				return emit(byte(piece.Kind), piece.Body)
			})
			if errors.Is(err, errCopyIsFull) {
				return emit(partCut, nil)
			}
			return err
		})
	})
	return s, nil
}

// requestCopy starts fetching a copy from the node at address. The caller must release the result.
func (x *Exchange) requestCopy(ctx context.Context, address string, request copyRequest) (*Shipment, error) {
	conn, err := dialAndAsk(ctx, x.opts.Credentials, address, copyService, request)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	notice, err := peer.ReceiveValue[bundle.Notice](conn, kindHeader)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		x.stalls.note(sessionKey{address, bulkService.Name})
	}
	if err != nil {
		return nil, err
	}
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if s := x.fetchShipment(notice, address); s != nil {
		return s, nil
	}
	return nil, errGone
}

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
