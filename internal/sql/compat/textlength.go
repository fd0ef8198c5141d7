package compat

import (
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
	cut := func(value sql.Expression, _ sql.Node, column sql.Type) sql.Expression {
		return cutFor(ctx, value, column)
	}
	return rewriteInserted(ctx, insert, cutAssigned, cut)
}

func cutAssigned(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if set, ok := e.(*expression.SetField); ok {
		if cut := cutFor(ctx, set.RightChild, set.LeftChild.Type(ctx)); cut != nil {
			return expression.NewSetField(set.LeftChild, cut), transform.NewTree, nil
		}
	}
	return e, transform.SameTree, nil
}

// cutFor returns nil for a value that needs no cut.
func cutFor(ctx *sql.Context, value sql.Expression, column sql.Type) sql.Expression {
	if !types.IsText(column) || isOfType[*sql.ColumnDefaultValue](value) || hasStep[cutText](ctx, value) {
		return nil
	}
	return &written[cutText]{Expression: value, step: cutText{column.(sql.StringType)}}
}

// Uncut undoes cutFor, for values that are known to fit.
func Uncut(value sql.Expression) sql.Expression {
	if cut, ok := value.(*written[cutText]); ok {
		return cut.Expression
	}
	return value
}

// cutText gives as many whole characters of a text as its column holds.
type cutText struct{ column sql.StringType }

func (c cutText) apply(ctx *sql.Context, value any, _ sql.Expression) (any, error) {
	if _, _, err := c.column.Convert(ctx, value); !types.ErrLengthBeyondLimit.Is(err) {
		return value, nil
	}
	whole := types.LongText
	if coerce.IsBinary(c.column) {
		whole = types.LongBlob
	}
	text, err := types.ConvertToString(ctx, value, whole, nil)
	if err != nil {
		return nil, err
	}
	const erDataTruncated = 1265
	ctx.Warn(erDataTruncated, "a text was cut to fit the type %s", c.column)
	if coerce.IsBinary(c.column) { // for which the engine would panic, unless the value is a text
		return []byte(text[:c.column.MaxByteLength()]), nil
	}
	if types.IsTextBlob(c.column) && c.column.CharacterSet().MaxLength() > 1 { // whose limit is in bytes
		return string(types.TruncateInvalidUTF8([]byte(text[:c.column.MaxByteLength()]))), nil
	}
	return string([]rune(text)[:min(utf8.RuneCountInString(text), int(c.column.MaxCharacterLength()))]), nil
}
