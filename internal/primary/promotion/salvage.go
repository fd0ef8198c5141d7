package promotion

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// A follower may show commits that it does not have, and all followers may lack the same one when the primaries are
// lost. Going back to the last whole position would undo later entries, such as a delete that replicas have shown. So a
// promotion keeps the log, fetches what any survivor can give, and moves only the incomplete refs back.

// Fetch makes all that roots reach present, from the chunks at hand and from other nodes. It does nothing if no node
// has them, and returns Omitted if one may. Any other failure is this node's own.
type Fetch func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error

// LostRef is a ref whose commit no survivor could give.
type LostRef struct {
	Database string     `json:"database"`
	Ref      string     `json:"ref"`
	Lost     chunk.Addr `json:"lost_hash"`
	// BackTo is the ref's last whole commit. If it is zero, the ref is deleted.
	BackTo chunk.Addr `json:"back_to_hash,omitzero"`
	// Since is the position of the first change that is undone. It is zero if that is older than the node's log.
	Since reflog.Position `json:"since"`
}

// salvage closes the gap of a follower that is being promoted. Nothing else uses the store meanwhile.
type salvage struct {
	store  *store.Store
	format chunk.Format
	// omitted is needed only to fetch.
	omitted omissions
	// failure is the first error in reading the store.
	failure error
}

func (s *salvage) lacks(target chunk.Addr) bool {
	if target.IsZero() || s.failure != nil {
		return false
	}
	view := s.store.View()
	defer view.Release()
	present, err := view.Has(target)
	s.failure = err
	return !present
}

// records yields the part of the log that the gap spans.
func (s *salvage) records() iter.Seq[store.Record] { return s.recordsAfter(s.store.WholeAt()) }

func (s *salvage) recordsAfter(position reflog.Position) iter.Seq[store.Record] {
	return func(yield func(store.Record) bool) {
		after := max(position, s.store.Oldest())
		for after < s.store.Head().Position && s.failure == nil {
			var records []store.Record
			records, s.failure = s.store.Records(after, 1<<20)
			for _, record := range records {
				if !yield(record) {
					return
				}
				after = record.Entry.Position
			}
		}
	}
}

// incomplete lists the live refs whose targets are absent.
func (s *salvage) incomplete() (refs []reflog.LiveRef) {
	view := s.store.View()
	defer view.Release()
	for live, err := range view.All() {
		if err != nil {
			s.failure = err
			return nil
		}
		if s.lacks(live.Target) {
			refs = append(refs, live)
		}
	}
	return refs
}

// fill fetches every missing commit that some survivor can give. While a ref is incomplete, any may be the one that it goes back to.
func (s *salvage) fill(ctx context.Context, fetch, fetchOld Fetch) error {
	var targets []chunk.Addr
	for _, live := range s.incomplete() {
		targets = append(targets, live.Target)
	}
	if err := fetch(ctx, targets, nil); err != nil {
		return err
	}
	if !slices.ContainsFunc(targets, s.lacks) {
		fetch = s.omitted.within(bridgePatience, fetchOld)
	}
	if err := s.fetchInBatches(ctx, fetch); err != nil {
		return err
	}
	// One lost commit fails a fetch as a whole, so the rest is asked for one by one, the oldest first.
	tried := map[chunk.Addr]bool{}
	try := func(target chunk.Addr, carried []byte) error {
		if tried[target] || !s.lacks(target) {
			return nil
		}
		tried[target] = true
		return s.fetchWith(ctx, fetch, []chunk.Addr{target}, carried)
	}
	for record := range s.records() {
		for _, c := range record.Entry.Changes {
			if err := try(c.Old, nil); err != nil {
				return err
			}
			if c.Kind == reflog.Move && !c.Ref.IsProperty() && s.lacks(c.Old) {
				tried[c.New] = true // whoever had this commit would have given its ancestor
			}
			if err := try(c.New, record.Bundle); err != nil {
				return err
			}
		}
	}
	for _, target := range targets {
		if err := try(target, nil); err != nil {
			return err
		}
	}
	return s.failure
}

// A batch takes as many round trips as one commit does.
const mostInBatch, leastInBatch = 1024, 8

// fetchInBatches gets most of the commits of the log that survivors have. It halves a batch that fails.
func (s *salvage) fetchInBatches(ctx context.Context, fetch Fetch) error {
	var halve func([]chunk.Addr) error
	halve = func(commits []chunk.Addr) error {
		if commits = slices.DeleteFunc(slices.Clone(commits), func(c chunk.Addr) bool { return !s.lacks(c) }); len(commits) < leastInBatch {
			return nil
		}
		if err := fetch(ctx, commits, nil); err != nil || s.omitted[commits[0]] != nil { // no half would get an answer either
			return err
		}
		return cmp.Or(halve(commits[:len(commits)/2]), halve(commits[len(commits)/2:]))
	}
	var batch []chunk.Addr
	for record := range s.records() {
		for _, target := range append(record.Entry.OldTargets(), record.Entry.Targets()...) {
			if s.lacks(target) && !slices.Contains(batch, target) {
				batch = append(batch, target)
			}
			if len(batch) == mostInBatch {
				if err := halve(batch); err != nil {
					return err
				}
				batch = nil
			}
		}
	}
	return halve(batch)
}

