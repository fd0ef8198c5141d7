package machine

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// maxRewrites bounds the refs that Rewrites tells apart. It decides outcomes, so Raft logs depend on it.
const maxRewrites = 32

// Rewrites says which refs were forced lately. A ref that reached a commit still does unless it has been forced since, so
// a merge's verdict follows from the Raft log alone, and a promotion that lacks the source's commits gives it the same.
// It is never changed in place.
type Rewrites struct {
	// Recent has each ref once, and the oldest first.
	Recent []Rewrite `cbor:",omitempty"`
	// Forgotten is the last position of any that it has dropped.
	Forgotten reflog.Position `cbor:",omitempty"`
}

// Rewrite is the last forced move of a ref, which is known by a hash.
type Rewrite struct {
	Ref      uint64
	Position reflog.Position
}

func hashOf(ref reflog.Ref) uint64 { return xxh3.HashString(ref.Database + "\x00" + ref.Name) }

// after returns the rewrites that an entry leaves.
func (r Rewrites) after(entry *reflog.Entry) (_ Rewrites, changed bool) {
	for _, change := range entry.Changes {
		if change.Kind != reflog.Force || change.Ref.IsProperty() {
			continue
		}
		latest := Rewrite{Ref: hashOf(change.Ref), Position: entry.Position}
		others := slices.DeleteFunc(slices.Clone(r.Recent), func(each Rewrite) bool { return each.Ref == latest.Ref })
		if r.Recent, changed = append(others, latest), true; len(r.Recent) > maxRewrites {
			r.Forgotten, r.Recent = r.Recent[0].Position, r.Recent[1:]
		}
	}
	return r, changed
}

// check fails with a *reflog.ConflictError if a ref that must reach a commit may have been forced since it was seen to.
func (r Rewrites) check(w *command.Write) error {
	for _, guard := range w.Guards {
		if guard.Reaches.IsZero() {
			continue
		}
		ref := reflog.Ref{Database: w.Database, Name: guard.Name}
		hash := hashOf(ref)
		isLater := func(each Rewrite) bool { return each.Ref == hash && each.Position > w.ReachedAt }
		if r.Forgotten > w.ReachedAt || slices.ContainsFunc(r.Recent, isLater) {
			return &reflog.ConflictError{Ref: ref}
		}
	}
	return nil
}
