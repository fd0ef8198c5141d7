package consensus

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Point names a Raft entry.
type Point struct{ Term, Index uint64 }

// Before orders logs by their last entries, as an election does.
func (p Point) Before(q Point) bool { return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index }

func later(p, q Point) Point {
	if p.Before(q) {
		return q
	}
	return p
}

func pointOf(e *pb.Entry) Point { return Point{Term: e.GetTerm(), Index: e.GetIndex()} }

// State is what a voter keeps on disk besides entries.
type State struct {
	// Group is the ID of the group that the log belongs to.
	Group              uint64
	Term, Vote, Commit uint64
	// Sound is false from the loss of a log until the voter has caught up.
	Sound bool
}

// Record is one atomic write to the Raft log.
type Record struct {
	State
	// Reset drops all earlier entries.
	Reset bool
	// Entries are consecutive, and replace any earlier ones at or after the index of the first.
	Entries []*pb.Entry
}

// Merge makes r the outcome of writing r and then next.
func (r *Record) Merge(next Record) {
	r.State = next.State
	if next.Reset {
		r.Reset, r.Entries = true, nil
	}
	if len(next.Entries) == 0 {
		return
	}
	keep := uint64(0)
	if len(r.Entries) > 0 {
		keep = next.Entries[0].GetIndex() - r.Entries[0].GetIndex()
	}
	if keep > uint64(len(r.Entries)) { // a gap, or an index before the first
		keep = 0
	}
	r.Entries = append(r.Entries[:keep], next.Entries...)
}

// After returns the entries that continue a state machine from applied: none if the log leads elsewhere.
func (r *Record) After(applied Point) []*pb.Entry {
	var log entryLog
	log.load(applied, r.Entries)
	return log.after(applied.Index)
}

// entryLog is the Raft log in memory, including entries that are still on their way to the disk.
type entryLog struct {
	// base is the entry before the first. It is never beyond what is applied.
	base    Point
	entries []*pb.Entry
	// ends has, for each entry, the size of all entries up to and including it, from an arbitrary start.
	ends []int64
	slab slab
}

// entryOverhead is about what an entry takes in memory besides its data.
const entryOverhead = 200

// load keeps entries if they agree with a state machine at applied, and reports whether it did.
func (l *entryLog) load(applied Point, entries []*pb.Entry) bool {
	*l = entryLog{base: applied}
	if len(entries) == 0 {
		return false
	}
	switch first := entries[0].GetIndex(); {
	case first == applied.Index+1:
		l.append(entries)
	case first <= applied.Index && applied.Index-first < uint64(len(entries)) &&
		pointOf(entries[applied.Index-first]) == applied:
		l.base = pointOf(entries[0])
		l.append(entries[1:])
	default:
		return false
	}
	return true
}

func (l *entryLog) last() Point {
	if len(l.entries) == 0 {
		return l.base
	}
	return pointOf(l.entries[len(l.entries)-1])
}

func (l *entryLog) after(index uint64) []*pb.Entry { return l.entries[index-l.base.Index:] }

func (l *entryLog) term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

func (l *entryLog) termBefore(term uint64) uint64 {
	for _, e := range slices.Backward(l.entries) {
		if e.GetTerm() < term {
			return e.GetTerm()
		}
	}
	return l.base.Term
}

func (l *entryLog) has(p Point) bool {
	term, err := l.term(p.Index)
	return err == nil && term == p.Term
}

func (l *entryLog) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	l.truncate(entries[0].GetIndex() - 1)
	for _, e := range entries {
		l.entries = append(l.entries, l.slab.pack(e))
		end := sizeOf(e)
		if len(l.ends) > 0 {
			end += l.ends[len(l.ends)-1]
		}
		l.ends = append(l.ends, end)
	}
}

func (l *entryLog) truncate(last uint64) {
	keep := last - l.base.Index
	l.entries, l.ends = l.entries[:keep], l.ends[:keep]
}

func sizeOf(e *pb.Entry) int64 { return int64(len(e.Data)) + entryOverhead }

func (l *entryLog) bytesAfter(index uint64) int64 {
	i := index - l.base.Index
	if i >= uint64(len(l.entries)) {
		return 0
	}
	return l.ends[len(l.ends)-1] - l.ends[i] + sizeOf(l.entries[i])
}

// Surplus returns the highest settled index whose removal leaves at least keep bytes of log, and what that would free.
func (c *Core) Surplus(keep int64) (index uint64, bytes int64) {
	l := &c.log
	settled := int(c.settled() - l.base.Index)
	index = l.base.Index + uint64(sort.Search(settled, func(i int) bool {
		return l.bytesAfter(l.base.Index+uint64(i)+1) < keep
	}))
	return index, l.bytesAfter(l.base.Index) - l.bytesAfter(index)
}

// Compact drops the entries up to index, which the state machine must have made durable.
func (c *Core) Compact(index uint64) {
	l := &c.log
	if index <= l.base.Index || index > c.settled() {
		return
	}
	drop := index - l.base.Index
	l.base = pointOf(l.entries[drop-1])
	l.entries, l.ends = slices.Clone(l.entries[drop:]), slices.Clone(l.ends[drop:])
}

// Unapplied returns the voter's state, and the part of its log that the state machine has yet to apply.
func (c *Core) Unapplied() Record {
	return Record{State: c.state, Entries: slices.Clone(c.log.after(c.checkpoint.Applied.Index))}
}

// Excerpt returns the applied entries after an index, as few as make up size bytes. If there are not that many yet, the
// message has no Raft part. It is for a host to apply after a snapshot, and not for Receive.
func (c *Core) Excerpt(after uint64, size int64) (Message, error) {
	l := &c.log
	if after < l.base.Index || after > c.checkpoint.Applied.Index {
		return Message{}, fmt.Errorf("%s does not have the Raft log after index %d any more", c.name, after)
	}
	applied, all := l.after(after)[:c.checkpoint.Applied.Index-after], l.bytesAfter(after)
	last := sort.Search(len(applied), func(i int) bool { return all-l.bytesAfter(after+uint64(i)+1) >= size })
	if last == len(applied) {
		return Message{}, nil
	}
	return Message{Group: c.checkpoint.Group, Raft: &pb.Message{
		Type: new(pb.MsgApp), Term: applied[last].Term, Index: &after, Entries: slices.Clone(applied[:last+1]),
	}}, nil
}

// storage shows Raft the log. It runs ahead of the disk, which is harmless: no promise is sent until Written.
type storage struct{ c *Core }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.c.state
	return &pb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.c.checkpoint.confState(), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.c.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries, size := s.c.log.after(lo - 1)[:hi-lo], uint64(0)
	for i, e := range entries {
		size += uint64(sizeOf(e))
		if size > maxSize && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}

func (s storage) Term(index uint64) (uint64, error) { return s.c.log.term(index) }
func (s storage) LastIndex() (uint64, error)        { return s.c.log.last().Index, nil }
func (s storage) FirstIndex() (uint64, error)       { return s.c.log.base.Index + 1, nil }

// Snapshot says only how far a follower must get. It copies the present state, which is at least that far.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	base := s.c.log.base
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

// LogEnd names the last entry of a voter's Raft log.
type LogEnd struct {
	Group Group `json:"group"`
	Last  Point `json:"last"`
}

// Yields reports whether an election would prefer the other log, however much shorter that is.
func (e LogEnd) Yields(other LogEnd) bool {
	return !e.Group.IsZero() && e.Group == other.Group && e.Last.Before(other.Last)
}
