package compat

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// When a column changes its type or its place, the engine keeps the bits of a SET instead of its members, converts a
// value by the type of the column that stood in its new place, and has no conversion for many pairs of types.
// So it is handed a table that copies its own rows, and then seems empty.
func init() { register(Correction{Name: "modifycolumn", Node: copyRowsOurselves}) }

func copyRowsOurselves(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	modify, ok := node.(*plan.ModifyColumn)
	if !ok {
		return node, transform.SameTree, nil
	}
	if _, done := modify.Db.(selfCopyingDatabase); done {
		return node, transform.SameTree, nil
	}
	copied := *modify
	copied.Db = selfCopyingDatabase{modify.Db}
	return &copied, transform.NewTree, nil
}

type selfCopyingDatabase struct{ sql.Database }

func (d selfCopyingDatabase) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, found, err := d.Database.GetTableInsensitive(ctx, name)
	if rewritable, ok := table.(rewritableTable); ok {
		table = selfCopyingTable{rewritable}
	}
	return table, found, err
}

type rewritableTable interface {
	sql.RewritableTable
	sql.PrimaryKeyTable
	sql.AutoIncrementTable
}

type selfCopyingTable struct{ rewritableTable }

func (selfCopyingTable) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(), nil
}

// RewriteInserter returns one that has all the rows already.
func (t selfCopyingTable) RewriteInserter(
	ctx *sql.Context, before, after sql.PrimaryKeySchema, oldColumn, newColumn *sql.Column, key []sql.IndexColumn,
) (sql.RowInserter, error) {
	values := make([]sql.Expression, len(after.Schema))
	for i, column := range after.Schema {
		name := column.Name
		if name == newColumn.Name {
			name = oldColumn.Name
		}
		at := before.IndexOfColName(name)
		values[i] = expression.NewGetField(at, before.Schema[at].Type, name, true)
	}
	changed := after.IndexOfColName(newColumn.Name)
	values[changed] = &modifiedValue{values[changed], newColumn}
	if newColumn.AutoIncrement {
		numbered, err := expression.NewAutoIncrementForColumn(ctx, t.rewritableTable, newColumn, values[changed])
		if err != nil {
			return nil, err
		}
		values[changed] = numbered
	}
	inserter, err := t.rewritableTable.RewriteInserter(ctx, before, after, oldColumn, newColumn, key)
	if err != nil {
		return nil, err
	}
	if err := t.copyRows(ctx, values, inserter); err != nil {
		_ = inserter.DiscardChanges(ctx, err)
		_ = inserter.Close(ctx)
		return nil, err
	}
	return inserter, nil
}

func (t selfCopyingTable) copyRows(ctx *sql.Context, values []sql.Expression, inserter sql.RowInserter) error {
	partitions, err := t.rewritableTable.Partitions(ctx)
	if err != nil {
		return err
	}
	rows := sql.NewTableRowIter(ctx, t.rewritableTable, partitions)
	defer func() { _ = rows.Close(ctx) }()
	return eachRow(ctx, rows, func(row sql.Row) error {
		converted, err := evaluate(ctx, make(sql.Row, 0, len(values)), values, row)
		if err != nil {
			return err
		}
		return inserter.Insert(ctx, converted)
	})
}

// modifiedValue is a column's old value under its new definition.
type modifiedValue struct {
	sql.Expression
	column *sql.Column
}

func (m *modifiedValue) Type(*sql.Context) sql.Type { return m.column.Type }

func (m *modifiedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := m.Expression.Eval(ctx, row)
	switch from := m.Expression.Type(ctx); {
	case err != nil || m.column.Generated != nil: // which the table computes anew
		return nil, err
	case value == nil && !m.column.Nullable && !m.column.AutoIncrement:
		return nil, sql.ErrInsertIntoNonNullableProvidedNull.New(m.column.Name)
	case from.String() == m.column.Type.String() && from.Equals(m.column.Type) && !types.IsGeometry(from):
		return value, nil
	case isMoment(m.column.Type) && types.IsText(from) && value != nil:
		if value, err = ForColumn(ctx, value, from, m.column.Type); err == nil {
			value, err = coerce.ForColumn(ctx, value, m.column.Type, m.column.Type)
		}
	default:
		value, err = coerce.ForColumn(ctx, value, from, m.column.Type)
	}
	_, unfit := errors.AsType[*coerce.UnfitError](err)
	switch {
	case unfit && coerce.IsMember(m.column.Type):
		return nil, types.ErrDataTruncatedForColumn.New(m.column.Name)
	case unfit:
		const erDataTruncated = 1265
		return nil, mysql.NewSQLError(erDataTruncated, "01000", "cannot change column %s: %s", m.column.Name, err)
	case sql.ErrNotMatchingSRID.Is(err):
		return nil, sql.ErrNotMatchingSRIDWithColName.New(m.column.Name, err)
	}
	return value, err
}
