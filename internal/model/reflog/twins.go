package reflog

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// TwinError refuses a new branch or database whose name differs from a live one's in letter case alone. SQL ignores
// the case of a database's name, and Dolt cannot list the branches of a database that has such a pair.
type TwinError struct {
	// Kind is "branch" or "database".
	Kind       string
	Name, Twin string
}

func (e *TwinError) Error() string {
	return fmt.Sprintf("the %s is spelled %q, not %q", e.Kind, e.Twin, e.Name)
}

func (e *TwinError) Unwrap() error { return ErrInvalid }

// CheckDatabaseTwin returns a *TwinError if the database does not exist, but one of another letter case does.
func CheckDatabaseTwin(refs Catalog, database string) error {
	if exists, err := hasRefs(refs, database); exists || err != nil {
		return err
	}
	under := func(prefix string) iter.Seq2[string, error] { return recordedDatabases(refs, prefix) }
	others, err := newFoldedSearch(under).spellingsOf(database)
	for _, other := range others {
		if exists, err := hasRefs(refs, other); err != nil {
			return err
		} else if exists {
			return &TwinError{Kind: "database", Name: database, Twin: other}
		}
	}
	return err
}

// recordedDatabases yields the databases that begin with a prefix, with one seek for each. Some may have been dropped.
func recordedDatabases(refs Catalog, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for next, more := prefix, true; more; {
			more = false
			for first, err := range refs.Records(Ref{Database: next}) {
				more = (err != nil || strings.HasPrefix(first.Database, prefix)) && yield(first.Database, err)
				next = first.Database + "\x01"
				break
			}
		}
	}
}

// recordedBranches yields the branches that begin with a prefix, without BranchPrefix. Some may have been deleted.
func recordedBranches(refs Catalog, database, prefix string) iter.Seq2[string, error] {
	first := Ref{database, BranchPrefix + prefix}
	return func(yield func(string, error) bool) {
		for record, err := range refs.Records(first) {
			beyond := err == nil && (record.Database != database || !strings.HasPrefix(record.Name, first.Name))
			if beyond || !yield(strings.TrimPrefix(record.Name, BranchPrefix), err) {
				return
			}
		}
	}
}

// Spellings checks that the branches which one entry creates in a database have no twins: names that differ in letter
// case alone.
type Spellings struct {
	refs     Refs
	database string
	recorded *foldedSearch
	deleted  map[string]bool
	// added maps each folded name to its spelling.
	added map[string]string
}

// NewSpellings starts from the live refs of a database.
func NewSpellings(refs Catalog, database string) *Spellings {
	under := func(prefix string) iter.Seq2[string, error] { return recordedBranches(refs, database, prefix) }
	return &Spellings{
		refs: refs, database: database, recorded: newFoldedSearch(under),
		deleted: make(map[string]bool), added: make(map[string]string),
	}
}

// Delete frees the name of a live ref for the calls of Add that follow.
func (s *Spellings) Delete(ref string) { s.deleted[ref] = true }

// Add takes the name of a new ref, or returns a *TwinError.
func (s *Spellings) Add(ref string) error {
	name, isBranch := strings.CutPrefix(ref, BranchPrefix)
	if !isBranch {
		return nil
	}
	others, err := s.recorded.spellingsOf(name)
	if err != nil {
		return err
	}
	for _, other := range others {
		state, err := s.refs.Ref(Ref{s.database, BranchPrefix + other})
		if err != nil {
			return err
		}
		if state.Exists() && !s.deleted[BranchPrefix+other] {
			return &TwinError{Kind: "branch", Name: name, Twin: other}
		}
	}
	folded := fold(name)
	if other, taken := s.added[folded]; taken {
		return &TwinError{Kind: "branch", Name: name, Twin: other}
	}
	s.added[folded] = name
	return nil
}

// checkTwins checks only the names that the changes create, so a pair of twins that already exists stays usable.
func (p *Proposal) checkTwins(refs Catalog, changes []Change) error {
	if p.AllowTwins || !slices.ContainsFunc(changes, func(c Change) bool { return c.Kind == Create }) {
		return nil
	}
	if p.Scope != InDatabase {
		if err := CheckDatabaseTwin(refs, p.Database); err != nil {
			return err
		}
	}
	spellings := NewSpellings(refs, p.Database)
	for _, c := range changes {
		if c.Kind == Delete {
			spellings.Delete(c.Ref.Name)
		}
	}
	for _, c := range changes {
		if c.Kind != Create {
			continue
		}
		if err := spellings.Add(c.Ref.Name); err != nil {
			return err
		}
	}
	return nil
}
