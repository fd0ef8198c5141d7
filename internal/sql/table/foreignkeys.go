package table

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// This file keeps the definitions of foreign keys. As in Dolt, a key is resolved once it names the tags and an index
// of both its tables. Until then, as while a dump is restored, it has only the names of its columns.

// referentialActions has the engine's name for each serial.Action.
var referentialActions = []sql.ForeignKeyReferentialAction{
	serial.ActionDefault:  sql.ForeignKeyReferentialAction_DefaultAction,
	serial.ActionCascade:  sql.ForeignKeyReferentialAction_Cascade,
	serial.ActionNoAction: sql.ForeignKeyReferentialAction_NoAction,
	serial.ActionRestrict: sql.ForeignKeyReferentialAction_Restrict,
	serial.ActionSetNull:  sql.ForeignKeyReferentialAction_SetNull,
}

func referentialAction(action serial.Action) sql.ForeignKeyReferentialAction {
	if int(action) >= len(referentialActions) {
		return sql.ForeignKeyReferentialAction_DefaultAction
	}
	return referentialActions[action]
}

// IsChild reports whether the key is the table's own.
func IsChild(key serial.ForeignKey, table string) bool {
	return strings.EqualFold(key.Child.Table, table)
}

// IsParent reports whether the key refers to the table.
func IsParent(key serial.ForeignKey, table string) bool {
	return strings.EqualFold(key.Parent.Table, table)
}

// ForeignKeyInvolves reports whether the table is at either end of the key.
func ForeignKeyInvolves(key serial.ForeignKey, table string) bool {
	return IsChild(key, table) || IsParent(key, table)
}
func isSelfReferential(key serial.ForeignKey) bool { return IsParent(key, key.Child.Table) }

// IsResolved reports whether the columns of both ends are known by their tags.
func IsResolved(key serial.ForeignKey) bool {
	return len(key.Child.Tags) > 0 && len(key.Parent.Tags) > 0
}

// ForeignKeyNamed gives a position, or -1. It ignores letter case.
func ForeignKeyNamed(keys []serial.ForeignKey, name string) int {
	return slices.IndexFunc(keys, func(key serial.ForeignKey) bool { return strings.EqualFold(key.Name, name) })
}

// checksForeignKeys reads the session's foreign_key_checks.
func checksForeignKeys(ctx *sql.Context) bool {
	value, err := ctx.GetSessionVariable(ctx, "foreign_key_checks")
	return err != nil || value != int8(0)
}

// LoadForeignKeys returns a list that is shared, and must not be changed.
func (r *Root) LoadForeignKeys(ctx *sql.Context, addr chunk.Addr) ([]serial.ForeignKey, error) {
	if addr.IsZero() {
		return nil, nil
	}
	return r.Store.Cache.foreignKeysAt(ctx, r.Storage.Source, addr)
}

// EditForeignKeys stores what edit makes of a copy of the list. The slices inside its keys are still shared.
func (r *Root) EditForeignKeys(ctx *sql.Context, edit func([]serial.ForeignKey) ([]serial.ForeignKey, error)) error {
	old, err := r.LoadForeignKeys(ctx, r.ForeignKeys)
	if err != nil {
		return err
	}
	keys, err := edit(slices.Clone(old))
	if err != nil || slices.EqualFunc(keys, old, SameForeignKey) {
		return err
	}
	if err := r.MakeWritable(); err != nil {
		return err
	}
	var addr chunk.Addr
	if len(keys) > 0 {
		slices.SortFunc(keys, func(a, b serial.ForeignKey) int { return strings.Compare(a.Name, b.Name) })
		if addr, err = r.Storage.Out.Put(ctx, serial.EncodeForeignKeys(keys)); err != nil {
			return err
		}
	}
	r.ForeignKeys, r.IsDirty = addr, true
	return nil
}

// SameForeignKey compares the whole definitions.
func SameForeignKey(a, b serial.ForeignKey) bool {
	sameEnd := func(a, b serial.ForeignKeyEnd) bool {
		return a.Table == b.Table && a.Index == b.Index && slices.Equal(a.Tags, b.Tags) &&
			slices.Equal(a.Columns, b.Columns)
	}
	return a.Name == b.Name && sameEnd(a.Child, b.Child) && sameEnd(a.Parent, b.Parent) &&
		a.OnUpdate == b.OnUpdate && a.OnDelete == b.OnDelete && a.NotValid == b.NotValid && a.Match == b.Match
}

