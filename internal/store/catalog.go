package store

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// catalog lists the store's durable files and says what is in them. The manifest is the catalog of the last checkpoint.
// Once it is published in a state, a catalog never changes.
type catalog struct {
	Cluster string
	// History means that the chunks which the log reaches were kept.
	History  bool
	Head     reflog.Head
	RefCount uint64
	Notes    map[string][]byte

	// Packs are in order of ID.
	Packs []packFile
	// Index is oldest first, and a chunk's children are in its own run or an older one.
	Index []*index.Run
	// Index[:Old] are the old runs, which have survived a pass, and the others are young. Index[:Shared] came from a
	// seed by hard links. Those runs are not merged, so that their files stay shared with the seed's source.
	Old, Shared int
	Refs        []*refs.Run

	// Log is unbroken up to Head. If Appending, its last file may have steps beyond the manifest.
	Log       []segment.Segment
	Appending bool
	// Resynced is the history up to and including the last resync, for the change feed. It ends within Log.
	Resynced []segment.Segment
	// Dataless has the stretches of Resynced, and of Log up to a promotion, in which an archive lacks data.
	Dataless []Stretch `json:",omitempty"`
	// Footholds are those at the start of Log, if that was pruned across a gap.
	Footholds []reflog.LiveRef `json:",omitempty"`
	// LastPruned is the newest event that was pruned. The log may have come to start elsewhere since.
	LastPruned prunedEvent `json:",omitzero"`

	// Partials has the copies and shipments that are under way, or were interrupted.
	Partials []*partialCopy `json:",omitempty"`

	// Orphans counts the targets that were dropped, and that no log holds, since the last full pass.
	Orphans uint64
	// Stakes has the stakes of each run that a pass has marked, by the ID of its file. They reflect the log up to
	// Reckoned.
	Stakes   map[uint32]stakes `json:",omitempty"`
	Reckoned reflog.Position   `json:",omitempty"`

	// checkpointed is the position of the head in the manifest.
	checkpointed reflog.Position
	// openPack is the pack that flushes went on appending to after the last checkpoint, or 0.
	openPack uint32
}

// packFile has Size bytes, of which Live belong to chunks that the index names.
type packFile struct {
	File       *files.File
	Size, Live int64
}

func (p packFile) garbage() int64 { return p.Size - files.HeaderSize - p.Live }

// isWasteful reports that over a quarter of the pack is garbage.
func (p packFile) isWasteful() bool { return 3*p.garbage() > p.Live }

// isCutShort reports that the file has lost its end. It fails every check of lengths, even once its chunks are repaired.
func (p packFile) isCutShort() bool { return p.File.Fill(make([]byte, 1), p.Size-1) != nil }

func (c *catalog) clone() *catalog {
	next := *c
	next.Packs, next.Index, next.Refs = slices.Clone(c.Packs), slices.Clone(c.Index), slices.Clone(c.Refs)
	next.Log, next.Resynced, next.Partials = slices.Clone(c.Log), slices.Clone(c.Resynced), slices.Clone(c.Partials)
	next.Stakes = make(map[uint32]stakes, len(c.Stakes))
	maps.Copy(next.Stakes, c.Stakes)
	return &next
}

// files yields each file with its size.
func (c *catalog) files() iter.Seq2[*files.File, int64] {
	return func(yield func(*files.File, int64) bool) {
		more := true
		for _, p := range c.Packs {
			more = more && yield(p.File, p.Size)
		}
		for _, run := range c.Index {
			more = more && yield(run.File, run.Size())
		}
		for _, run := range c.Refs {
			more = more && yield(run.File, run.Size)
		}
		for _, seg := range c.Log {
			more = more && yield(seg.File, seg.Size)
		}
		for _, seg := range c.Resynced {
			more = more && yield(seg.File, seg.Size)
		}
		for _, partial := range c.Partials {
			for f, size := range (&catalog{Packs: partial.Packs, Index: partial.Index}).files() {
				more = more && yield(f, size)
			}
		}
	}
}

