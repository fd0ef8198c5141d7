package layout

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// expressions are a schema's defaults, generated columns and checks, ready to evaluate on a row. The engine evaluates
// these itself for a statement; this copy serves merges and the indexes on virtual columns.
type expressions struct {
	columns []sql.Expression // nil where a column has none
	checks  []sql.Expression
}

func (c *Coder) resolved(ctx *sql.Context) (_ *expressions, err error) {
	if c.expressions != nil {
		return c.expressions, nil
	}
	defer func() { // the plan builder reports errors by panicking
		if cause := recover(); cause != nil {
			err = fmt.Errorf("cannot evaluate the expressions in the schema of %s: %v", c.table, cause)
		}
	}()
	schema := InSessionZone(ctx, c.layout.Schema("", c.table))
	for i, check := range c.layout.Message.Checks {
		schema = append(schema, &sql.Column{
			Name: sql.HiddenSystemColumnName("check", i), Source: c.table,
			Generated: unresolved(check.Expression), Nullable: true, HiddenSystem: true,
		})
	}
	overrides := sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: compat.NewParser(limits.NewParser())}}
	schema = planbuilder.NewBuilderForColumnDefaultResolution(ctx, overrides).ResolveSchemaDefaults("", c.table, schema)

	all := make([]sql.Expression, len(schema))
	for i, column := range schema {
		value := column.Default
		if column.Generated != nil {
			value = column.Generated
		}
		if value == nil {
			continue
		}
		if all[i], err = bindColumns(ctx, compat.ConvertedDefault(ctx, value), schema); err != nil {
			return nil, err
		}
	}
	c.expressions = &expressions{columns: all[:len(c.layout.Columns)], checks: all[len(c.layout.Columns):]}
	return c.expressions, nil
}

func bindColumns(ctx *sql.Context, e sql.Expression, schema sql.Schema) (sql.Expression, error) {
	bound, _, err := transform.Expr(ctx, e, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := e.(*expression.GetField); ok {
			return field.WithIndex(schema.IndexOfColName(field.Name())), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	return bound, err
}

// Generate recomputes a row's generated columns.
func (c *Coder) Generate(ctx *sql.Context, values sql.Row) error {
	return c.generate(ctx, values, false)
}

func (c *Coder) generate(ctx *sql.Context, values sql.Row, onlyVirtual bool) (err error) {
	for i, column := range c.layout.Columns {
		if column.Virtual || column.Generated && !onlyVirtual {
			if values[i], err = c.Default(ctx, i, values); err != nil {
				return err
			}
		}
	}
	return nil
}

// Default is the value that ADD COLUMN gives a column in a row that was there before.
func (c *Coder) Default(ctx *sql.Context, position int, values sql.Row) (any, error) {
	column := c.layout.Columns[position]
	if column.Default == "" && column.Nullable {
		return nil, nil
	} else if column.Default == "" {
		return column.Codec.Type.Zero(), nil
	}
	resolved, err := c.resolved(ctx)
	if err != nil {
		return nil, err
	}
	return resolved.columns[position].Eval(ctx, values)
}

// Check refuses a row that fails an enforced check, or has a NULL where none may be.
func (c *Coder) Check(ctx *sql.Context, values sql.Row) error {
	if err := c.checkNulls(values, Kept{}); err != nil {
		return err
	}
	for i, check := range c.layout.Message.Checks {
		if !check.Enforced {
			continue
		}
		resolved, err := c.resolved(ctx)
		if err != nil {
			return err
		}
		result, err := sql.EvaluateCondition(ctx, resolved.checks[i], values)
		if err != nil {
			return err
		}
		if sql.IsFalse(result) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}
