package loaddata

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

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
