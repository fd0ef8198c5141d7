package machine

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// These decide outcomes, so Raft logs depend on them.
const (
	// maxRewrites bounds the refs that Rewrites tells apart, unless it has room for Many.
	maxRewrites = 32
	// manyRewrites is the bound then. Since each voter saves the list at each rewrite, those beyond the last maxRewrites
	// are kept only for rewriteLife positions, which is far longer than a write is under way.
	manyRewrites = 1024
	rewriteLife  = 1 << 15
)

// Rewrites says which refs were forced lately. A ref that has not been forced has only gone forward: it still reaches what
// it reached, and has never come back to a commit. So a write's verdict follows from the Raft log alone, and a promotion
// that lacks the commits gives it the same. It is never changed in place.
type Rewrites struct {
	// Recent has each ref once, and the oldest first.
	Recent []Rewrite `cbor:",omitempty"`
	// Forgotten is the last position of any that it has dropped.
	Forgotten reflog.Position `cbor:",omitempty"`
	Many      bool            `cbor:",omitempty"`
}

// Rewrite is the last forced move of a ref, which is known by a hash.
type Rewrite struct {
	Ref      uint64
	Position reflog.Position
}

func hashOf(ref reflog.Ref) uint64 { return xxh3.HashString(ref.Database + "\x00" + ref.Name) }

// withRoomForMany begins anew at a position, since the voters may have applied what came before under different releases.
func withRoomForMany(at reflog.Position) Rewrites { return Rewrites{Forgotten: at, Many: true} }

// after returns the rewrites that an entry leaves.
func (r Rewrites) after(entry *reflog.Entry) (_ Rewrites, changed bool) {
	var latest []Rewrite
	for _, change := range entry.Changes {
		if change.Kind == reflog.Force && !change.Ref.IsProperty() {
			latest = append(latest, Rewrite{Ref: hashOf(change.Ref), Position: entry.Position})
		}
	}
	if latest == nil {
		return r, false
	}
	room := maxRewrites
	if r.Many {
		room = manyRewrites
	}
	isLatest := make(map[uint64]bool, len(latest))
	for _, one := range latest {
		isLatest[one.Ref] = true
	}
	r.Recent = append(slices.DeleteFunc(slices.Clone(r.Recent), func(each Rewrite) bool { return isLatest[each.Ref] }), latest...)
	for len(r.Recent) > room || len(r.Recent) > maxRewrites && r.Recent[0].Position+rewriteLife < entry.Position {
		r.Forgotten, r.Recent = r.Recent[0].Position, r.Recent[1:]
	}
	r.Recent = slices.Clone(r.Recent) // which frees those of a big entry
	return r, true
}

// check fails with a *reflog.ConflictError if a ref may have been forced since it was seen to reach a commit, or since
// its moves were checked.
func (r Rewrites) check(w *command.Write) error {
	for _, guard := range w.Guards {
		ref := reflog.Ref{Database: w.Database, Name: guard.Name}
		if w.ReachedAt != 0 && !guard.Reaches.IsZero() && r.mayBeForced(ref, w.ReachedAt) {
			return &reflog.ConflictError{Ref: ref}
		}
	}
	if w.CheckedAt == 0 {
		return nil
	}
	for ref := range w.Expected() {
		if r.mayBeForced(ref, w.CheckedAt) {
			return &reflog.ConflictError{Ref: ref, Forced: true}
		}
	}
	return nil
}

func (r Rewrites) mayBeForced(ref reflog.Ref, after reflog.Position) bool {
	hash := hashOf(ref)
	for _, each := range slices.Backward(r.Recent) {
		if each.Position <= after {
			break
		} else if each.Ref == hash {
			return true
		}
	}
	return r.Forgotten > after
}
