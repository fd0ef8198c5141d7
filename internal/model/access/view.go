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
// Of the cluster's, users see their own grants.
func (f filtered) shows(ref reflog.Ref) bool {
	if ref.Database == reflog.ClusterDatabase {
		return strings.HasPrefix(ref.Name, grantPrefix+f.rights.Name+"/")
	}
	if ref.IsProperty() {
		return f.rights.Within(ref.Database) >= ReadOnly
	}
	return f.rights.Reads(ref)
}

func (f filtered) Ref(ref reflog.Ref) (reflog.State, error) {
	state, err := f.View.Ref(ref)
	if !f.shows(ref) {
		return reflog.State{}, err
	}
	return state, err
}

func (f filtered) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return f.shown(f.View.Refs(database, prefix))
}

func (f filtered) Records(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	return f.shown(f.View.Records(first))
}

func (f filtered) shown(refs iter.Seq2[reflog.LiveRef, error]) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for live, err := range refs {
			if (err != nil || f.shows(live.Ref)) && !yield(live, err) {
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

// Events hides the changes that the user may not see. It still yields an event that has none left, since readers rely
// on getting every position.
func (f filtered) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	hidden := func(c reflog.Change) bool { return !f.shows(c.Ref) }
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range f.View.Events(after) {
			event.Changes = slices.DeleteFunc(slices.Clone(event.Changes), hidden)
			if len(event.Changes) == 0 {
				event.User = ""
			}
			if !yield(event, err) {
				return
			}
		}
	}
}
