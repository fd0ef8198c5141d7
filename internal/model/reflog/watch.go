package reflog

import "strings"

// Watch requires that the refs which match a pattern are as a writer saw them: none has moved, gone or been created.
// Checking it reads all refs that begin as the pattern does, unless that has no *.
type Watch struct {
	// Database is spelled as in the log. In Name a * stands for any run of characters.
	Database, Name string
	Digest         Digest
}

// NewWatch watches the matching refs as they are now.
func NewWatch(refs Refs, database, pattern string) (Watch, error) {
	watch := Watch{Database: database, Name: pattern}
	prefix, _, wild := strings.Cut(pattern, "*")
	if ref := (Ref{database, pattern}); !wild {
		state, err := refs.Ref(ref)
		return WatchOf(ref, state), err
	}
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

// WatchOf watches one ref.
func WatchOf(ref Ref, state State) Watch {
	return Watch{Database: ref.Database, Name: ref.Name, Digest: Digest{}.Add(ref, state)}
}

func (w Watch) check(refs Refs) error {
	now, err := NewWatch(refs, w.Database, w.Name)
	if err == nil && now != w {
		return &ConflictError{Ref: Ref{w.Database, w.Name}}
	}
	return err
}
