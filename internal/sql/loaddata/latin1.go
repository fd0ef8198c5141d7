package loaddata

import (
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

// heedBytes remembers the variables of an assignment that could tell that they have been recoded. In a file that is said to be
// ascii or utf8mb3 it makes them utf8mb4 there, which keeps the bytes of any other character.
func (r *Rows) heedBytes(ctx *sql.Context, column *sql.Column, value sql.Expression) (sql.Expression, error) {
	if !functions.IsBytes(column.Type) && !transform.InspectExpr(ctx, value, functions.GoesByBytes) {
		return value, nil
	}
	value, _, err := transform.Expr(ctx, value, func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		variable, ok := e.(*expression.UserVar)
		if !ok {
			return e, transform.SameTree, nil
		}
		r.readAsBytes[strings.ToLower(variable.Name)] = true
		if typ, isText := variable.Type(ctx).(sql.StringType); isText &&
			(typ.CharacterSet() == sql.CharacterSet_ascii || typ.CharacterSet() == sql.CharacterSet_utf8mb3) {
			_, order, _ := strings.Cut(typ.Collation().Name(), "_")
			wider, err := sql.ParseCollation("", "utf8mb4_"+order, false)
			if err != nil {
				wider = sql.Collation_utf8mb4_general_ci
			}
			return expression.NewUserVarWithType(variable.Name, types.CreateLongText(wider)), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	return value, err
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
