package access

import (
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A grant names databases, and a name may have been another's before. So it covers no database that was dropped before
// it was given. No entry says that it is a drop: a database ends where its last ref does.

// past tells the databases of one name apart, in a stretch of the log that ends at the view's head.
type past struct {
	filtered
	lastGrant reflog.Position
	// drops are by the name, oldest first. They are sought when a name is first met.
	drops map[string][]drop
}

// drop is the end of a database, with what the user could do in it.
type drop struct {
	at     reflog.Position
	rights *Rights
}

func (f filtered) past() past {
	p := past{filtered: f, drops: map[string][]drop{}}
	for _, at := range f.rights.grantedAt {
		p.lastGrant = max(p.lastGrant, at)
	}
	return p
}

// isGranted reports whether a grant that selects a change's ref by name also covers its database.
func (p past) isGranted(event reflog.Event, c reflog.Change) (bool, error) {
	if event.After >= p.lastGrant {
		return true, nil
	}
	drops, known := p.drops[c.Ref.Database]
	if !known {
		var err error
		if drops, err = p.dropsOf(c.Ref.Database, event.After); err != nil {
			return false, err
		}
		p.drops[c.Ref.Database] = drops
	}
	i := slices.IndexFunc(drops, func(d drop) bool { return d.at >= c.Incarnation })
	return i < 0 || drops[i].rights.shows(c.Ref), nil
}

// dropsOf finds where the count of a database's refs was zero, after a position.
func (p past) dropsOf(database string, after reflog.Position) (drops []drop, _ error) {
	var live int
	for ref, err := range p.View.Refs(database, "") {
		if err != nil || ref.Incarnation <= after+1 {
			return nil, err
		}
		live++
	}
	// Only at the head is the count known, so the lowest points are kept until then.
	var gained, lowest int
	var lows []reflog.Position
	note := func(at reflog.Position) {
		if lows == nil || gained < lowest {
			lowest, lows = gained, nil
		}
		if gained == lowest {
			lows = append(lows, at)
		}
	}
	for event, err := range p.View.Events(after) {
		if err != nil {
			return nil, err
		}
		created, deleted := countIn(event, database, reflog.Create), countIn(event, database, reflog.Delete)
		gained -= deleted
		// A resync may stand for a drop and a creation.
		if deleted > 0 && (created == 0 || event.Resync) {
			note(event.After)
		}
		gained += created
	}
	if live-gained+lowest == 0 {
		for _, at := range lows {
			drops = append(drops, drop{at, p.rights.GrantedBy(at)})
		}
	}
	return drops, nil
}

func countIn(event reflog.Event, database string, kind reflog.Kind) (count int) {
	for _, c := range event.Changes {
		if c.Kind == kind && c.Ref.Database == database {
			count++
		}
	}
	return count
}

// GrantedBy returns r less the grants that came after a position.
func (r *Rights) GrantedBy(at reflog.Position) *Rights {
	if len(r.Grants) == 0 {
		return r
	}
	then := *r
	then.Grants = maps.Clone(r.Grants)
	maps.DeleteFunc(then.Grants, func(pattern Pattern, _ Role) bool { return r.grantedAt[pattern] > at })
	return &then
}
