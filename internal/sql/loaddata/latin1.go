package loaddata

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// noteBytes remembers the variables of an assignment that could tell that they have been recoded.
func (r *Rows) noteBytes(ctx *sql.Context, column *sql.Column, value sql.Expression) {
	if !functions.IsBytes(column.Type) && !transform.InspectExpr(ctx, value, functions.GoesByBytes) {
		return
	}
	transform.InspectExpr(ctx, value, func(_ *sql.Context, e sql.Expression) bool {
		if variable, ok := e.(*expression.UserVar); ok {
			r.readAsBytes[strings.ToLower(variable.Name)] = true
		}
		return false
	})
}

// recode gives a field of a latin1 file as UTF-8. MySQL would keep a variable in latin1.
func (r *Rows) recode(t target, field string) (string, error) {
	text := coerce.FromLatin1(field)
	if text != field && r.readAsBytes[strings.ToLower(t.variable)] {
		return "", hook.Unsupported("SET cannot use the bytes of @%s, which has latin1 characters beyond ASCII; "+
			"load the field into a binary column, or use CHARACTER SET binary", t.variable)
	}
	return text, nil
}

// isReadInCharsetOf reports whether the bytes of a binary file mean other characters in a column than in UTF-8.
func (r *Rows) isReadInCharsetOf(column *sql.Column) bool {
	if !strings.EqualFold(r.node.Charset, "binary") || !scalar.HasCollation(column.Type) {
		return false
	}
	charset := scalar.TextCollation(column.Type).CharacterSet()
	return charset != sql.CharacterSet_utf8mb4 && charset != sql.CharacterSet_utf8mb3
}

// These functions give a text that is made of all their arguments, or of the first.
var (
	madeOfAll   = strings.Fields("coalesce ifnull concat concat_ws")
	madeOfFirst = strings.Fields("nullif ltrim rtrim left right substring substr mid substring_index replace lpad rpad repeat")
)

// passesVariableOn reports whether a text is made of the bytes of a field. One that a field only decides on is not.
func passesVariableOn(ctx *sql.Context, value sql.Expression) bool {
	sources := value.Children()
	switch e := value.(type) {
	case *expression.UserVar:
		return true
	case *expression.Case:
		sources = functions.ResultsOfCase(e)
	case sql.FunctionExpression:
		switch name := e.FunctionName(); {
		case name == "if":
			sources = sources[1:]
		case slices.Contains(madeOfFirst, name) || strings.HasPrefix(name, functions.TrimFunction):
			sources = sources[:1]
		case !slices.Contains(madeOfAll, name):
			return false
		}
	default:
		if len(sources) != 1 || !types.IsText(value.Type(ctx)) { // unlike what a correction has put around a text
			return false
		}
	}
	return slices.ContainsFunc(sources, func(source sql.Expression) bool { return passesVariableOn(ctx, source) })
}
