package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// coder adds to a layout's coder what takes expressions: defaults, generated columns and checks. The engine evaluates
// these itself for a statement; this copy serves merges and the indexes on virtual columns.
type coder struct {
	*layout.Coder
	layout *layout.Layout
	blobs  layout.Blobs
	table  string
	// ours and dolts have an expression for each column, or nil, and then one for each check. They are built on demand.
	ours, dolts []sql.Expression
}

func newCoder(l *layout.Layout, table string, blobs layout.Blobs) *coder {
	return &coder{Coder: l.NewCoder(table, blobs), layout: l, blobs: blobs, table: table}
}

// resolve builds the expressions of a schema, ready to evaluate on a row.
func (c *coder) resolve(
	ctx *sql.Context, builder *planbuilder.Builder, schema sql.Schema,
) (all []sql.Expression, err error) {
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
	all = make([]sql.Expression, len(schema))
	for i, column := range schema {
		if value := cmp.Or(column.Generated, column.Default); value != nil {
			if all[i], _, err = transform.Expr(ctx, value, bind); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

func (c *coder) resolveOurs(ctx *sql.Context) (err error) {
	if c.ours != nil {
		return nil
	}
	schema := layout.InSessionZone(ctx, c.layout.Schema("", c.table))
	for i, check := range c.layout.Message.Checks {
		schema = append(schema, &sql.Column{
			Name: sql.HiddenSystemColumnName("check", i), Source: c.table,
			Generated: sql.NewUnresolvedColumnDefaultValue(check.Expression), Nullable: true, HiddenSystem: true,
		})
	}
	overrides := sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: compat.NewParser(limits.NewParser())}}
	c.ours, err = c.resolve(ctx, planbuilder.NewBuilderForColumnDefaultResolution(ctx, overrides), schema)
	for i, e := range c.ours {
		if value, ok := e.(*sql.ColumnDefaultValue); ok {
			c.ours[i] = compat.ConvertedDefault(ctx, value)
		}
	}
	return err
}

// CheckExpressions fails if a default, a generated column or a check cannot be evaluated on the table's rows.
func (c *coder) CheckExpressions(ctx *sql.Context) error {
	hasExpression := func(column layout.Column) bool { return column.Default != "" }
	if len(c.layout.Message.Checks) == 0 && !slices.ContainsFunc(c.layout.Columns, hasExpression) {
		return nil
	}
	return c.resolveOurs(ctx)
}

// Decode gives all of a row's values, virtual ones too.
func (c *coder) Decode(ctx *sql.Context, row layout.Row) (sql.Row, error) {
	values, err := c.DecodeStored(ctx, row)
	if err == nil && c.layout.HasVirtual {
		err = c.generate(ctx, values, true)
	}
	return values, err
}

// Generate recomputes a row's generated columns.
func (c *coder) Generate(ctx *sql.Context, values sql.Row) error {
	return c.generate(ctx, values, false)
}

func (c *coder) generate(ctx *sql.Context, values sql.Row, onlyVirtual bool) (err error) {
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
func (c *coder) Default(ctx *sql.Context, position int, values sql.Row) (any, error) {
	column := c.layout.Columns[position]
	if column.Default == "" && column.Nullable {
		return nil, nil
	} else if column.Default == "" {
		return column.Codec.Type.Zero(), nil
	}
	if err := c.resolveOurs(ctx); err != nil {
		return nil, err
	}
	return c.ours[position].Eval(ctx, values)
}

// Check refuses a row that fails an enforced check, or has a NULL where none may be.
func (c *coder) Check(ctx *sql.Context, values sql.Row) error {
	if err := c.CheckNulls(values, layout.Kept{}); err != nil {
		return err
	}
	for i, check := range c.layout.Message.Checks {
		if !check.Enforced {
			continue
		}
		if err := c.resolveOurs(ctx); err != nil {
			return err
		}
		result, err := sql.EvaluateCondition(ctx, c.ours[len(c.layout.Columns)+i], values)
		if err != nil {
			return err
		}
		if sql.IsFalse(result) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}

// Admit brings the values that a statement has given a row into the form that their columns hold, or refuses one.
// before is nil for a new row. A text that was there before stays, since Dolt stores any character in any column.
func (c *coder) Admit(before, after sql.Row) (err error) {
	for i, value := range after[:min(len(after), len(c.layout.Columns))] {
		typ := c.layout.Columns[i].Codec.Type
		if text, isText := value.(string); !isText {
			after[i] = coerce.WithDeclaredDigits(value, typ)
		} else if err := coerce.CheckCharacters(text, typ); err != nil && (before == nil || before[i] != text) {
			return err
		}
	}
	return nil
}
