package coding

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/planning"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Rules are the expressions in a table's schema, ready to evaluate on a row of that table.
type Rules struct {
	// Values has each column's default or formula, and updates its ON UPDATE. Either may be nil.
	Values, Updates []sql.Expression
	Checks          []sql.Expression
	// keyed has the formula of each virtual column as its indexes go by it. That heeds no places of a float, and compares numbers
	// in the engine's way, as Dolt and earlier releases do.
	keyed []sql.Expression
	// Inputs has the positions that each of values reads.
	Inputs [][]int
}

// resolve builds the expressions of a schema, with references to positions in a row.
func (c *Coder) resolve(
	ctx *sql.Context, builder *planbuilder.Builder, schema sql.Schema,
) (all []*sql.ColumnDefaultValue, err error) {
	defer func() { // the plan builder reports errors by panicking
		if cause := recover(); cause != nil {
			all, err = nil, fmt.Errorf("cannot evaluate the expressions in the schema of %s: %v", c.Table, cause)
		}
	}()
	schema = builder.ResolveSchemaDefaults("", c.Table, schema)
	bind := func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := e.(*expression.GetField); ok {
			return field.WithIndex(schema.IndexOfColName(field.Name())), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	}
	all = make([]*sql.ColumnDefaultValue, len(schema))
	for i, column := range schema {
		if all[i] = cmp.Or(column.Generated, column.Default); all[i] != nil {
			if all[i].Expr, _, err = transform.Expr(ctx, all[i].Expr, bind); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// LoadRules builds them on demand, since many statements need none.
func (c *Coder) LoadRules(ctx *sql.Context) (*Rules, error) {
	if c.Rules != nil {
		return c.Rules, nil
	}
	ctx = tabledef.ForDefinitions(ctx)
	schema := layout.InSessionZone(ctx, c.Layout.Schema("", c.Table))
	addExpression := func(text string) (position int) {
		schema = append(schema, &sql.Column{
			Name: sql.HiddenSystemColumnName("rule", len(schema)), Source: c.Table,
			Generated: sql.NewUnresolvedColumnDefaultValue(text), Nullable: true, HiddenSystem: true,
		})
		return len(schema) - 1
	}
	width := len(c.Layout.Columns)
	for _, check := range c.Layout.Message.Checks {
		addExpression(check.Expression)
	}
	updates := make(map[int]int)
	for i, column := range c.Layout.Columns {
		if column.OnUpdate != "" {
			updates[i] = addExpression(column.OnUpdate)
		}
	}
	resolved, err := c.resolve(ctx, tabledef.NewDefinitionBuilder(ctx), schema)
	if err != nil {
		return nil, err
	}
	all := make([]sql.Expression, len(resolved))
	r := &Rules{
		Values: all[:width], Checks: all[width:][:len(c.Layout.Message.Checks)],
		Updates: make([]sql.Expression, width), keyed: make([]sql.Expression, width), Inputs: make([][]int, len(all)),
	}
	for i, value := range resolved {
		if value == nil {
			continue
		}
		r.Inputs[i] = positionsRead(ctx, value.Expr)
		if schema[i].Virtual {
			if r.keyed[i], err = execution.AsItRuns(ctx, value.Expr); err != nil {
				return nil, err
			}
		}
		if all[i], err = typing.WithFloatPlaces(ctx, schema, value.Expr); err != nil {
			return nil, err
		}
		if all[i], err = planning.WithOperandsDrawnOnce(ctx, all[i]); err != nil {
			return nil, err
		}
		if all[i], err = typing.WithNumberPairs(ctx, all[i]); err != nil {
			return nil, err
		}
		if all[i], err = execution.AsItRuns(ctx, all[i]); err != nil {
			return nil, err
		}
	}
	for column, position := range updates {
		r.Updates[column] = all[position]
	}
	c.Rules = r
	return r, nil
}

func positionsRead(ctx *sql.Context, e sql.Expression) (positions []int) {
	transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) bool {
		if field, ok := part.(*expression.GetField); ok {
			positions = append(positions, field.Index())
		}
		return false
	})
	return positions
}

// CheckExpressions fails if a default, a generated column or a check cannot be evaluated on the table's rows.
func (c *Coder) CheckExpressions(ctx *sql.Context) error {
	hasExpression := func(column layout.Column) bool { return column.Default != "" }
	if len(c.Layout.Message.Checks) == 0 && !slices.ContainsFunc(c.Layout.Columns, hasExpression) {
		return nil
	}
	_, err := c.LoadRules(ctx)
	return err
}
