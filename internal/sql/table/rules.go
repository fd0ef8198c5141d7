package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// rules are the expressions in a table's schema, ready to evaluate on a row of that table.
type rules struct {
	// values has each column's default or formula, and updates its ON UPDATE. Either may be nil.
	values, updates []sql.Expression
	checks          []sql.Expression
	// keyed has the formula of each virtual column as its indexes go by it. That heeds no places of a float, as Dolt and
	// earlier releases do not.
	keyed []sql.Expression
	// inputs has the positions that each of values reads.
	inputs [][]int
	// inQuery has a query's meaning of the values and checks that have an old one. The checks count on from the columns.
	inQuery map[int]sql.Expression
}

// resolve builds the expressions of a schema, with references to positions in a row.
func (c *coder) resolve(
	ctx *sql.Context, builder *planbuilder.Builder, schema sql.Schema,
) (all []*sql.ColumnDefaultValue, err error) {
	defer func() { // the plan builder reports errors by panicking
		if cause := recover(); cause != nil {
			all, err = nil, fmt.Errorf("cannot evaluate the expressions in the schema of %s: %v", c.table, cause)
		}
	}()
	schema = builder.ResolveSchemaDefaults("", c.table, schema)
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

// loadRules builds them on demand, since many statements need none.
func (c *coder) loadRules(ctx *sql.Context) (*rules, error) {
	if c.rules != nil {
		return c.rules, nil
	}
	ctx = tabledef.ForDefinitions(ctx)
	schema := layout.InSessionZone(ctx, c.layout.Schema("", c.table))
	addExpression := func(text string) (position int) {
		schema = append(schema, &sql.Column{
			Name: sql.HiddenSystemColumnName("rule", len(schema)), Source: c.table,
			Generated: sql.NewUnresolvedColumnDefaultValue(text), Nullable: true, HiddenSystem: true,
		})
		return len(schema) - 1
	}
	width := len(c.layout.Columns)
	for _, check := range c.layout.Message.Checks {
		addExpression(check.Expression)
	}
	updates := make(map[int]int)
	for i, column := range c.layout.Columns {
		if column.OnUpdate != "" {
			updates[i] = addExpression(column.OnUpdate)
		}
	}
	resolved, err := c.resolve(ctx, tabledef.NewDefinitionBuilder(ctx), schema)
	if err != nil {
		return nil, err
	}
	all := make([]sql.Expression, len(resolved))
	r := &rules{
		values: all[:width], checks: all[width:][:len(c.layout.Message.Checks)],
		updates: make([]sql.Expression, width), keyed: make([]sql.Expression, width), inputs: make([][]int, len(all)),
	}
	for i, value := range resolved {
		if value == nil {
			continue
		}
		r.inputs[i] = positionsRead(ctx, value.Expr)
		if schema[i].Virtual {
			if r.keyed[i], err = execution.AsItRuns(ctx, value.Expr); err != nil {
				return nil, err
			}
		}
		if all[i], err = derive.WithFloatPlaces(ctx, schema, value.Expr); err != nil {
			return nil, err
		}
		if all[i], err = execution.AsItRuns(ctx, all[i]); err != nil {
			return nil, err
		}
	}
	if r.inQuery, err = c.queryMeanings(ctx, resolved); err != nil {
		return nil, err
	}
	for column, position := range updates {
		r.updates[column] = all[position]
	}
	c.rules = r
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
func (c *coder) CheckExpressions(ctx *sql.Context) error {
	hasExpression := func(column layout.Column) bool { return column.Default != "" }
	if len(c.layout.Message.Checks) == 0 && !slices.ContainsFunc(c.layout.Columns, hasExpression) {
		return nil
	}
	_, err := c.loadRules(ctx)
	return err
}
