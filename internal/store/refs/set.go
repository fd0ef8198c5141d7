package refs

import (
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// treeDegree is small because each entry copies one path of the tree.
const treeDegree = 4

// Set is the refs at one position. It implements ledger.Refs.
type Set struct {
	runs []*Run
	// recent has what changed since the last run. A deleted ref has the zero State.
	recent *btree.BTreeG[ledger.LiveRef]
	// touched has the keys of recent, and those of its forks.
	touched *filter
}

// NewSet returns the refs of runs, which are oldest first.
func NewSet(runs ...*Run) Set {
	less := func(a, b ledger.LiveRef) bool { return Compare(&a, &b) < 0 }
	return Set{runs: runs, recent: btree.NewG(treeDegree, less), touched: new(filter)}
}

// Compare orders refs by database and then name.
func Compare(a, b *ledger.LiveRef) int { return a.Compare(b.Ref) }

// Fork returns a copy, in constant time. It may run beside readers of s, but not beside another Fork or Apply.
func (s Set) Fork() Set { return Set{runs: s.runs, recent: s.recent.Clone(), touched: s.touched} }

// Apply changes s, which nobody may be reading.
func (s Set) Apply(c ledger.Change) {
	var buf [128]byte
	s.touched.add(hashOf(appendKey(buf[:0], c.Ref)))
	s.recent.ReplaceOrInsert(ledger.LiveRef{Ref: c.Ref, State: c.After()})
}

// Ref implements ledger.Refs.
func (s Set) Ref(ref ledger.Ref) (state ledger.State, err error) {
	var buf [128]byte
	key := appendKey(buf[:0], ref)
	hash := hashOf(key)
	if s.touched.mayHave(hash) {
		if changed, found := s.recent.Get(ledger.LiveRef{Ref: ref}); found {
			return changed.State, nil
		}
	}
	err = files.Guard(func() error {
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

// Refs implements ledger.Refs.
func (s Set) Refs(database, prefix string) iter.Seq2[ledger.LiveRef, error] {
	return func(yield func(ledger.LiveRef, error) bool) {
		for ref, err := range s.Records(ledger.Ref{Database: database, Name: prefix}) {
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
func (s Set) From(first ledger.Ref) iter.Seq2[ledger.LiveRef, error] {
	return sorted.Filter(s.Records(first), ledger.LiveRef.Exists)
}

// Records is From with the deletions.
func (s Set) Records(first ledger.Ref) iter.Seq2[ledger.LiveRef, error] {
	var sequences []iter.Seq2[ledger.LiveRef, error]
	for _, run := range s.runs {
		sequences = append(sequences, run.from(first))
	}
	if s.Unsaved() > 0 {
		sequences = append(sequences, func(yield func(ledger.LiveRef, error) bool) {
			s.recent.AscendGreaterOrEqual(ledger.LiveRef{Ref: first}, func(ref ledger.LiveRef) bool { return yield(ref, nil) })
		})
	}
	return sorted.Merge(Compare, sequences...)
}

// Unsaved counts the refs that changed since the last run.
func (s Set) Unsaved() int { return s.recent.Len() }

// Changes yields those refs, deletions included: the content of the next run.
func (s Set) Changes() iter.Seq2[ledger.LiveRef, error] {
	return Set{recent: s.recent}.Records(ledger.Ref{})
}

// Databases lists the databases that have refs, with one seek for each.
func (s Set) Databases() ([]string, error) {
	var names []string
	for next, more := "", true; more; {
		more = false
		for ref, err := range s.From(ledger.Ref{Database: next}) {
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
func (s Set) Diff(later Set) ([]ledger.Change, error) {
	var changes []ledger.Change
	for named, err := range sorted.Merge(Compare, s.From(ledger.Ref{}), later.From(ledger.Ref{})) {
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
		changes = appendChanges(changes, named.Ref, before, after)
	}
	return changes, nil
}

func appendChanges(dst []ledger.Change, ref ledger.Ref, before, after ledger.State) []ledger.Change {
	if before == after {
		return dst
	}
	if before.Incarnation == after.Incarnation {
		return append(dst, ledger.Change{Ref: ref, Incarnation: after.Incarnation, Kind: ledger.Force, Old: before.Target, New: after.Target})
	}
	if before.Exists() {
		dst = append(dst, ledger.Change{Ref: ref, Incarnation: before.Incarnation, Kind: ledger.Delete, Old: before.Target})
	}
	if after.Exists() {
		dst = append(dst, ledger.Change{Ref: ref, Incarnation: after.Incarnation, Kind: ledger.Create, New: after.Target})
	}
	return dst
}
