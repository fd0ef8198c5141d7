package merge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// The changes of one side follow a table that the other has renamed, if it is beyond doubt the same table on all three.

// renamedTrio takes a name in the base, and gives nil unless just one side has given that table a name that is new.
func (m *merger) renamedTrio(ctx *sql.Context, name string) (*trio, error) {
	t, err := m.trioNamed(ctx, name)
	if err != nil || m.mode == Replay || t.base == nil || (t.ours == nil) == (t.theirs == nil) {
		return nil, err
	}
	side, toSide, toOther := m.ours, m.branches.ToOurs, m.branches.ToTheirs
	if t.theirs == nil {
		side, toSide, toOther = m.theirs, toOther, toSide
	}
	names, namesErr := m.laterNames(ctx, toSide, side, name)
	kept, keptErr := toOther.formerName(ctx, m.root.Store, name)
	if err := cmp.Or(namesErr, keptErr); err != nil || len(names) != 1 || kept != name {
		return nil, err
	}
	if _, last, err := toSide.ownLives(ctx, m.root.Store, named{name, t.base}, named{name: name}); err != nil || last != nil && last.passed {
		return nil, err // another table has had the name since, and may be the one that is meant
	}
	later, err := m.trioNamed(ctx, slices.Collect(maps.Keys(names))[0])
	if err != nil || later.base != nil || later.ours != nil && later.theirs != nil {
		return nil, err
	}
	ours, theirs := named{name, t.ours}, named{later.name, later.theirs}
	if t.ours == nil {
		ours, theirs = named{later.name, later.ours}, named{name, t.theirs}
	}
	t.name, t.nameInFlags, t.ours, t.theirs = later.name, ours.name, ours.Contents, theirs.Contents
	if err := t.relate(ctx, named{name, t.base}, ours, theirs); err != nil {
		return nil, err
	}
	for k := range t.sides {
		if k.passed || k.displaced || k.laterName != "" {
			return nil, nil
		}
	}
	return &t, nil
}

// followRename makes a table that only one side has under its name the one that the other side has renamed, if it can.
func (m *merger) followRename(ctx *sql.Context, t *trio) error {
	kept, byKeeper := t.ours, &m.branches.ByUs
	if kept == nil {
		kept, byKeeper = t.theirs, &m.branches.ByThem
	}
	if t.base == nil || kept == nil || (table.SameContents(kept, t.base) || isRespelt(t.base, kept)) && !byKeeper.Reshape() {
		return nil
	}
	renamed, err := m.renamedTrio(ctx, t.name)
	if renamed == nil {
		return err
	}
	m.followed.Add(renamed.name)
	m.root.Set(t.name, nil)
	m.root.Set(renamed.name, renamed.ours)
	*t = *renamed
	return nil
}

// NameToMerge takes either name of a table that one side has renamed, and gives that in the base. It leaves any other alone.
func (b Branches) NameToMerge(ctx *sql.Context, store table.Store, name string) (string, error) {
	m, err := newMerger(ctx, store, b)
	if err != nil {
		return name, err
	}
	t, err := m.trioNamed(ctx, name)
	if table.IsBadDefinition(err) {
		return name, nil
	} else if err != nil || t.base != nil || (t.ours == nil) == (t.theirs == nil) {
		return name, err
	}
	lineage := m.branches.ToOurs
	if t.ours == nil {
		lineage = m.branches.ToTheirs
	}
	former, err := lineage.formerName(ctx, m.root.Store, name)
	if err != nil || former == "" {
		return name, err
	}
	if renamed, err := m.renamedTrio(ctx, former); renamed == nil || renamed.name != name {
		return name, err
	}
	return former, nil
}

// withLaterNames takes the merged foreign keys, and has those of one side follow the tables that the other has renamed.
func (m *merger) withLaterNames(ctx *sql.Context, keys, ours, theirs []serial.ForeignKey) error {
	for i := range keys {
		key := &keys[i]
		if table.HasForeignKey(ours, *key) && table.HasForeignKey(theirs, *key) {
			continue
		}
		child := key.Child.Table
		if err := m.renameEnds(ctx, key); err != nil {
			return err
		}
		if key.Child.Table != child && isNumbered(*key) {
			key.Name = key.Child.Table + keyNumber.FindString(key.Name)
			*key = withFreeNumber(*key, slices.Concat(keys[:i], keys[i+1:]))
		}
	}
	return nil
}

// evenOutRenames gives the tables' later names to all versions of a key that both sides have changed and kept, so that a table's
// rename alone is no change of the key.
func (m *merger) evenOutRenames(ctx *sql.Context, base, ours, theirs []serial.ForeignKey) error {
	for i, key := range base {
		our, their := table.ForeignKeyNamed(ours, key.Name), table.ForeignKeyNamed(theirs, key.Name)
		if our < 0 || their < 0 || table.SameForeignKey(ours[our], key) || table.SameForeignKey(theirs[their], key) {
			continue
		}
		if err := cmp.Or(m.renameEnds(ctx, &base[i]), m.renameEnds(ctx, &ours[our]), m.renameEnds(ctx, &theirs[their])); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) renameEnds(ctx *sql.Context, key *serial.ForeignKey) error {
	for _, end := range []*serial.ForeignKeyEnd{&key.Child, &key.Parent} {
		if len(end.Tags) == 0 { // it waits for whichever table has that name
			continue
		}
		if err := m.renameEnd(ctx, end); err != nil && !table.IsBadDefinition(err) {
			return err
		}
	}
	return nil
}

// renameEnd leaves it alone unless each of its tags means the same column on both sides.
func (m *merger) renameEnd(ctx *sql.Context, end *serial.ForeignKeyEnd) error {
	if stored, _, err := m.root.Find(ctx, end.Table); stored != "" || err != nil {
		return err
	}
	name, _, err := m.at(m.base).Find(ctx, end.Table)
	if name == "" || err != nil {
		return err
	}
	t, err := m.renamedTrio(ctx, name)
	if t != nil && t.byUs.followsTags(t.base, t.ours) && t.byThem.followsTags(t.base, t.theirs) {
		end.Table, m.replayable = t.name, false
	}
	return err
}
