package mirror

import (
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// past is what a node's log tells of the branches and tags of one database.
type past struct {
	refs map[string]*refPast
	// partial says that the log lacks some of the database's changes, so a name that is not in refs may have been
	// deleted.
	partial bool
}

// refPast is the history of one name, through all its incarnations.
type refPast struct {
	last reflog.Change
	// position is that of the last change.
	position reflog.Position
	// novel marks a last change that no earlier state of the source had: a move forwards to a new target, or the first
	// use of the name.
	novel bool
	// targets are those that the name is seen to have had. It has had no others if exact is true.
	targets map[chunk.Addr]bool
	exact   bool
	// deleted says that some incarnation of the name has ended.
	deleted bool
}

func readPast(view repo.View, database string) (past, error) {
	p, oldest := past{refs: make(map[string]*refPast)}, view.OldestEvent()
	for event, err := range view.Events(oldest) {
		if err != nil {
			return p, err
		}
		merged := event.Resync || mergesChanges(event, database)
		for _, c := range event.Changes {
			if c.Ref.Database != database {
				continue
			}
			p.partial = p.partial || c.Incarnation <= oldest
			if !c.Ref.IsProperty() {
				p.note(c, event, merged)
			}
		}
		p.partial = p.partial || event.Resync
	}
	for ref, err := range view.Refs(database, "") {
		if p.partial = p.partial || ref.Incarnation <= oldest; p.partial || err != nil {
			return p, err
		}
	}
	return p, nil
}

// mergesChanges reports whether an event is a gap or a first copy, and so may stand for several changes of a ref.
func mergesChanges(event reflog.Event, database string) bool {
	for _, c := range event.Changes {
		begins := c.Ref.Name == string(property.Cursor) && c.Kind == reflog.Create
		if c.Ref.Database == database && (c.MarksGap() || begins) {
			return true
		}
	}
	return false
}

func (p past) note(c reflog.Change, event reflog.Event, merged bool) {
	ref, known := p.refs[c.Ref.Name]
	if !known {
		ref = &refPast{targets: make(map[chunk.Addr]bool), exact: c.Kind == reflog.Create}
		p.refs[c.Ref.Name] = ref
	}
	// A promotion deletes a ref whose commits it lacks, and so takes back its creation. Nobody has asked for that delete.
	if isPromotion := !event.Resync && event.Position != event.After+1; isPromotion && c.Kind == reflog.Delete && !ref.deleted {
		delete(p.refs, c.Ref.Name)
		return
	}
	ref.deleted = ref.deleted || c.Kind == reflog.Delete
	ref.last, ref.position, ref.exact = c, event.Position, ref.exact && !merged
	ref.novel = !event.Resync && (c.Kind == reflog.Move && !ref.targets[c.New] || c.Kind == reflog.Create && !known)
	ref.targets[c.Old], ref.targets[c.New] = true, true
}

// revives reports whether an update creates a name that the log shows as deleted.
func (p past) revives(u reflog.Update) bool { return !u.Expect.Exists() && p.refs[u.Name] != nil }

// mayRevive also counts the names of which the log can no longer tell.
func (p past) mayRevive(u reflog.Update) bool { return p.revives(u) || !u.Expect.Exists() && p.partial }

// latestKept is the position of the latest novel change that the updates leave standing. A source that has that change
// cannot be a copy from before it. A ref whose change is withheld stands only here.
func (p past) latestKept(updates []reflog.Update, held []withheld) (latest reflog.Position) {
	dropped := make(map[string]bool)
	for _, h := range held {
		dropped[h.ref] = true
	}
	for _, u := range updates {
		dropped[u.Name] = drops(u)
	}
	for name, ref := range p.refs {
		if ref.novel && !dropped[name] {
			latest = max(latest, ref.position)
		}
	}
	return latest
}

// changedAt is the position of a name's last change, or zero if that is no longer in the log.
func (p past) changedAt(name string) reflog.Position {
	if ref := p.refs[name]; ref != nil {
		return ref.position
	}
	return 0
}
