package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
)

// Only a pass can tell what is garbage, so the store estimates where a pass would find some. As a pass marks a run, it
// credits the bytes of each chunk to the oldest ref that reaches it. Those bytes are the ref's stake in the run. When
// the ref is deleted, its stakes are presumed dead. A wrong estimate costs time or space, and never data.

// holder is the owner of a stake: the hash of a ref and its incarnation, or one of the constants below.
type holder uint32

const (
	// nobody holds what is presumed dead, and what a pass kept only for a lease or a writer.
	nobody holder = iota
	// unknown holds the runs that no pass has marked.
	unknown
)

func holderOf(ref reflog.Ref, incarnation reflog.Position) holder {
	return max(unknown+1, holder(files.Checksum(uint32(incarnation), []byte(ref.Database+"\x00"+ref.Name))))
}

// stakes has the bytes of each holder in one run. Once in a catalog it never changes.
type stakes map[holder]int64

// keptStakes is about how many holders the catalog names for a run.
const keptStakes = 64

func (s stakes) total() (total int64) {
	for _, bytes := range s {
		total += bytes
	}
	return total
}

// sample cuts the stakes down to about keptStakes holders. It keeps the big stakes, and lets a few small ones stand for
// the rest. A small stake is chosen in proportion to its size, so the sum for any set of holders is right on average.
func (s stakes) sample() stakes {
	if len(s) <= keptStakes {
		return s
	}
	unit := s.total()/keptStakes + 1
	kept, carried := stakes{}, unit/2
	for _, h := range slices.Sorted(maps.Keys(s)) {
		if s[h] >= unit || h <= unknown {
			kept[h] = s[h]
			continue
		}
		carried += s[h]
		if carried >= unit {
			kept[h], carried = unit, carried-unit
		}
	}
	return kept
}

// stakesIn adds up the stakes in runs.
func (c *catalog) stakesIn(runs ...*index.Run) stakes {
	const usualChunkBytes = 4 << 10
	sum := stakes{}
	for _, run := range runs {
		known, found := c.Stakes[run.File.ID]
		if !found {
			sum[unknown] += int64(run.Count) * usualChunkBytes
		}
		for h, bytes := range known {
			sum[h] += bytes
		}
	}
	return sum
}

// presumeDead moves each holder's losses from its stakes in the old runs to nobody, starting with the newest run.
func (c *catalog) presumeDead(losses stakes) {
	losses = maps.Clone(losses)
	for _, run := range slices.Backward(c.Index[:c.Old]) {
		after := c.stakesIn(run)
		for h := range c.Stakes[run.File.ID] {
			lost := min(losses[h], after[h])
			losses[h], after[nobody], after[h] = losses[h]-lost, after[nobody]+lost, after[h]-lost
		}
		maps.DeleteFunc(after, func(_ holder, bytes int64) bool { return bytes == 0 })
		c.Stakes[run.File.ID] = after
	}
}

// deadTail is the runs from first on, with their bytes and how many of those are presumed dead.
type deadTail struct {
	first       int
	bytes, dead int64
}

// longestDeadTail returns the longest tail of the runs, within mostBytes, in which at least an eighth of the bytes are
// presumed dead. So the work of a pass is in proportion to what it frees, and not to the size of the store.
func (c *collector) longestDeadTail(saved *catalog, mostBytes int64) deadTail {
	chosen := deadTail{first: saved.Old}
	tail := deadTail{bytes: saved.stakesIn(saved.young()...).total()}
	for i, run := range slices.Backward(saved.Index[:saved.Old]) {
		held := saved.stakesIn(run)
		tail = deadTail{first: i, bytes: tail.bytes + held.total(), dead: tail.dead + held[nobody]}
		if tail.bytes > mostBytes {
			break
		}
		// A run in which next to nothing has died is not worth adding, however much has in the later ones.
		if 64*held[nobody] >= held.total() && 8*tail.dead >= tail.bytes && tail.dead >= c.store.limits.deadBytes {
			chosen = tail
		}
	}
	return chosen
}

