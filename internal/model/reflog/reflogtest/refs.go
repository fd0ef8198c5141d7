// Package reflogtest is the plainest possible set of refs, for tests and simulations.
package reflogtest

import (
	"iter"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Refs implements reflog.Refs. It holds live refs only.
type Refs map[reflog.Ref]reflog.State

// Ref implements reflog.Refs.
func (r Refs) Ref(ref reflog.Ref) (reflog.State, error) { return r[ref], nil }

// Refs implements reflog.Refs.
func (r Refs) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for _, live := range r.Sorted() {
			if live.Database == database && strings.HasPrefix(live.Name, prefix) && !yield(live, nil) {
				return
			}
		}
	}
}

// Records implements reflog.Catalog.
func (r Refs) Records(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for _, live := range r.Sorted() {
			if live.Compare(first) >= 0 && !yield(live, nil) {
				return
			}
		}
	}
}

// Sorted lists the refs by database and then name.
func (r Refs) Sorted() []reflog.LiveRef {
	all := make([]reflog.LiveRef, 0, len(r))
	for ref, state := range r {
		all = append(all, reflog.LiveRef{Ref: ref, State: state})
	}
	slices.SortFunc(all, func(a, b reflog.LiveRef) int { return a.Compare(b.Ref) })
	return all
}

// Apply makes the changes without checking them.
func (r Refs) Apply(changes []reflog.Change) {
	for _, c := range changes {
		if c.Kind == reflog.Delete {
			delete(r, c.Ref)
		} else {
			r[c.Ref] = c.After()
		}
	}
}

// Digest computes afresh what the log updates change by change.
func (r Refs) Digest() (digest reflog.Digest) {
	for ref, state := range r {
		digest = digest.Add(ref, state)
	}
	return digest
}
