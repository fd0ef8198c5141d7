package literals

import (
	"encoding/hex"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Bindings gives the parameters of a prepared statement as the planner takes them, under the names v1, v2 and so on.
func Bindings(params []sqltypes.Value) (_ map[string]sqlparser.Expr, err error) {
	if len(params) == 0 {
		return nil, nil
	}
	bindings := make(map[string]sqlparser.Expr, len(params))
	for i, param := range params {
		if bindings["v"+strconv.Itoa(i+1)], err = literalOf(param); err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

func literalOf(param sqltypes.Value) (sqlparser.Expr, error) {
	// Bytes that are not text stay bytes, whatever type the driver gave them.
	if param.IsQuoted() && !utf8.Valid(param.Raw()) {
		return sqlparser.NewHexVal(hex.AppendEncode(nil, param.Raw())), nil
	}
	return sqlparser.ExprFromValue(param)
}

var boundKinds = [...]kind{
	sqlparser.IntVal: integer, sqlparser.FloatVal: fraction, sqlparser.StrVal: text, sqlparser.HexVal: hexadecimal,
}

func (l *lexer) placeholder() token {
	l.at++
	if l.placeholders++; l.unbound {
		return token{kind: integer}
	} else if l.placeholders > len(l.params) {
		return token{}
	}
	literal, _ := literalOf(l.params[l.placeholders-1]) // the planner's way meets the error again
	switch literal := literal.(type) {
	case *sqlparser.NullVal:
		return token{kind: null}
	case *sqlparser.SQLVal:
		t := token{kind: boundKinds[literal.Type], text: string(literal.Val)}
		if t.kind == integer || t.kind == fraction {
			if alone := (lexer{text: t.text}); alone.number().kind == unknown || alone.at < len(t.text) {
				return token{}
			}
		}
		return t
	}
	return token{}
}