// redefine gives a table a new schema, and brings its foreign keys up to date. It refuses to break a resolved one.
func (r *Root) redefine(ctx *sql.Context, name string, table *Contents) error {
	before := r.Version
	r.Set(name, table)
	err := r.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		for i, key := range keys {
			if !ForeignKeyInvolves(key, name) {
				continue
			}
			match := areComparable
			if IsResolved(key) && !checksForeignKeys(ctx) {
				match = areComparableOrTexts
			}
			if l, err := r.linkIf(ctx, key, match); err == nil {
				keys[i] = l.Resolved()
			} else if IsResolved(key) {
				return nil, err
			}
		}
		return keys, nil
	})
	if err != nil {
		r.Version = before
	}
	return err
}

// dropForeignKeysOf follows the drop of a table. The keys that refer to it wait, unresolved, for another of its name.
func (r *Root) dropForeignKeysOf(ctx *sql.Context, table string) error {
	return r.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		keys = slices.DeleteFunc(keys, func(key serial.ForeignKey) bool { return IsChild(key, table) })
		for i, key := range keys {
			if IsParent(key, table) && checksForeignKeys(ctx) {
				return nil, sql.ErrForeignKeyDropTable.New(table, key.Name)
			} else if IsParent(key, table) {
				keys[i].Child = serial.ForeignKeyEnd{Table: key.Child.Table, Columns: key.Child.Columns}
				keys[i].Parent = serial.ForeignKeyEnd{Table: key.Parent.Table, Columns: key.Parent.Columns}
			}
		}
		return keys, nil
	})
}

func (r *Root) renameInForeignKeys(ctx *sql.Context, oldName, newName string) error {
	return r.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		for i, key := range keys {
			if IsChild(key, oldName) {
				keys[i].Child.Table = newName
			}
			if IsParent(key, oldName) {
				keys[i].Parent.Table = newName
			}
		}
		return keys, nil
	})
}

// ReferrerOf returns a key that refers to a table, if the session checks those. It prefers one of another table.
func (r *Root) ReferrerOf(ctx *sql.Context, table string) (found *serial.ForeignKey, _ error) {
	keys, err := r.LoadForeignKeys(ctx, r.ForeignKeys)
	for i, key := range keys {
		if IsParent(key, table) && (found == nil || !isSelfReferential(key)) && checksForeignKeys(ctx) {
			found = &keys[i]
		}
	}
	return found, err
}

// MayNeedParents reports whether a new row has to pass a foreign key, or that this cannot be told.
func (t *Table) MayNeedParents(ctx *sql.Context) bool {
	keys, err := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys)
	isDeclared := func(key serial.ForeignKey) bool { return IsChild(key, t.name) }
	return err != nil || slices.ContainsFunc(keys, isDeclared) && checksForeignKeys(ctx)
}

// keepLinkedValues refuses a change that may give new values to a column of a foreign key.
func (t *Table) keepLinkedValues(ctx *sql.Context, position int, changed *sql.Column) error {
	old := t.CurrentLayout().Columns[position]
	if changed == nil || changed.Generated == nil && (old.AutoIncrement || !changed.AutoIncrement) {
		return nil
	}
	keys, err := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys)
	for _, key := range keys {
		isLinked := IsChild(key, t.name) && slices.Contains(key.Child.Tags, old.Tag) ||
			IsParent(key, t.name) && slices.Contains(key.Parent.Tags, old.Tag)
		if isLinked && checksForeignKeys(ctx) {
			return fmt.Errorf("column %s cannot be given new values, since foreign key %s uses it", old.Name, key.Name)
		}
	}
	return err
}

// HideForeignKeys is for the tables of a statement that changes rows, whose editors enforce the keys, or that only
// moves a column.
func (t *Table) HideForeignKeys() { t.hidesForeignKeys = true }

// GetDeclaredForeignKeys implements sql.ForeignKeyTable.
func (t *Table) GetDeclaredForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.foreignKeys(ctx, IsChild)
}

// GetReferencedForeignKeys implements sql.ForeignKeyTable.
func (t *Table) GetReferencedForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.foreignKeys(ctx, IsParent)
}

func (t *Table) foreignKeys(
	ctx *sql.Context, plays func(key serial.ForeignKey, table string) bool,
) (constraints []sql.ForeignKeyConstraint, _ error) {
	if t.hidesForeignKeys {
		return nil, nil
	}
	keys, err := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys)
	for _, key := range keys {
		if !plays(key, t.name) {
			continue
		}
		if l, err := t.Root.LinkOf(ctx, key); err == nil { // a key that cannot be enforced is shown as it is stored
			key = l.Resolved()
		}
		constraints = append(constraints, constraintOf(key, t.database))
	}
	return constraints, err
}

