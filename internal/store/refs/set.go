package refs

import (
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// treeDegree is small because each entry copies one path of the tree.
const treeDegree = 4

// Set is the refs at one position. It implements reflog.Refs.
type Set struct {
	runs []*Run
	// recent has what changed since the last run. A deleted ref has the zero State.
	recent *btree.BTreeG[reflog.LiveRef]
	// touched is a filter of the keys in recent. Forks share it, so it has their keys too.
	touched *filter
}

// NewSet returns the refs of runs, which are oldest first.
func NewSet(runs ...*Run) Set {
	less := func(a, b reflog.LiveRef) bool { return Compare(&a, &b) < 0 }
	return Set{runs: runs, recent: btree.NewG(treeDegree, less), touched: new(filter)}
}

// Compare orders refs by database and then name.
func Compare(a, b *reflog.LiveRef) int { return a.Compare(b.Ref) }

// Fork returns a copy, in constant time. It may run beside readers of s, but not beside another Fork or Apply.
func (s Set) Fork() Set { return Set{runs: s.runs, recent: s.recent.Clone(), touched: s.touched} }

// Apply changes s, which nobody may be reading.
func (s Set) Apply(c reflog.Change) {
	var buf [128]byte
	s.touched.add(hashOf(appendKey(buf[:0], c.Ref)))
	s.recent.ReplaceOrInsert(reflog.LiveRef{Ref: c.Ref, State: c.After()})
}

// Ref implements reflog.Refs.
func (s Set) Ref(ref reflog.Ref) (state reflog.State, err error) {
	var buf [128]byte
	key := appendKey(buf[:0], ref)
	hash := hashOf(key)
	if s.touched.mayHave(hash) {
		if changed, found := s.recent.Get(reflog.LiveRef{Ref: ref}); found {
			return changed.State, nil
		}
	}
	err = files.CatchFaults(func() error {
		for _, run := range slices.Backward(s.runs) {
			stored, found, err := run.find(key, hash)
			if found {
				state = stored
			}
			if found || err != nil {
				return err
			}
		}
		return nil
	})
	return state, err
}

// Refs implements reflog.Refs.
func (s Set) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for ref, err := range s.Records(reflog.Ref{Database: database, Name: prefix}) {
			if err == nil && (ref.Database != database || !strings.HasPrefix(ref.Name, prefix)) {
				return
			}
			if (err != nil || ref.Exists()) && !yield(ref, err) {
				return
			}
		}
	}
}

// From yields the live refs from first onwards, in order.
func (s Set) From(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	return sorted.Filter(s.Records(first), reflog.LiveRef.Exists)
}

// Records is From with the deletions.
func (s Set) Records(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	var sequences []iter.Seq2[reflog.LiveRef, error]
	for _, run := range s.runs {
		sequences = append(sequences, run.from(first))
	}
	if s.Unsaved() > 0 {
		sequences = append(sequences, func(yield func(reflog.LiveRef, error) bool) {
			visit := func(ref reflog.LiveRef) bool { return yield(ref, nil) }
			s.recent.AscendGreaterOrEqual(reflog.LiveRef{Ref: first}, visit)
		})
	}
	return sorted.Merge(Compare, sequences...)
}

// Unsaved counts the refs that changed since the last run.
func (s Set) Unsaved() int { return s.recent.Len() }

// Changes yields those refs, deletions included: the content of the next run.
func (s Set) Changes() iter.Seq2[reflog.LiveRef, error] {
	return Set{recent: s.recent}.Records(reflog.Ref{})
}

// Databases lists the databases that have refs, with one seek for each.
func (s Set) Databases() ([]string, error) {
	var names []string
	for next, more := "", true; more; {
		more = false
		for ref, err := range s.From(reflog.Ref{Database: next}) {
			if err != nil {
				return nil, err
			}
			names, next, more = append(names, ref.Database), ref.Database+"\x01", true
			break
		}
	}
	return names, nil
}

// Diff returns the changes that lead from s to later. A ref with a new incarnation has a Delete and then a Create.
// Whether a move was a fast-forward is not known, so each is a Force.
func (s Set) Diff(later Set) ([]reflog.Change, error) {
	var changes []reflog.Change
	for named, err := range sorted.Merge(Compare, s.From(reflog.Ref{}), later.From(reflog.Ref{})) {
		if err != nil {
			return nil, err
		}
		before, err := s.Ref(named.Ref)
		if err != nil {
			return nil, err
		}
		after, err := later.Ref(named.Ref)
		if err != nil {
			return nil, err
		}
		changes = AppendChanges(changes, named.Ref, before, after)
	}
	return changes, nil
}

// AppendChanges appends the changes that take a ref from one state straight to another.
func AppendChanges(dst []reflog.Change, ref reflog.Ref, before, after reflog.State) []reflog.Change {
	if before == after {
		return dst
	}
	if before.Incarnation == after.Incarnation {
		return append(dst, reflog.Change{
			Ref: ref, Incarnation: after.Incarnation, Kind: reflog.Force, Old: before.Target, New: after.Target,
		})
	}
	if before.Exists() {
		dst = append(dst, reflog.Change{
			Ref: ref, Incarnation: before.Incarnation, Kind: reflog.Delete, Old: before.Target,
		})
	}
	if after.Exists() {
		dst = append(dst, reflog.Change{
			Ref: ref, Incarnation: after.Incarnation, Kind: reflog.Create, New: after.Target,
		})
	}
	return dst
}
