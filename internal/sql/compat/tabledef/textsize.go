package tabledef

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// TEXT(n) is the smallest kind of TEXT that holds n characters. The engine takes n for bytes when it names the kind.
func TextSize() hook.Correction {
	return hook.Correction{Name: "textsize", Node: sizeTexts}
}

var textKinds = map[string]func(sql.CollationID) sql.StringType{
	"TINY": types.CreateTinyText, "": types.CreateText, "MEDIUM": types.CreateMediumText, "LONG": types.CreateLongText,
}

func sizeTexts(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	eachDeclaredColumn(ctx, node, func(column *sql.Column, declared *sqlparser.ColumnType) {
		text, isText := column.Type.(sql.StringType)
		if !isText || declared.Length == nil || !strings.EqualFold(declared.Type, "text") {
			return
		}
		if characters, err := strconv.ParseUint(string(declared.Length.Val), 10, 32); err == nil {
			column.Type = textKinds[syntax.SizePrefix(characters*uint64(text.CharacterSet().MaxLength()))](
				text.Collation(),
			)
		}
	})
	return node, transform.SameTree, nil
}
