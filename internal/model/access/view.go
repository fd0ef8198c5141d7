package access

import (
	"iter"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Filter returns view as the user sees it: refs that the user may not read are absent from it, and from its log.
// Chunks are not filtered, so whoever takes an address from a client must check that a visible ref reaches it.
func (r *Rights) Filter(view repo.View) repo.View {
	if r.Role >= ReadOnly {
		return view
	}
	r = r.GrantedBy(view.Head().Position) // an older view may have what was withdrawn since
	if remote, readsThrough := view.(chunk.Remote); readsThrough {
		return filteredRemote{remote, filtered{view, r}}
	}
	return filtered{view, r}
}

type filtered struct {
	repo.View
	rights *Rights
}

// filteredRemote is a filtered view that is still a chunk.Remote.
type filteredRemote struct {
	chunk.Remote
	filtered
}

// shows reports whether the user may see a ref. A database's properties are visible to all who may read any part of it.
func (r *Rights) shows(ref reflog.Ref) bool {
	if ref.IsProperty() {
		return ref.Database != reflog.ClusterDatabase && r.Within(ref.Database) >= ReadOnly
	}
	return r.Reads(ref)
}

func (f filtered) Ref(ref reflog.Ref) (reflog.State, error) {
	state, err := f.View.Ref(ref)
	if !f.rights.shows(ref) {
		return reflog.State{}, err
	}
	return state, err
}

func (f filtered) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for live, err := range f.View.Refs(database, prefix) {
			if (err != nil || f.rights.shows(live.Ref)) && !yield(live, err) {
				return
			}
		}
	}
}

func (f filtered) Databases() ([]string, error) {
	names, err := f.View.Databases()
	hidden := func(name string) bool { return f.rights.Within(name) < ReadOnly }
	return slices.DeleteFunc(slices.Clone(names), hidden), err
}

// ChangedBy reports whether a change gives the user a grant, or takes one away.
func (r *Rights) ChangedBy(c reflog.Change) bool {
	return c.Ref.Database == reflog.ClusterDatabase && strings.HasPrefix(c.Ref.Name, grantPrefix+r.Name+"/")
}

// Events hides the changes that the user may not see, other than those of the user's own grants. It still yields an
// event that has none left, since readers rely on getting every position.
func (f filtered) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range f.rights.SinceWithdrawals(f.View, after) {
			event.Changes = slices.DeleteFunc(slices.Clone(event.Changes), func(c reflog.Change) bool {
				return !f.rights.shows(c.Ref) && !f.rights.ChangedBy(c)
			})
			if !slices.ContainsFunc(event.Changes, func(c reflog.Change) bool { return f.rights.shows(c.Ref) }) {
				event.User = ""
			}
			if !yield(event, err) {
				return
			}
		}
	}
}
