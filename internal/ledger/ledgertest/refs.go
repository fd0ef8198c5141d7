// Package ledgertest is the plainest possible set of refs, for tests and simulations.
package ledgertest

import (
	"iter"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/ledger"
)

// Refs implements ledger.Refs. It holds live refs only.
type Refs map[ledger.Ref]ledger.State

// Ref implements ledger.Refs.
func (r Refs) Ref(ref ledger.Ref) (ledger.State, error) { return r[ref], nil }

// Refs implements ledger.Refs.
func (r Refs) Refs(database, prefix string) iter.Seq2[ledger.LiveRef, error] {
	return func(yield func(ledger.LiveRef, error) bool) {
		for _, live := range r.Sorted() {
			if live.Database == database && strings.HasPrefix(live.Name, prefix) && !yield(live, nil) {
				return
			}
		}
	}
}

// Databases implements ledger.Catalog.
func (r Refs) Databases() ([]string, error) {
	var names []string
	for _, live := range r.Sorted() {
		names = append(names, live.Database)
	}
	return slices.Compact(names), nil
}

// Sorted lists the refs by database and then name.
func (r Refs) Sorted() []ledger.LiveRef {
	all := make([]ledger.LiveRef, 0, len(r))
	for ref, state := range r {
		all = append(all, ledger.LiveRef{Ref: ref, State: state})
	}
	slices.SortFunc(all, func(a, b ledger.LiveRef) int { return a.Compare(b.Ref) })
	return all
}

// Apply makes the changes without checking them.
func (r Refs) Apply(changes []ledger.Change) {
	for _, c := range changes {
		if c.Kind == ledger.Delete {
			delete(r, c.Ref)
		} else {
			r[c.Ref] = c.After()
		}
	}
}

// Digest computes afresh what the log updates change by change.
func (r Refs) Digest() (digest ledger.Digest) {
	for ref, state := range r {
		digest = digest.Add(ref, state)
	}
	return digest
}