// reckonLosses reads the deletes and forced moves that it has not seen yet, and presumes dead what they dropped. In a
// store that keeps history it stops at the floor, since the log still holds the targets of later entries.
func (c *collector) reckonLosses(ctx context.Context, floor reflog.Position, pacer *pace.Pacer) error {
	view := c.store.View()
	defer view.Release()
	saved, until := view.state.saved, view.Head().Position
	if c.store.opts.KeepHistory {
		until = floor
	}
	held, losses := saved.stakesIn(saved.Index[:saved.Old]...), stakes{}
	reckoned := max(c.reckoned, saved.Reckoned, saved.oldestEvent())
	for event, err := range pace.Each(pacer, view.Events(reckoned)) {
		if _, skipped := errors.AsType[*reflog.PrunedError](err); skipped {
			reckoned = saved.oldest()
			break
		} else if err != nil {
			return err
		}
		if event.Position > until {
			break
		}
		reckoned = event.Position
		for _, change := range event.Changes {
			h := holderOf(change.Ref, change.Incarnation)
			if losses[h] < held[h] && (change.Kind == reflog.Delete || change.Kind == reflog.Force) {
				losses[h] += view.bytesDropped(ctx, change, held[h], pacer)
			}
		}
	}
	if losses.total() > 0 {
		err := c.store.flusher.commit(ctx, func(next *catalog) {
			next.presumeDead(losses)
			next.Reckoned = reckoned
		})
		if err != nil {
			return err
		}
	}
	c.reckoned = reckoned
	return nil
}

// maxCompared bounds the addresses that are looked at for one forced move.
const maxCompared = 1 << 16

// bytesDropped estimates how many bytes in old runs a change leaves unreachable, up to the ref's stake. Most forced
// moves drop only a commit or two of a long history. So it walks down from the old and the new target, a level at a
// time, and counts what only the old side meets. If the two differ too much for that, it returns the whole stake.
func (v *View) bytesDropped(ctx context.Context, change reflog.Change, stake int64, pacer *pace.Pacer) (dropped int64) {
	if change.New.IsZero() {
		return stake
	}
	saved := v.state.saved
	before, after := newLevelWalk(change.Old), newLevelWalk(change.New)
	for len(before.level) > 0 && dropped < stake {
		before.leaveOut(after.met)
		after.leaveOut(before.met)
		for _, addr := range before.level {
			if entry, old, _ := index.Find(saved.Index[:saved.Old], nil, addr, index.Quick); old {
				dropped += int64(entry.Length)
			}
		}
		if !before.descend(ctx, v, pacer) || !after.descend(ctx, v, pacer) {
			return stake
		}
	}
	return min(dropped, stake)
}

// levelWalk is a walk that goes breadth first.
type levelWalk struct {
	level []chunk.Addr
	met   map[chunk.Addr]bool
}

func newLevelWalk(root chunk.Addr) *levelWalk {
	return &levelWalk{level: []chunk.Addr{root}, met: map[chunk.Addr]bool{root: true}}
}

func (w *levelWalk) leaveOut(others map[chunk.Addr]bool) {
	w.level = slices.DeleteFunc(w.level, func(addr chunk.Addr) bool { return others[addr] })
}

// descend goes to the next level, and returns false once the walk has met too many chunks. It skips any chunk that it
// cannot read.
func (w *levelWalk) descend(ctx context.Context, v *View, pacer *pace.Pacer) bool {
	parents := w.level
	w.level = nil
	for _, addr := range parents {
		pacer.Step()
		if entry, _, _ := v.state.locate(addr, index.Quick); entry.Leaf {
			continue
		}
		data, err := v.Get(ctx, addr)
		var children []chunk.Addr
		if err == nil {
			children, _ = v.store.opts.Format.Children(nil, data)
		}
		for _, child := range children {
			if !w.met[child] {
				w.met[child], w.level = true, append(w.level, child)
			}
		}
		if len(w.met) > maxCompared {
			return false
		}
	}
	return true
}
