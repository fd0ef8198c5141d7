package reflog

import (
	"fmt"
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
	return findTwin(refs, database, strings.EqualFold)
}

func findTwin(refs Catalog, database string, same func(a, b string) bool) error {
	for _, err := range refs.Refs(database, "") {
		return err
	}
	others, err := refs.Databases()
	for _, other := range others {
		if same(other, database) {
			return &TwinError{Kind: "database", Name: database, Twin: other}
		}
	}
	return err
}

// Spellings checks that the branches which one entry creates in a database have no twins: names that differ in letter
// case alone.
type Spellings struct {
	refs     Refs
	database string
	deleted  map[string]bool
	// added maps each name in lower case to its spelling.
	added map[string]string
	// firsts has what firstUnder has found. A search passes over all the deleted refs that the store still has.
	firsts map[string]string
}

// NewSpellings starts from the live refs of a database.
func NewSpellings(refs Refs, database string) *Spellings {
	return &Spellings{
		refs: refs, database: database,
		deleted: make(map[string]bool), added: make(map[string]string), firsts: make(map[string]string),
	}
}

// Delete frees the name of a live ref for the calls of Add that follow.
func (s *Spellings) Delete(ref string) { s.deleted[ref] = true }

// Add takes the name of a new ref, or returns a *TwinError.
func (s *Spellings) Add(ref string) error {
	if !strings.HasPrefix(ref, BranchPrefix) {
		return nil
	}
	twins, err := s.liveTwins(ref)
	if err != nil {
		return err
	}
	folded := strings.ToLower(ref)
	for _, twin := range append(twins, s.added[folded]) {
		if twin != "" && !s.deleted[twin] {
			return &TwinError{Kind: "branch", Name: ref[len(BranchPrefix):], Twin: twin[len(BranchPrefix):]}
		}
	}
	s.added[folded] = ref
	return nil
}

// liveTwins returns the live branches that equal ref but for letter case. It goes through ref letter by letter, and
// keeps only the spellings that some branch begins with. So its cost depends on the name, and not on the number of
// branches. The names of branches are ASCII.
func (s *Spellings) liveTwins(ref string) (twins []string, _ error) {
	// first is the first branch that begins with prefix.
	type spelling struct{ prefix, first string }
	live := []spelling{{prefix: BranchPrefix}}
	for i := len(BranchPrefix); i < len(ref) && len(live) > 0; i++ {
		letters := []string{strings.ToUpper(ref[i : i+1])}
		if lower := strings.ToLower(letters[0]); lower != letters[0] {
			letters = append(letters, lower)
		}
		var next []spelling
		for _, known := range live {
			for _, letter := range letters {
				prefix := known.prefix + letter
				// Past its last letter, the name's own spelling can only lead to itself.
				if rest := ref[i+1:]; strings.HasPrefix(ref, prefix) && strings.ToLower(rest) == strings.ToUpper(rest) {
					continue
				}
				if strings.HasPrefix(known.first, prefix) {
					next = append(next, spelling{prefix, known.first})
					continue
				}
				first, err := s.firstUnder(prefix)
				if err != nil {
					return nil, err
				}
				if first != "" {
					next = append(next, spelling{prefix, first})
				}
			}
		}
		live = next
	}
	for _, whole := range live {
		if whole.first == whole.prefix {
			twins = append(twins, whole.first)
		}
	}
	return twins, nil
}

// firstUnder returns the first live ref that begins with prefix, or nothing.
func (s *Spellings) firstUnder(prefix string) (string, error) {
	first, known := s.firsts[prefix]
	if known {
		return first, nil
	}
	for found, err := range s.refs.Refs(s.database, prefix) {
		if err != nil {
			return "", err
		}
		first = found.Name
		break
	}
	s.firsts[prefix] = first
	return first, nil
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
