package functions

import (
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// The engine compiles a pattern only once unless it has a column, so one from an outer query or a variable never
// changes. It panics on an empty ESCAPE, and gives NULL for a pattern that ends in its escape.
func Like() hook.Correction {
	return hook.Correction{Name: "like", Expression: matchEachPattern}
}

// noEscape is in no pattern.
const noEscape rune = -1

func matchEachPattern(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if like, ok := e.(*expression.Like); ok {
		return &patternMatch{Like: like, isDefined: hook.IsDefining(ctx)}, transform.NewTree, nil
	}
	return e, transform.SameTree, nil
}

// patternMatch is a LIKE that checks its pattern only when that changes.
type patternMatch struct {
	*expression.Like
	pattern *wildcards
	// isDefined marks one in a table's definition: see hook.IsDefining.
	isDefined bool
}

func (m *patternMatch) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &patternMatch{Like: expression.NewLike(children[0], children[1], m.Escape).(*expression.Like), isDefined: m.isDefined}, nil
}

// collation is binary for a query that has bytes on either side. Package derive has made a text of any that yield to one.
func (m *patternMatch) collation(ctx *sql.Context) sql.CollationID {
	if !m.isDefined && (scalar.IsBytes(m.LeftChild.Type(ctx)) || scalar.IsBytes(m.RightChild.Type(ctx))) {
		return sql.Collation_binary
	}
	left, ofLeft := sql.GetCoercibility(ctx, m.LeftChild)
	right, ofRight := sql.GetCoercibility(ctx, m.RightChild)
	collation, _ := scalar.Stronger(left, ofLeft, right, ofRight)
	return collation
}

func (m *patternMatch) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	text, known, err := evaluateText(ctx, m.LeftChild, row)
	if !known {
		return nil, err
	}
	pattern, known, err := evaluateText(ctx, m.RightChild, row)
	if !known {
		return nil, err
	}
	escape, err := m.escapeIn(ctx, row)
	if err != nil {
		return nil, err
	}
	if m.pattern == nil || pattern != m.pattern.text || escape != m.pattern.escape {
		collation := m.collation(ctx)
		next := &wildcards{
			pattern,
			escape,
			collation.CharacterSet().Encoder(),
			textorder.Of(collation).CharacterWeights(),
		}
		if !next.isValid() {
			invalid := sql.ErrCharSetInvalidString.New(collation.CharacterSet().Name(), pattern)
			ctx.Warn(mysql.ERInvalidCharacterString, "%s", invalid.Error())
			return nil, nil
		}
		m.pattern = next
	}
	return m.pattern.matches(ctx, text)
}

func (m *patternMatch) escapeIn(ctx *sql.Context, row sql.Row) (rune, error) {
	if m.Escape == nil {
		return '\\', nil
	}
	text, known, err := evaluateText(ctx, m.Escape, row)
	switch escape, size := utf8.DecodeRuneInString(text); {
	case !known:
		return '\\', err
	case size == 0:
		return noEscape, nil
	case size < len(text):
		return 0, sql.ErrInvalidArgument.New("ESCAPE")
	default:
		return escape, nil
	}
}

// evaluateText is not known for NULL, or after an error.
func evaluateText(ctx *sql.Context, e sql.Expression, row sql.Row) (text string, known bool, err error) {
	value, err := e.Eval(ctx, row)
	if err == nil {
		value, err = sql.UnwrapAny(ctx, value)
	}
	if value == nil || err != nil {
		return "", false, err
	}
	if text, known = value.(string); !known {
		text, _, err = types.ConvertToCollatedString(ctx, value, e.Type(ctx))
	}
	return text, err == nil, err
}
