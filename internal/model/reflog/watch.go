package reflog

import (
	"cmp"
	"iter"
	"strings"
)

// Watch requires that the refs which match a pattern are as a proposal's writer saw them: none has moved, gone or been
// created. Checking a pattern with a * reads all refs that begin as it does.
type Watch struct {
	// Database is empty for the proposal's own.
	Database string `cbor:",omitempty"`
	// Name is a ref's full name, in which a * stands for any run of characters.
	Name   string
	Digest Digest
}

// NewWatch watches the matching refs as they are now, for a proposal of their database.
func NewWatch(refs Refs, database, pattern string) (Watch, error) {
	watch := Watch{Name: pattern}
	prefix, _, isPattern := strings.Cut(pattern, "*")
	if !isPattern {
		ref := Ref{database, pattern}
		state, err := refs.Ref(ref)
		if state.Exists() {
			watch.Digest = watch.Digest.Add(ref, state)
		}
		return watch, err
	}
	for live, err := range refs.Refs(database, prefix) {
		if err != nil {
			return Watch{}, err
		}
		if watch.Matches(live.Name) {
			watch.Digest = watch.Digest.Add(live.Ref, live.State)
		}
	}
	return watch, nil
}

// Matches takes the name of a ref of the watched database.
func (w Watch) Matches(name string) bool { return matchWildcards(w.Name, name) }

// Watch makes p depend on the refs of any database that match a pattern, as they are now.
func (p *Proposal) Watch(refs Refs, pattern Ref) error {
	watch, err := NewWatch(refs, pattern.Database, pattern.Name)
	if pattern.Database != p.Database {
		watch.Database = pattern.Database
	}
	p.Watches = append(p.Watches, watch)
	return err
}

func (w Watch) check(refs Refs, own string) error {
	database := cmp.Or(w.Database, own)
	now, err := NewWatch(refs, database, w.Name)
	if err == nil && now.Digest != w.Digest {
		return &ConflictError{Ref: Ref{database, w.Name}}
	}
	return err
}

// Expected yields the refs that p updates, or watches by their names.
func (p *Proposal) Expected() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for _, u := range p.Updates {
			if !yield(Ref{p.Database, u.Name}) {
				return
			}
		}
		for _, w := range p.Watches {
			if !strings.Contains(w.Name, "*") && !yield(Ref{cmp.Or(w.Database, p.Database), w.Name}) {
				return
			}
		}
	}
}
