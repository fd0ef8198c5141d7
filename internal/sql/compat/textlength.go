package compat

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine takes bytes for characters in two places. Under IGNORE it cuts a long text after as many bytes as the
// column has characters, even inside one. And it measures the default of a new latin1 column in bytes of UTF-8.
func init() {
	register(Correction{
		Name: "textlength", Order: orderOfOperators + 1, Plan: OverPlan(measureDefaults), Node: measureWrites,
	})
}

func measureDefaults(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) {
		transform.InspectExpressions(ctx, root, func(_ *sql.Context, e sql.Expression) bool {
			if wrapper, ok := e.(*expression.Wrapper); ok {
				e = wrapper.Unwrap()
			}
			if value, ok := e.(*sql.ColumnDefaultValue); ok && value != nil {
				value.OutType = coerce.CountingCharacters(value.OutType)
			}
			return true
		})
	}
	return root, transform.SameTree, nil
}

func measureWrites(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if add, ok := node.(*plan.AddColumn); ok { // which fills the rows with the default
		add.Column().Type = coerce.CountingCharacters(add.Column().Type)
	}
	if update, ok := node.(*plan.UpdateSource); ok && update.Ignore {
		return transform.OneNodeExpressions(ctx, node, cutAssigned)
	}
	insert, ok := node.(*plan.InsertInto)
	if !ok || !insert.Ignore {
		return node, transform.SameTree, nil
	}
	if node, same, err := transform.OneNodeExpressions(ctx, node, cutAssigned); same == transform.NewTree ||
		err != nil {
		return node, same, err
	}
	source, projected := insert.Source.(*plan.Project)
	schema := insert.Destination.Schema(ctx)
	if !projected || len(source.Projections) != len(schema) {
		return node, transform.SameTree, nil
	}
	values, same := slices.Clone(source.Projections), transform.SameTree
	for i, column := range schema {
		if needsCut(ctx, values[i], column.Type) {
			values[i], same = &cutText{values[i], column.Type.(sql.StringType)}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return node, same, nil
	}
	cut, err := source.WithExpressions(ctx, values...)
	return insert.WithSource(cut), same, err
}

func cutAssigned(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	set, ok := e.(*expression.SetField)
	if !ok || !needsCut(ctx, set.RightChild, set.LeftChild.Type(ctx)) {
		return e, transform.SameTree, nil
	}
	cut := &cutText{set.RightChild, set.LeftChild.Type(ctx).(sql.StringType)}
	return expression.NewSetField(set.LeftChild, cut), transform.NewTree, nil
}

func needsCut(ctx *sql.Context, value sql.Expression, column sql.Type) bool {
	isCut := func(_ *sql.Context, e sql.Expression) bool { return isOfType[*cutText](e) }
	return types.IsTextOnly(column) && !isOfType[*sql.ColumnDefaultValue](value) &&
		!transform.InspectExpr(ctx, value, isCut)
}

// cutText gives as many whole characters of a text as its column holds.
type cutText struct {
	sql.Expression
	column sql.StringType
}

func (c *cutText) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *cutText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &cutText{children[0], c.column}, nil
}

func (c *cutText) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.Expression.Eval(ctx, row)
	if _, _, unfit := c.column.Convert(ctx, value); err != nil || !types.ErrLengthBeyondLimit.Is(unfit) {
		return value, err
	}
	text, err := types.ConvertToString(ctx, value, types.LongText, nil)
	if err != nil {
		return nil, err
	}
	const erDataTruncated = 1265
	ctx.Warn(erDataTruncated, "a text was cut to fit the type %s", c.column)
	if types.IsTextBlob(c.column) && c.column.CharacterSet().MaxLength() > 1 { // whose limit is in bytes
		return string(types.TruncateInvalidUTF8([]byte(text[:c.column.MaxByteLength()]))), nil
	}
	return string([]rune(text)[:min(utf8.RuneCountInString(text), int(c.column.MaxCharacterLength()))]), nil
}
