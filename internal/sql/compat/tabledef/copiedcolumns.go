package tabledef

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// inheritAttributes mends the columns that a CREATE TABLE ... SELECT does not declare. The engine leaves behind a copied
// column's ON UPDATE and bounds, and its default if the rows are sorted. It gives a constant the narrowest type.
func inheritAttributes(ctx *sql.Context, columns sql.Schema, query sql.Node) {
	declared := make(map[string]bool)
	if session, known := ctx.Session.(hook.Session); known {
		syntax.EachSyntaxNode(
			session.Statement(),
			func(c *sqlparser.ColumnDefinition) { declared[c.Name.Lowered()] = true },
		)
	}
	hidesNulls := false // the engine describes the columns of these two as NOT NULL
	transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
		_, isJSON := node.(*plan.JSONTable)
		_, recurs := node.(*plan.RecursiveCte)
		hidesNulls = hidesNulls || isJSON || recurs
		return true
	})
	for i, column := range columns {
		if declared[strings.ToLower(column.Name)] {
			continue
		}
		column.Nullable = column.Nullable || hidesNulls && !column.PrimaryKey
		sources := sourcesOfResult(ctx, query, i)
		if len(sources) == 1 && sources[0].column != nil {
			original := sources[0].column
			column.OnUpdate, column.Extra = original.OnUpdate, string(coerce.BoundsOf(original))
			if column.Default == nil && original.Generated == nil && readsOnly(original.Default, columns[:i]) {
				column.Default = original.Default
			}
		} else if len(sources) > 0 {
			defineComputed(ctx, column, sources)
		}
	}
}

// readsOnly reports whether there is a default, and it reads no other columns than the given ones.
func readsOnly(value *sql.ColumnDefaultValue, columns sql.Schema) bool {
	if value == nil {
		return false
	}
	statement, err := sqlparser.Parse("SELECT " + value.String())
	known := err == nil
	if known {
		syntax.EachSyntaxNode(
			statement,
			func(c *sqlparser.ColName) { known = known && columns.IndexOfColName(c.Name.String()) >= 0 },
		)
	}
	return known
}

// defineComputed gives MySQL's type and default to a column that is no plain copy.
func defineComputed(ctx *sql.Context, column *sql.Column, sources []resultSource) {
	hasItsType := func(s resultSource) bool {
		if s.column != nil {
			return s.column.Type.Equals(column.Type)
		}
		return !plantree.HasPart(ctx, s.value, scalar.IsLiteralValue) &&
			plantree.HasPart(ctx, s.value, func(e sql.Expression) bool {
				return plantree.IsOfType[*expression.GetField](e) && e.Type(ctx).Equals(column.Type)
			})
	}
	switch typ := column.Type; {
	case types.IsNullType(typ):
		column.Type = types.MustCreateBinary(sqltypes.VarBinary, 0)
	case !types.IsInteger(typ) || slices.ContainsFunc(sources, hasItsType):
	case typ.Type() == sqltypes.Int32 || typ.Type() == sqltypes.Uint32:
		if slices.ContainsFunc(sources, func(s resultSource) bool { return s.hasManyDigits() }) {
			column.Type = types.Int64
		} else if typ.Type() == sqltypes.Uint32 && scalar.IsLiteralValue(sources[0].value) {
			column.Type = types.Int32
		}
	case typ.Type() != sqltypes.Int64 && typ.Type() != sqltypes.Uint64:
		column.Type = types.Int32
	}
	if column.Default = nil; !column.Nullable && !column.PrimaryKey && types.IsNumber(column.Type) {
		column.Default = sql.NewUnresolvedColumnDefaultValue("0")
	}
}

// resultSource is a table's column, or else an expression.
type resultSource struct {
	column *sql.Column
	value  sql.Expression
}

func (s resultSource) hasManyDigits() bool {
	const digitsOfBigint = 9
	return scalar.IsLiteralValue(s.value) && len(strings.TrimPrefix(s.value.String(), "-")) >= digitsOfBigint
}

// sourcesOfResult traces a query's column, through each side of a set operation. It is empty if the trace is lost.
func sourcesOfResult(ctx *sql.Context, query sql.Node, position int) []resultSource {
	switch n := query.(type) {
	case *plan.SetOp:
		left, right := sourcesOfResult(ctx, n.Left(), position), sourcesOfResult(ctx, n.Right(), position)
		if left == nil || right == nil {
			return nil
		}
		return append(left, right...)
	case sql.Projector:
		if results := n.ProjectedExprs(); position < len(results) {
			return sourcesOfValue(ctx, query.Children()[0], results[position])
		}
	case *plan.SubqueryAlias:
		sources := sourcesOfResult(ctx, n.Child, position)
		for i, source := range sources {
			if source.column != nil &&
				source.column.OnUpdate != nil { // which MySQL does not take out of a derived table
				sources[i].column = &sql.Column{Type: source.column.Type}
			}
		}
		return sources
	case *plan.Distinct, *plan.OrderedDistinct, *plan.Sort, *plan.TopN, *plan.Limit, *plan.Offset,
		*plan.Filter, *plan.Having:
		return sourcesOfResult(ctx, query.Children()[0], position)
	}
	if schema := query.Schema(ctx); position < len(schema) {
		return sourcesOfColumn(ctx, query, schema[position].Source, schema[position].Name)
	}
	return nil
}

func sourcesOfValue(ctx *sql.Context, rows sql.Node, value sql.Expression) []resultSource {
	value = plantree.WithoutAlias(value)
	if field, ok := value.(*expression.GetField); ok {
		return sourcesOfColumn(ctx, rows, field.Table(), field.Name())
	}
	return []resultSource{{value: value}}
}

// sourcesOfColumn looks in a query for a table's column, or without a table for what a lower node has computed.
func sourcesOfColumn(ctx *sql.Context, rows sql.Node, table, name string) []resultSource {
	isNamed := table != "" && reflog.SameName(plantree.NameOf(rows), table)
	if stored := plantree.TableOf(rows); stored != nil {
		if at := stored.Schema(ctx).IndexOfColName(name); isNamed && at >= 0 {
			return []resultSource{{column: stored.Schema(ctx)[at]}}
		}
		return nil
	}
	if alias, ok := rows.(*plan.TableAlias); ok && isNamed {
		return sourcesOfColumn(ctx, alias.Child, plantree.NameOf(alias.Child), name)
	}
	switch n := rows.(type) {
	case *plan.SubqueryAlias:
		if at := n.Schema(ctx).IndexOfColName(name); isNamed && at >= 0 {
			return sourcesOfResult(ctx, n, at)
		}
		return nil
	case *plan.SetOp:
		if at := n.Schema(ctx).IndexOfColName(name); at >= 0 {
			return sourcesOfResult(ctx, n, at)
		}
		return nil
	case sql.Projector:
		for _, result := range n.ProjectedExprs() {
			alias, isAlias := result.(*expression.Alias)
			if table == "" && (isAlias && reflog.SameName(alias.Name(), name) ||
				!plantree.IsOfType[*expression.GetField](result) && reflog.SameName(result.String(), name)) {
				return sourcesOfValue(ctx, rows.Children()[0], result)
			}
		}
	}
	for _, child := range rows.Children() {
		if found := sourcesOfColumn(ctx, child, table, name); found != nil {
			return found
		}
	}
	return nil
}
