package reflog

import "strings"

// Watch requires that the refs of a proposal's database which match a pattern are as its writer saw them: none has
// moved, gone or been created. Checking it reads all refs that begin as the pattern does.
type Watch struct {
	// Name is a ref's full name, in which a * stands for any run of characters.
	Name   string
	Digest Digest
}

// NewWatch watches the matching refs as they are now.
func NewWatch(refs Refs, database, pattern string) (Watch, error) {
	watch := Watch{Name: pattern}
	prefix, _, _ := strings.Cut(pattern, "*")
	for live, err := range refs.Refs(database, prefix) {
		if err != nil {
			return Watch{}, err
		}
		if matchWildcards(pattern, live.Name) {
			watch.Digest = watch.Digest.Add(live.Ref, live.State)
		}
	}
	return watch, nil
}

func (w Watch) check(refs Refs, database string) error {
	now, err := NewWatch(refs, database, w.Name)
	if err == nil && now != w {
		return &ConflictError{Ref: Ref{database, w.Name}}
	}
	return err
}
