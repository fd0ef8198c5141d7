package literals

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

// reader gives the values of a page's tokens, in order.
type reader struct {
	*Insert
	ctx    *sql.Context
	tokens []token
	// builder is made when it is first needed.
	builder *planbuilder.Builder
}

// next gives a token without escapes, and for a parameter the one that is bound to it.
func (r *reader) next() (token, error) {
	t := r.tokens[0]
	r.tokens = r.tokens[1:]
	if t.kind == parameter {
		return tokenOf(r.bindings[parameterName(int(t.number))])
	}
	if t.quote != 0 && (t.doubled || strings.IndexByte(t.text, '\\') >= 0) {
		t.text = unescape(t.text, t.quote)
	}
	return t, nil
}

func parameterName(number int) string { return "v" + strconv.Itoa(number) }

func tokenOf(bound sqlparser.Expr) (token, error) {
	switch bound := bound.(type) {
	case *sqlparser.NullVal:
		return token{kind: null}, nil
	case *sqlparser.SQLVal:
		if found, known := boundKinds[bound.Type]; known {
			return token{kind: found, text: string(bound.Val)}, nil
		}
	}
	return token{}, ErrDeclined
}

var boundKinds = map[sqlparser.ValType]kind{
	sqlparser.IntVal: integer, sqlparser.FloatVal: fraction, sqlparser.StrVal: text, sqlparser.HexVal: hexadecimal,
}

// unescape keeps the backslash of \_ and \%, as MySQL does.
func unescape(escaped string, quote byte) string {
	var plain strings.Builder
	plain.Grow(len(escaped))
	start := 0
	for i := 0; i < len(escaped); i++ {
		if c := escaped[i]; c != '\\' && c != quote || escaped[i+1] == '_' || escaped[i+1] == '%' {
			continue
		}
		plain.WriteString(escaped[start:i])
		i++
		start = i
		if decoded := sqltypes.SQLDecodeMap[escaped[i]]; decoded != sqltypes.DontEscape {
			plain.WriteByte(decoded)
			start++
		}
	}
	plain.WriteString(escaped[start:])
	return plain.String()
}

// expression gives what the planner would make of the value that begins with a token.
func (r *reader) expression(t token) (sql.Expression, error) {
	switch t.kind {
	case null:
		return expression.NewLiteral(nil, types.Null), nil
	case truth, falsehood:
		return expression.NewLiteral(t.kind == truth, types.Boolean), nil
	case integer:
		return r.planned(sqlparser.NewIntVal([]byte(t.text))), nil
	case fraction:
		if unsigned, negative := strings.CutPrefix(t.text, "-"); negative {
			return expression.NewUnaryMinus(r.planned(sqlparser.NewFloatVal([]byte(unsigned)))), nil
		}
		return r.planned(sqlparser.NewFloatVal([]byte(t.text))), nil
	case text:
		return expression.NewLiteral(t.text, r.textType), nil
	case binaryText:
		return expression.NewLiteral(t.text, types.LongBlob), nil
	case hexadecimal:
		data, err := hex.DecodeString(t.text)
		return expression.NewLiteral(data, types.LongBlob), err
	default:
		return r.call(t)
	}
}

// planned panics at a number that the planner refuses.
func (r *reader) planned(number *sqlparser.SQLVal) sql.Expression {
	if r.builder == nil {
		r.builder = planbuilder.New(r.ctx, r.catalog, nil)
	}
	return r.builder.ConvertVal(number)
}

func (r *reader) call(function token) (sql.Expression, error) {
	arguments := make([]sql.Expression, function.number)
	for i := range arguments {
		t, err := r.next()
		if err == nil {
			arguments[i], err = r.expression(t)
		}
		if err != nil {
			return nil, err
		}
	}
	return fit.Reader(function.text).NewInstance(r.ctx, arguments)
}
