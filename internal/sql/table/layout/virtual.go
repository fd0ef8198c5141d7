package layout

import (
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// VirtualInputs lists the virtual columns that an index has, or that those are computed from, in the table's order.
func (l *Layout) VirtualInputs(index *Index) (positions []int) {
	wanted := slices.Clone(index.Declared)
	for i, column := range slices.Backward(l.Columns) { // a generated column reads no generated one after it
		if !column.Virtual || !slices.Contains(wanted, i) {
			continue
		}
		positions = slices.Insert(positions, 0, i)
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if name, ok := node.(*sqlparser.ColName); ok {
				wanted = append(wanted, l.ColumnByName(name.Name.String()))
			}
			return true, nil
		}, l.expressionOf(i)) // it fails only if the visit does
	}
	return positions
}

// expressionOf is nil if a column's expression does not parse.
func (l *Layout) expressionOf(position int) sqlparser.Expr {
	statement, _ := limits.Parse("SELECT 1 WHERE " + l.Columns[position].Default)
	if query, ok := statement.(*sqlparser.Select); ok {
		return query.Where.Expr
	}
	return nil
}

// valueKind is a kind of value that Dolt computes with as we do.
type valueKind uint8

const (
	doubtful valueKind = iota
	integer
	text
	date
	document
)

func kindOfType(typ sql.Type) valueKind {
	switch {
	case types.IsInteger(typ):
		return integer
	case types.IsTextOnly(typ) && typ.(sql.StringType).CharacterSet() == sql.CharacterSet_utf8mb4:
		return text
	case types.IsDateType(typ), types.IsDatetimeType(typ):
		return date
	case types.IsJSON(typ):
		return document
	}
	return doubtful
}

// mayDifferInDolt is false only for a virtual column whose value is the same in Dolt, for any row that Dolt can write.
func (l *Layout) mayDifferInDolt(position int) bool {
	kind := l.kindOf(l.expressionOf(position))
	return kind == doubtful || kind != kindOfType(l.Columns[position].Codec.Type)
}

// mayBeMistyped is for the hidden column behind an expression of an index, which the engine searches in place of that
// expression. As in MySQL and Dolt, it keeps its type when the columns that it reads get another, and CONVERT TO gives it
// a collation that the expression need not get.
func (l *Layout) mayBeMistyped(position int) bool {
	if !l.Columns[position].SystemHidden {
		return false
	}
	e := l.expressionOf(position)
	for inner, ok := e.(*sqlparser.ParenExpr); ok; inner, ok = e.(*sqlparser.ParenExpr) {
		e = inner.Expr
	}
	own, isText := l.Columns[position].Codec.Type.(sql.StringType)
	if _, isCast := e.(*sqlparser.ConvertExpr); isCast && !isText {
		return false
	}
	isOther := func(collation sql.CollationID) bool { return collation != own.Collation() }
	return l.mayDifferInDolt(position) || isText && slices.ContainsFunc(l.collationsRead(e), isOther)
}

// collationsRead has those of the columns in an expression. What is taken from a document has the default one.
func (l *Layout) collationsRead(e sqlparser.Expr) (collations []sql.CollationID) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if name, ok := node.(*sqlparser.ColName); ok && l.ColumnByName(name.Name.String()) >= 0 {
			collation := sql.Collation_Default
			if read, isText := l.Columns[l.ColumnByName(name.Name.String())].Codec.Type.(sql.StringType); isText {
				collation = read.Collation()
			}
			collations = append(collations, collation)
		}
		return true, nil
	}, e) // it fails only if the visit does
	return collations
}

func (l *Layout) dropsSpaces(position int) bool {
	return l.Columns[position].Codec.Type.Type() == sqltypes.Char
}

func (l *Layout) unquotesJSON(position int) (found bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		call, ok := node.(*sqlparser.FuncExpr)
		found = found || ok && call.Name.EqualString("json_unquote")
		return true, nil
	}, l.expressionOf(position)) // it fails only if the visit does
	return found
}

// agreedFunctions has the kinds of the arguments and of the result, for the functions that Dolt computes as we do.
var agreedFunctions = map[string]struct{ from, to valueKind }{
	"lower": {text, text}, "upper": {text, text}, "concat": {text, text}, "md5": {text, text},
	"year": {date, integer}, "month": {date, integer}, "day": {date, integer}, "date": {date, date},
	"json_unquote": {document, text},
}

// memberPath is a JSON path that only names members of objects.
var memberPath = regexp.MustCompile(`^'\$(\.[A-Za-z_]\w*)+'$`)

func (l *Layout) kindOf(e sqlparser.Expr) valueKind {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		return l.kindOf(e.Expr)
	case *sqlparser.ColName:
		if position := l.ColumnByName(e.Name.String()); position >= 0 {
			return kindOfType(l.Columns[position].Codec.Type)
		}
	case *sqlparser.SQLVal:
		return map[sqlparser.ValType]valueKind{sqlparser.IntVal: integer, sqlparser.StrVal: text}[e.Type]
	case *sqlparser.BinaryExpr:
		isExact := slices.Contains([]string{sqlparser.PlusStr, sqlparser.MinusStr, sqlparser.MultStr}, e.Operator)
		if isExact && l.kindOf(e.Left) == integer && l.kindOf(e.Right) == integer {
			return integer
		}
	case *sqlparser.FuncExpr:
		return l.kindOfCall(e)
	}
	return doubtful
}

func (l *Layout) kindOfCall(call *sqlparser.FuncExpr) valueKind {
	signature, arguments := agreedFunctions[call.Name.Lowered()], call.Exprs
	if call.Name.EqualString("json_extract") && len(arguments) == 2 &&
		memberPath.MatchString(sqlparser.String(arguments[1])) {
		signature.from, signature.to, arguments = document, document, arguments[:1]
	}
	for _, argument := range arguments {
		if plain, ok := argument.(*sqlparser.AliasedExpr); !ok || l.kindOf(plain.Expr) != signature.from {
			return doubtful
		}
	}
	return signature.to
}