// open opens the files of a catalog that was read from a manifest. If there are more than most, the smallest packs and
// then the oldest log are opened only for each read. So a node with too many packs can still start, and then join them.
func (c *catalog) open(dir *files.Dir, held *fileSet, most int, salvage bool) error {
	for range c.files() {
		most--
	}
	bySize := slices.SortedFunc(slices.Values(c.Packs), func(a, b packFile) int { return cmp.Compare(a.Size, b.Size) })
	surplus := map[*files.File]bool{}
	for _, p := range bySize[:min(max(-most, 0), len(bySize))] {
		surplus[p.File] = true
	}
	for _, old := range c.Log[:max(min(-most-len(surplus), len(c.Log)-1), 0)] {
		surplus[old.File] = true
	}
	for f, size := range c.files() {
		if salvage && dir.StandIn(f, size) {
			held.files.add(f)
			continue
		}
		open := dir.Open
		if surplus[f] {
			open = dir.OpenOnDemand
		}
		if err := open(f); err != nil {
			return err
		}
		held.files.add(f)
		if f.Kind.IsMapped() {
			if err := f.Map(size); err != nil {
				return err
			}
		}
	}
	for _, run := range c.Refs {
		run.ReadDirectory()
	}
	for _, segments := range [][]segment.Segment{c.Log, c.Resynced} {
		for i := range segments {
			segments[i].Signs = &segment.Signs{}
		}
	}
	c.checkpointed = c.Head.Position
	return nil
}

func (c *catalog) searchPacks(id uint32) (int, bool) {
	return slices.BinarySearchFunc(c.Packs, id, func(p packFile, id uint32) int { return cmp.Compare(p.File.ID, id) })
}

// pack returns nil if there is none with that ID.
func (c *catalog) pack(id uint32) *packFile {
	if i, found := c.searchPacks(id); found {
		return &c.Packs[i]
	}
	return nil
}

// addPack adds a pack, or its live bytes if it is there already.
func (c *catalog) addPack(p packFile) {
	if i, found := c.searchPacks(p.File.ID); found {
		c.Packs[i].Live += p.Live
	} else {
		c.Packs = slices.Insert(c.Packs, i, p)
	}
}

// countStored accounts for chunks that were appended to the catalog's packs.
func (c *catalog) countStored(stored []index.Entry) {
	for _, e := range stored {
		p := c.pack(e.Pack)
		p.Live, p.Size = p.Live+int64(e.Length), max(p.Size, int64(e.Offset)+int64(e.Length))
	}
}

func (c *catalog) young() []*index.Run { return c.Index[c.Old:] }

// replaceRuns replaces neighbouring runs by one run or none. The runs must be all shared, all old but not shared, or
// all young.
func (c *catalog) replaceRuns(runs []*index.Run, held stakes, by ...*index.Run) {
	for _, run := range runs {
		delete(c.Stakes, run.File.ID)
	}
	for _, run := range by {
		c.Stakes[run.File.ID] = held.sample()
	}
	start, growth := slices.Index(c.Index, runs[0]), len(by)-len(runs)
	c.Index = slices.Replace(c.Index, start, start+len(runs), by...)
	if start < c.Old {
		c.Old += growth
	}
	if start < c.Shared {
		c.Shared += growth
	}
}

func (c *catalog) oldest() reflog.Position {
	if len(c.Log) == 0 {
		return c.Head.Position
	}
	return c.Log[0].After
}

func (c *catalog) oldestEvent() reflog.Position {
	if len(c.Resynced) == 0 {
		return c.oldest()
	}
	return min(c.oldest(), c.Resynced[0].After)
}

// prune drops the log up to floor.
func (c *catalog) prune(floor reflog.Position) {
	c.Log, c.Resynced = segmentsAfter(c.Log, floor), segmentsAfter(c.Resynced, floor)
}

// segmentsAfter cuts segments down, in place, to what follows a position. It never cuts into a resync.
func segmentsAfter(segments []segment.Segment, after reflog.Position) []segment.Segment {
	segments = slices.DeleteFunc(segments, func(seg segment.Segment) bool { return seg.Last <= after })
	if len(segments) > 0 && !segments[0].Resync {
		segments[0].After = max(segments[0].After, after)
	}
	return segments
}

// fileSet keeps the files of one manifest open. The store and each view count as a holder, and the last to leave
// releases the files.
type fileSet struct {
	holders atomic.Int64
	files   heldFiles
}

// hold returns the catalog's files as a set whose one holder is the caller.
func (c *catalog) hold() *fileSet {
	p := &fileSet{}
	p.holders.Store(1)
	for f := range c.files() {
		f.Hold()
		p.files.add(f)
	}
	return p
}

// join adds a holder. It returns false if the last holder has left already.
func (p *fileSet) join() bool {
	for {
		holders := p.holders.Load()
		if holders == 0 || p.holders.CompareAndSwap(holders, holders+1) {
			return holders > 0
		}
	}
}

func (p *fileSet) release() {
	if p.holders.Add(-1) == 0 {
		p.files.release()
	}
}

// heldFiles lists files on which its owner has one hold each. A file is removed when its last hold is released.
type heldFiles []*files.File

func (h *heldFiles) add(f *files.File) { *h = append(*h, f) }

func (h *heldFiles) release() {
	for _, f := range *h {
		f.Release()
	}
	*h = nil
}
