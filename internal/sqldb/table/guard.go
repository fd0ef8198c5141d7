package table

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/serial"
)

var errForeignKeys = errors.New("foreign keys are not supported")

// checkWritable readies the root for a change to a table, or refuses one that could not be kept correct.
func (r *Root) checkWritable(ctx *sql.Context, name string, table *contents) error {
	if err := r.makeWritable(); err != nil {
		return err
	}
	if isSystemTable(name) {
		return fmt.Errorf("table %s is read-only", name)
	}
	reason, err := r.unwritable(ctx, name, table)
	if reason != "" {
		return fmt.Errorf("table %s is read-only here, since it has %s; change it in Dolt and push it", name, reason)
	}
	return err
}

func (r *Root) unwritable(ctx *sql.Context, name string, table *contents) (reason string, err error) {
	if table != nil { // one that cannot be read can only be dropped, which what lies in it does not hinder
		if reason, err := r.unmergeable(ctx, table); reason != "" || err != nil {
			return reason, err
		}
	}
	keys, err := r.loadForeignKeys(ctx, r.foreignKeys)
	if err != nil {
		return "", err
	}
	for _, key := range keys {
		if involves(key, name) {
			return "a foreign key (" + key.Name + ")", nil
		}
	}
	triggers, err := r.fragments(ctx, triggerFragment, "")
	for _, trigger := range triggers {
		if mayFireOn(ctx, trigger, name) {
			return "a trigger (" + trigger.name + ")", nil
		}
	}
	return "", err
}

// unmergeable has the reasons that lie in the table itself. They also stop a merge, which fires no triggers.
func (r *Root) unmergeable(ctx *sql.Context, table *contents) (reason string, err error) {
	if reason := table.layout.Unwritable(); reason != "" || table.artifacts.IsZero() {
		return reason, nil
	}
	data, err := r.storage.Source.Chunks.Get(ctx, table.artifacts)
	if err != nil {
		return "", err
	}
	commits, err := serial.Format{}.Children(nil, data) // every artifact names one
	if len(commits) > 0 {
		reason = "conflicts or constraint violations from a merge"
	}
	return reason, err
}

func mayFireOn(ctx *sql.Context, trigger fragment, table string) bool {
	statement, err := sqlparser.ParseWithOptions(ctx, trigger.text, sql.NewSqlModeFromString(trigger.sqlMode).ParserOptions())
	create, ok := statement.(*sqlparser.DDL)
	return err != nil || !ok || strings.EqualFold(create.Table.Name.String(), table)
}

func involves(key serial.ForeignKey, table string) bool {
	return strings.EqualFold(key.Child.Table, table) || strings.EqualFold(key.Parent.Table, table)
}

func (r *Root) loadForeignKeys(ctx *sql.Context, addr chunk.Addr) ([]serial.ForeignKey, error) {
	if addr.IsZero() {
		return nil, nil
	}
	data, err := r.storage.Source.Chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	return serial.DecodeForeignKeys(data)
}

// GetDeclaredForeignKeys shows the foreign keys that came from Dolt.
func (t *Table) GetDeclaredForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.foreignKeys(ctx, func(key serial.ForeignKey) string { return key.Child.Table })
}

// GetReferencedForeignKeys shows the foreign keys that point at the table.
func (t *Table) GetReferencedForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.foreignKeys(ctx, func(key serial.ForeignKey) string { return key.Parent.Table })
}

func (t *Table) foreignKeys(ctx *sql.Context, end func(serial.ForeignKey) string) ([]sql.ForeignKeyConstraint, error) {
	keys, err := t.root.loadForeignKeys(ctx, t.root.foreignKeys)
	if err != nil {
		return nil, err
	}
	var constraints []sql.ForeignKeyConstraint
	for _, key := range keys {
		if !strings.EqualFold(end(key), t.name) {
			continue
		}
		constraint := sql.ForeignKeyConstraint{
			Name: key.Name, Database: t.database, Table: key.Child.Table, ParentDatabase: t.database, ParentTable: key.Parent.Table,
			OnUpdate: referentialAction(key.OnUpdate), OnDelete: referentialAction(key.OnDelete), IsResolved: len(key.Child.Tags) > 0,
		}
		if constraint.Columns, err = t.root.columnNames(ctx, key.Child); err != nil {
			return nil, err
		}
		if constraint.ParentColumns, err = t.root.columnNames(ctx, key.Parent); err != nil {
			return nil, err
		}
		constraints = append(constraints, constraint)
	}
	return constraints, nil
}

func (r *Root) columnNames(ctx *sql.Context, end serial.ForeignKeyEnd) ([]string, error) {
	_, table, err := r.find(ctx, end.Table)
	if table == nil || len(end.Tags) == 0 {
		return end.Columns, err
	}
	var names []string
	for _, tag := range end.Tags {
		position := table.layout.ColumnByTag(tag)
		if position < 0 {
			return end.Columns, nil
		}
		names = append(names, table.layout.Columns[position].Name)
	}
	return names, nil
}

func referentialAction(action serial.Action) sql.ForeignKeyReferentialAction {
	switch action {
	case serial.ActionCascade:
		return sql.ForeignKeyReferentialAction_Cascade
	case serial.ActionNoAction:
		return sql.ForeignKeyReferentialAction_NoAction
	case serial.ActionRestrict:
		return sql.ForeignKeyReferentialAction_Restrict
	case serial.ActionSetNull:
		return sql.ForeignKeyReferentialAction_SetNull
	default:
		return sql.ForeignKeyReferentialAction_DefaultAction
	}
}

// CreateIndexForForeignKey refuses.
func (t *Table) CreateIndexForForeignKey(*sql.Context, sql.IndexDef) error { return errForeignKeys }

// AddForeignKey refuses.
func (t *Table) AddForeignKey(*sql.Context, sql.ForeignKeyConstraint) error { return errForeignKeys }

// DropForeignKey refuses.
func (t *Table) DropForeignKey(*sql.Context, string, string, string) error { return errForeignKeys }

// UpdateForeignKey refuses.
func (t *Table) UpdateForeignKey(*sql.Context, string, sql.ForeignKeyConstraint) error {
	return errForeignKeys
}

// GetForeignKeyEditor returns an editor that, like any other, refuses to change a table with a foreign key.
func (t *Table) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor {
	return struct {
		sql.TableEditor
		sql.IndexAddressable
	}{&editor{table: t}, t}
}
