package table

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// rename is one side's new name for a table that the other side still has under the base's.
type rename struct {
	by Side
	to string
	// passed is as in succession.
	passed bool
}

func (r *rename) successions() (byUs, byThem succession) {
	return succession{passed: r.passed && r.by == Ours}, succession{passed: r.passed && r.by == Theirs}
}

// renameOf gives nil unless the tags and the commits agree on one new name. Tags alone do not prove it: all tables that
// were created under one name have the same.
func (m *merger) renameOf(ctx *sql.Context, name string) (*rename, error) {
	ours, ourErr := m.root.tablesOf(m.ours).Addr(ctx, name)
	theirs, theirErr := m.root.tablesOf(m.theirs).Addr(ctx, name)
	if err := cmp.Or(ourErr, theirErr); err != nil || m.mode == Replay || ours.IsZero() == theirs.IsZero() {
		return nil, err
	}
	base, err := m.root.getFrom(ctx, m.base, name)
	if base == nil {
		return nil, err
	}
	by, side, other, bySide, byOther := Ours, m.ours, m.theirs, &m.branches.ByUs, &m.branches.ByThem
	if theirs.IsZero() {
		by, side, other, bySide, byOther = Theirs, other, side, byOther, bySide
	}
	names, err := m.kin(ctx, base, side, m.base)
	if len(names) != 1 || !bySide.linksNames(name, names[0]) || bySide.saysReplaced(names[0]) {
		return nil, err
	}
	to := names[0]
	rival, rivalErr := m.root.tablesOf(other).Addr(ctx, to)
	kept, keptErr := m.root.getFrom(ctx, other, name)
	fate, fateErr := m.successionOn(ctx, byOther, name)
	if err := cmp.Or(rivalErr, keptErr, fateErr); err != nil || !rival.IsZero() || fate.passed ||
		replacedColumns(name, base, kept, *byOther, Traces{}) != nil {
		return nil, err
	}
	ahead, aheadErr := m.root.successionOf(ctx, bySide.names, name)
	behind, behindErr := m.root.successionOf(ctx, bySide.namesBehind, to)
	if err := cmp.Or(aheadErr, behindErr); err != nil || base.count > 0 && ahead.passed && ahead.movedTo != to {
		return nil, err // it was dropped, and a later table of its name was renamed
	}
	return &rename{by: by, to: to, passed: ahead.movedTo != to && behind.movedTo != name}, nil
}

// linksNames reports whether renames lead from one name to both: the one on the base, and the one on the side.
func (t *Traces) linksNames(onBase, onSide string) bool {
	earlier := formerNames(t.renamesBehind, onBase)
	for name := range formerNames(t.renames, onSide) {
		if earlier[name] {
			return true
		}
	}
	return false
}

// followRename takes a table that one side has changed, and that the other no longer has under its name.
func (m *merger) followRename(ctx *sql.Context, name string, sides [3]*contents) error {
	renamed, err := m.renameOf(ctx, name)
	if err != nil {
		return err
	} else if renamed == nil || m.followed[renamed.to] {
		return m.clash("table %s: one side dropped it and the other changed it", name)
	}
	side := m.ours
	if renamed.by == Theirs {
		side = m.theirs
	}
	if sides[renamed.by], err = m.root.getFrom(ctx, side, renamed.to); err != nil {
		return err
	}
	m.followed.add(renamed.to)
	m.root.set(name, nil)
	m.root.set(renamed.to, sides[Ours])
	return m.mergeVersions(ctx, renamed.to, sides, renamed)
}

// withLaterNames gives one side's foreign keys with the names that their tables have in the result.
func (m *merger) withLaterNames(ctx *sql.Context, keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
	if m.ours.foreignKeys == m.theirs.foreignKeys {
		return keys, nil
	}
	keys = slices.Clone(keys)
	for i := range keys {
		for _, end := range []*serial.ForeignKeyEnd{&keys[i].Child, &keys[i].Parent} {
			if renamed, err := m.renameOf(ctx, end.Table); renamed != nil {
				end.Table, m.replayable = renamed.to, false
			} else if err != nil && !isBadDefinition(err) {
				return nil, err
			}
		}
	}
	return keys, nil
}

// Names gives what a table is called on the base, ours and theirs. It takes any of those.
func (b Branches) Names(ctx *sql.Context, store Store, name string) ([3]string, error) {
	names := [3]string{name, name, name}
	m, err := newMerger(ctx, store, b)
	if err != nil {
		return names, err
	}
	for former, err := range ChangedTables(ctx, store, b.Base, b.Theirs) {
		var renamed *rename
		if err == nil {
			renamed, err = m.renameOf(ctx, former)
		}
		if err != nil && !isBadDefinition(err) {
			return names, err
		} else if renamed != nil && (strings.EqualFold(former, name) || strings.EqualFold(renamed.to, name)) {
			names = [3]string{former, former, former}
			names[renamed.by] = renamed.to
		}
	}
	return names, nil
}
