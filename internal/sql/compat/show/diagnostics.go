package show

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine has SHOW WARNINGS, but neither SHOW ERRORS nor the COUNT(*) of either.
func Diagnostics() hook.Correction {
	return hook.Correction{Name: "diagnostics", Statement: restateConditions}
}

const countMark = "/* SHOW COUNT(*) */"

func restateConditions(statement sqlparser.Statement) (sqlparser.Statement, error) {
	show, ok := statement.(*sqlparser.Show)
	if !ok {
		return statement, nil
	}
	switch kind := strings.ToLower(show.Type); {
	case show.CountStar:
		variable := sqlparser.NewColIdent("@@session." + strings.TrimSuffix(kind, "s") + "_count")
		return &sqlparser.Select{
			Comments:    sqlparser.Comments{[]byte(countMark)},
			SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: &sqlparser.ColName{Name: variable}, As: variable}},
		}, nil
	case kind == "errors":
		show.Type, show.Full = "warnings", true // which no SHOW WARNINGS can be by itself
	}
	return show, nil
}

// ListsOnlyErrors recognises what SHOW ERRORS becomes.
func ListsOnlyErrors(statement sqlparser.Statement) bool {
	show, ok := statement.(*sqlparser.Show)
	return ok && show.Full && show.Type == "warnings"
}

// CountsConditions recognises what SHOW COUNT(*) becomes.
func CountsConditions(statement sqlparser.Statement) bool {
	query, ok := statement.(*sqlparser.Select)
	return ok && len(query.Comments) == 1 && string(query.Comments[0]) == countMark
}
