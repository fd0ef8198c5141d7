package store

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// An erasure is a full pass after which no file has any garbage. It replaces files as every pass does, and overwrites
// none, so a crash leaves the old ones or the new. See journal/bugs/full-collection-keeps-deleted-text.md.

// erase takes several passes if the disk has no room to copy all packs at once. It ends with one that gets no further.
// A pass may fill the disk only once the readers of the pass before have gone, since they would keep its replaced files too.
func (c *collector) erase(ctx context.Context, opts CollectOptions) (total Collected, _ error) {
	for unerased := math.MaxInt; ; unerased = total.FilesWithoutRoom {
		couldBorrow := opts.mayBorrow
		result, err := c.collect(ctx, opts)
		result.EntriesPruned += total.EntriesPruned
		result.ChunksRemoved += total.ChunksRemoved
		result.BytesFreed += total.BytesFreed
		result.ChunksExamined = max(result.ChunksExamined, total.ChunksExamined)
		if total = result; err != nil {
			return total, err
		}
		if err := c.erasePrunedEntries(ctx, &total); err != nil {
			return total, err
		}
		held, err := c.awaitReplacedFiles(ctx)
		total.FilesInUse = len(slices.DeleteFunc(held, func(name files.Name) bool { return name.Kind == files.Index })) // which has no rows
		if err != nil || total.FilesWithoutRoom == 0 || total.FilesInUse > 0 || couldBorrow && total.FilesWithoutRoom >= unerased {
			return total, err
		}
		if opts.mayBorrow, err = c.outwaitReaders(ctx); !opts.mayBorrow {
			return total, err
		}
	}
}

// outwaitReaders reports whether those who read the packs now let go of them in a moment. A new manifest tells them from
// later readers, who share the store's own hold.
func (c *collector) outwaitReaders(ctx context.Context) (bool, error) {
	if err := c.store.flusher.commit(ctx, func(*catalog) {}); err != nil {
		return false, err
	}
	return c.awaitReaders(ctx, func() (bool, error) {
		return !slices.ContainsFunc(c.store.state.Load().saved.Packs, func(p packFile) bool { return p.File.Holds() > 1 }), nil
	})
}

// awaitReaders gives readers a moment, and reports whether they have gone.
func (c *collector) awaitReaders(ctx context.Context, haveGone func() (bool, error)) (bool, error) {
	const patience, interval = 2 * time.Second, 20 * time.Millisecond
	for deadline := time.Now().Add(patience); ; {
		if gone, err := haveGone(); gone || err != nil || c.store.opts.SyncInterval == 0 || time.Now().After(deadline) {
			return gone && err == nil, err
		} else if !parallel.Sleep(ctx, interval) {
			return false, ctx.Err()
		}
	}
}

// erasePrunedEntries writes those segments again that begin with entries which the log no longer has.
func (c *collector) erasePrunedEntries(ctx context.Context, result *Collected) error {
	s := c.store
	s.logStart.Lock()
	defer s.logStart.Unlock()
	sealed, held, err := s.seal(ctx)
	if err != nil {
		return err
	}
	defer held.release()
	var made heldFiles
	defer made.release()
	copies := map[*files.File]segment.Segment{}
	for _, seg := range slices.Concat(sealed.Resynced, sealed.Log) {
		if !seg.HasPrunedEntries() {
			continue
		}
		if seg.Size > s.space.forCopies() {
			result.FilesWithoutRoom++
			continue
		}
		copied, err := s.writeSegment(seg.CopyItems)
		if err != nil {
			return s.noteDamage(err)
		}
		made.add(copied.File)
		copied.After, copied.Last = seg.After, seg.Last
		copies[seg.File] = copied
	}
	if len(copies) == 0 {
		return nil
	}
	return s.flusher.commit(ctx, func(next *catalog) {
		for _, segments := range [][]segment.Segment{next.Resynced, next.Log} {
			for i, seg := range segments {
				if copied, found := copies[seg.File]; found {
					segments[i] = copied
				}
			}
		}
	})
}

// awaitReplacedFiles gives readers a moment to let go of the files that the catalog does not name. It returns those that are left.
func (c *collector) awaitReplacedFiles(ctx context.Context) ([]files.Name, error) {
	s := c.store
	left, err := s.dir.List()
	if err != nil {
		return nil, err
	}
	_, err = c.awaitReaders(ctx, func() (bool, error) {
		found, err := s.dir.List()
		unnamed := map[files.Name]bool{}
		for _, name := range found {
			unnamed[name] = true
		}
		for f := range s.state.Load().saved.files() {
			delete(unnamed, f.Name)
		}
		left = slices.DeleteFunc(left, func(name files.Name) bool { return !unnamed[name] })
		return len(left) == 0, err
	})
	return left, err
}

// erasure is what a pass needs to leave no garbage in any pack.
type erasure struct {
	// ample and loan are what it may still copy of packs that are not wasteful. The first leaves the disk short of being tight,
	// which would shorten the cluster's log. The second does not, and so is only for packs whose room comes back.
	ample, loan int64
	// rebased has the packs with a record that loses its base. That record tells of the base, so it must go too.
	rebased map[uint32]bool
	// left has the packs that keep garbage for want of room, or beside a lost chunk.
	left map[uint32]bool
}

func newErasure(space *space, mayBorrow bool) *erasure {
	spare, reserve := space.spare()
	e := &erasure{ample: (spare - space.tightBelow()) / 2, rebased: map[uint32]bool{}, left: map[uint32]bool{}}
	if mayBorrow {
		e.loan = reserve / 2
	}
	return e
}

// wants reports whether a pack has any byte that does not live. A failed write or a crash can leave some beyond its Size.
func (e *erasure) wants(p packFile) bool {
	size, err := p.File.Size()
	return p.garbage() > 0 || e.rebased[p.File.ID] || err != nil || size > p.Size
}

// takeRoom lends the room for one pack of any size, so that each pass gets further. A pack that a backup shares gives none back.
func (e *erasure) takeRoom(p packFile) bool {
	switch {
	case p.Live <= max(e.ample, 0):
		e.ample -= p.Live
	case e.loan > 0 && !p.File.IsShared():
		e.loan -= p.Live
	default:
		return false
	}
	return true
}