func constraintOf(key serial.ForeignKey, database string) sql.ForeignKeyConstraint {
	return sql.ForeignKeyConstraint{
		Name: key.Name, IsResolved: IsResolved(key), MatchType: sql.ForeignKeyMatchType(key.Match),
		Database: database, Table: key.Child.Table, Columns: slices.Clone(key.Child.Columns),
		ParentDatabase: database, ParentTable: key.Parent.Table, ParentColumns: slices.Clone(key.Parent.Columns),
		OnUpdate: referentialAction(key.OnUpdate), OnDelete: referentialAction(key.OnDelete),
	}
}

// CreateIndexForForeignKey implements sql.ForeignKeyTable.
func (t *Table) CreateIndexForForeignKey(ctx *sql.Context, index sql.IndexDef) error {
	return t.CreateIndex(ctx, index)
}

// AddForeignKey implements sql.ForeignKeyTable. The engine tests the rows.
func (t *Table) AddForeignKey(ctx *sql.Context, wanted sql.ForeignKeyConstraint) error {
	if _, err := t.writable(ctx); err != nil {
		return err
	}
	onUpdate, onDelete := slices.Index(referentialActions, wanted.OnUpdate),
		slices.Index(referentialActions, wanted.OnDelete)
	switch {
	case !strings.EqualFold(wanted.Database, wanted.ParentDatabase):
		return hook.Unsupported("a foreign key cannot refer to another database or branch")
	case onUpdate < 0 || onDelete < 0:
		return hook.Unsupported("a foreign key cannot have the action SET DEFAULT")
	}
	key := serial.ForeignKey{
		Name: wanted.Name, OnUpdate: serial.Action(onUpdate), OnDelete: serial.Action(onDelete),
		Child:  serial.ForeignKeyEnd{Table: t.name, Columns: wanted.Columns},
		Parent: serial.ForeignKeyEnd{Table: wanted.ParentTable, Columns: wanted.ParentColumns},
	}
	l, err := t.Root.LinkOf(ctx, key)
	if err != nil {
		return err
	}
	assigns := !wanted.OnUpdate.IsEquivalentToRestrict() || key.OnDelete == serial.ActionSetNull
	for i := range l.Child.Columns {
		if column := l.Child.column(i); assigns && column.Generated {
			return mysql.NewSQLError(numberActionOnGenerated, "",
				"a foreign key cannot set the generated column %s, by ON UPDATE or ON DELETE SET NULL", column.Name)
		}
	}
	return t.Root.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		if ForeignKeyNamed(keys, key.Name) >= 0 {
			return nil, sql.ErrForeignKeyDuplicateName.New(key.Name)
		}
		return append(keys, l.Resolved()), nil
	})
}

// DropForeignKey implements sql.ForeignKeyTable.
func (t *Table) DropForeignKey(ctx *sql.Context, name, _, _ string) error {
	return t.Root.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		i := ForeignKeyNamed(keys, name)
		if i < 0 || !IsChild(keys[i], t.name) {
			return nil, sql.ErrForeignKeyNotFound.New(name, t.name)
		}
		return slices.Delete(keys, i, i+1), nil
	})
}

// UpdateForeignKey implements sql.ForeignKeyTable. The engine calls it before it renames a table or a column. Only the
// names of the key and its columns are taken, since RenameTable sees to the rest.
func (t *Table) UpdateForeignKey(ctx *sql.Context, name string, changed sql.ForeignKeyConstraint) error {
	return t.Root.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		i := ForeignKeyNamed(keys, name)
		if i < 0 {
			return nil, fmt.Errorf("changing table %s: %w", t.name, sql.ErrForeignKeyNotFound.New(name, t.name))
		} else if rival := ForeignKeyNamed(keys, changed.Name); rival >= 0 && rival != i {
			return nil, sql.ErrForeignKeyDuplicateName.New(changed.Name)
		}
		keys[i].Name, keys[i].Child.Columns, keys[i].Parent.Columns = changed.Name, changed.Columns,
			changed.ParentColumns
		return keys, nil
	})
}

// GetForeignKeyEditor implements sql.ForeignKeyTable. The engine reads through it to test the rows for a new key.
func (t *Table) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor {
	return struct {
		sql.TableEditor
		sql.IndexAddressable
	}{&Editor{Table: t}, t}
}

// HasForeignKey reports whether one of the keys has the same name and definition.
func HasForeignKey(keys []serial.ForeignKey, key serial.ForeignKey) bool {
	i := ForeignKeyNamed(keys, key.Name)
	return i >= 0 && SameForeignKey(keys[i], key)
}