// fetchWith begins a fetch with the chunks that a bundle carries. Its bases may be lost too. If it is unreadable for
// another reason, it may be the only copy.
func (s *salvage) fetchWith(ctx context.Context, fetch Fetch, roots []chunk.Addr, carried []byte) error {
	view := s.store.View()
	defer view.Release()
	contents, unreadable := bundle.Unpack(ctx, s.format, view, carried)
	err := fetch(ctx, roots, contents.Chunks)
	if unreadable != nil && !chunk.IsMissing(unreadable) {
		s.omitted.note(roots, unreadable)
	}
	return err
}

// loss says what the new epoch's first entry must give up, for the log and for the operator.
func (s *salvage) loss() (loss reflog.Loss, lostRefs []LostRef, _ error) {
	lost := map[chunk.Addr]bool{}
	// ways says where each ref whose target is lost would go back to, as of the entry that is being read.
	ways := map[reflog.Ref]LostRef{}
	footholds, err := s.store.Footholds()
	if err != nil {
		return loss, nil, err
	}
	for _, foothold := range footholds {
		if !s.lacks(foothold.Target) {
			ways[foothold.Ref] = LostRef{BackTo: foothold.Target}
		}
	}
	for record := range s.records() {
		for _, target := range append(record.Entry.OldTargets(), record.Entry.Targets()...) {
			if s.lacks(target) {
				lost[target] = true
			}
		}
		followWays(ways, record.Entry, lost)
	}
	for _, live := range s.incomplete() {
		way := ways[live.Ref]
		way.Database, way.Ref, way.Lost = live.Database, live.Name, live.Target
		change := reflog.Change{
			Ref: live.Ref, Incarnation: live.Incarnation, Kind: reflog.Force, Old: way.Lost, New: way.BackTo,
		}
		if way.BackTo.IsZero() {
			change.Kind = reflog.Delete
		}
		// Without the change in the log, all that is known is that the store was whole before it.
		if since := cmp.Or(way.Since, s.store.WholeAt()+1); loss.Since == 0 || since < loss.Since {
			loss.Since = since
		}
		if live.Database == reflog.ClusterDatabase {
			way.Ref = live.Ref.String() // the name may hold the hash of a password
		}
		loss.Changes, lostRefs, lost[live.Target] = append(loss.Changes, change), append(lostRefs, way), true
	}
	loss.Changes = s.dropEmptyDatabases(loss.Changes)
	loss.Targets = slices.SortedFunc(maps.Keys(lost), func(a, b chunk.Addr) int { return bytes.Compare(a[:], b[:]) })
	return loss, lostRefs, s.failure
}

// followWays updates, for one entry, where each ref with a lost commit would go back to. A renamed ref keeps that.
func followWays(ways map[reflog.Ref]LostRef, entry *reflog.Entry, lost map[chunk.Addr]bool) {
	renamed := map[chunk.Addr]LostRef{}
	for _, c := range entry.Changes {
		if way, found := ways[c.Ref]; found && c.Kind == reflog.Delete {
			renamed[c.Old] = way
		}
	}
	for _, c := range entry.Changes {
		way, isRenamed := renamed[c.New]
		switch {
		case !lost[c.New]:
			delete(ways, c.Ref)
		case c.Kind == reflog.Create && isRenamed:
			ways[c.Ref] = way
		case !lost[c.Old]:
			ways[c.Ref] = LostRef{BackTo: c.Old, Since: entry.Position}
		}
	}
}

// dropEmptyDatabases adds the deletion of each database that changes leave with nothing but properties.
func (s *salvage) dropEmptyDatabases(changes []reflog.Change) []reflog.Change {
	view := s.store.View()
	defer view.Release()
	byRef, databases := map[reflog.Ref]reflog.Change{}, map[string]bool{}
	for _, c := range changes {
		byRef[c.Ref], databases[c.Ref.Database] = c, true
	}
	delete(databases, reflog.ClusterDatabase) // it never has more
	for database := range databases {
		var tombstones []reflog.Change
		for live, err := range view.Refs(database, "") {
			if err != nil {
				s.failure = err
				return nil
			}
			if !live.IsProperty() && byRef[live.Ref].Kind != reflog.Delete {
				tombstones = nil
				break
			}
			tombstones = append(tombstones, reflog.Change{
				Ref: live.Ref, Incarnation: live.Incarnation, Kind: reflog.Delete, Old: live.Target,
			})
		}
		for _, c := range tombstones {
			byRef[c.Ref] = c
		}
	}
	return slices.SortedFunc(maps.Values(byRef), func(a, b reflog.Change) int { return a.Ref.Compare(b.Ref) })
}
