package table

import (
	"context"
	"maps"
	"slices"
)

// A merge knows a table by its name, so that a migration which swaps in a copy still merges. But a table that was set
// aside for an empty one, as a log is when it is rotated, lives on under its new name. Which of the two another side's
// change is meant for is not known, so those rows clash.

// asides is the part of Traces that tells of such tables. Its names are as stored.
type asides struct {
	// moves leads from each name that a table with rows gave up to its next.
	moves set[[2]string]
	// fresh has the names that an empty table took.
	fresh set[string]
}

func (a *asides) add(other asides) {
	for move := range other.moves {
		a.moves.add(move)
	}
	for name := range other.fresh {
		a.fresh.add(name)
	}
}

func (a *asides) keepCommon(other asides) {
	maps.DeleteFunc(a.moves, func(move [2]string, _ bool) bool { return !other.moves[move] })
	maps.DeleteFunc(a.fresh, func(name string, _ bool) bool { return !other.fresh[name] })
}

// note takes the tables that one commit changed. Tags alone cannot tell a move: each new table that is made under one
// name, and then swapped in, has the same.
func (a *asides) note(was, is map[string]*contents) {
	for name, later := range is {
		if later.count == 0 && was[name] == nil {
			a.fresh.add(name)
		}
	}
	for name, old := range was {
		successor := is[name]
		if old.count == 0 || successor != nil && successor.count > 0 {
			continue
		}
		for other, later := range is {
			isWhole := later.count == old.count && later.layout.ID == old.layout.ID
			if isWhole || was[other] == nil && later.count > 0 && shareTag(old.layout, later.layout) {
				a.moves.add([2]string{name, other})
				if successor != nil {
					a.fresh.add(name)
				}
			}
		}
	}
}

// laterNames lists those that the table of a name has had, if an empty one has taken its place.
func (a *asides) laterNames(name string) []string {
	if !a.fresh[name] {
		return nil
	}
	names := set[string]{name: true}
	for known := 0; known < len(names); {
		known = len(names)
		for move := range a.moves {
			if names[move[0]] {
				names.add(move[1])
			}
		}
	}
	delete(names, name)
	return slices.Sorted(maps.Keys(names))
}

// keptAs gives the name under which a side keeps a table that it has set aside, or "".
func (m *merger) keptAs(ctx context.Context, name string, side *rootValue, traces Traces) (string, error) {
	for _, later := range traces.asides.laterNames(name) {
		kept, err := m.root.tablesOf(side).Addr(ctx, later)
		if err != nil {
			return "", err
		}
		if before, err := m.root.tablesOf(m.base).Addr(ctx, later); err != nil || !kept.IsZero() && kept != before {
			return later, err
		}
	}
	return "", nil
}

// setAside is keptAs for both sides. Nothing is in doubt if both have begun the table anew.
func (m *merger) setAside(ctx context.Context, name string) (byUs, byThem string, err error) {
	if byUs, err = m.keptAs(ctx, name, m.ours, m.branches.ByUs); err != nil {
		return "", "", err
	}
	byThem, err = m.keptAs(ctx, name, m.theirs, m.branches.ByThem)
	if byUs != "" && byThem != "" {
		return "", "", err
	}
	return byUs, byThem, err
}

func setAsideClash(keptAs string) rowClash {
	return rowClash("one side changed it, and the other renamed the table to " + keptAs + " and began a new one")
}
