package reflog

import "github.com/relaychain/relaychain/internal/model/chunk"

// Rename is a Delete and a Create in one entry, with the same target.
type Rename struct{ From, To Ref }

// Renames lists the pairs of e's changes that may be a rename.
func (e *Entry) Renames() (renames []Rename) {
	deleted := map[chunk.Addr]Ref{}
	for _, c := range e.Changes {
		if c.Kind == Delete {
			deleted[c.Old] = c.Ref
		}
	}
	for _, c := range e.Changes {
		if from, found := deleted[c.New]; found && c.Kind == Create {
			renames = append(renames, Rename{From: from, To: c.Ref})
		}
	}
	return renames
}
