package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

var errRecodedBytes = hook.Unsupported(
	"on a latin1 connection, a statement with characters beyond ASCII cannot also " +
		"deal in bytes, as binary columns, HEX and LENGTH do; connect with utf8mb4, or write the bytes as X'...'")

var errRecodedIntroduced = hook.Unsupported("on a latin1 connection, a text with characters beyond ASCII cannot " +
	"follow N or an introducer such as _utf8mb4; connect with utf8mb4, or write the bytes as X'...'")

// CheckRecoded refuses a statement that could tell that FromClient has changed its bytes. MySQL keeps a literal in the
// client's character set, and so would store or measure other bytes.
func (s *Session) CheckRecoded(ctx context.Context, statement Statement, params Params) error {
	switch statement.AST.(type) {
	case *sqlparser.Select, *sqlparser.SetOp, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Set:
	default:
		if hasNode(statement.AST, spellsRecodedBytes) {
			return errRecodedBytes
		}
		if ddl, ok := statement.AST.(*sqlparser.DDL); ok && ddl.OptSelect != nil && hasNode(ddl.OptSelect.Select, isRecodedLiteral) {
			statement.AST = syntax.CopySyntax(ddl.OptSelect.Select)
		} else if !hasNode(statement.AST, setsRecodedDefault) {
			return nil
		}
	}
	if len(params) == 0 && isASCII(statement.Text) {
		return nil
	}
	statement, err := s.withWholeAST(statement)
	if err != nil {
		return err
	}
	return s.inTransaction(ctx, statement, toPreview, func(ctx *sql.Context) error {
		node, err := executor{s}.planOnly(ctx, statement, nil)
		if err == nil && dealsInBytes(ctx, node) && !s.recodesOnlyTexts(ctx, statement, params) {
			return errRecodedBytes
		}
		return err
	})
}

// CheckIntroduced refuses a recoded statement in which a literal beyond ASCII names the character set of its bytes.
// It comes before Parse, which drops the N of N'text'.
func (s *Session) CheckIntroduced(text string) (err error) {
	mode := s.settings.mode
	if mode.noBackslashEscapes {
		text, _ = escapeBackslashes(text, mode.parser.AnsiQuotes, true)
	}
	var last lex.Token
	introduced := false
	lex.EachToken(text, mode.parser, func(token lex.Token) {
		isIntroducer := last.Kind != sqlparser.ID && last.Kind != sqlparser.STRING && strings.HasPrefix(last.Value, "_")
		introduced = token.Kind == sqlparser.STRING &&
			(introduced || isIntroducer || last.Is("n") && strings.HasPrefix(token.Source, "'"))
		if last = token; introduced && !isASCII(token.Value) {
			err = errRecodedIntroduced
		}
	})
	return err
}

func hasNode(root sqlparser.SQLNode, matches func(sqlparser.SQLNode) bool) (found bool) {
	if root != nil {
		syntax.WalkWhole(root, func(node sqlparser.SQLNode) bool {
			found = found || matches(node)
			return !found
		})
	}
	return found
}

func isRecodedLiteral(node sqlparser.SQLNode) bool {
	literal, ok := node.(*sqlparser.SQLVal)
	return ok && !isASCII(literal.Val)
}

// spellsRecodedBytes goes by syntax alone, since a definition may well have binary columns beside recoded texts.
func spellsRecodedBytes(node sqlparser.SQLNode) bool {
	switch n := node.(type) {
	case *sqlparser.ColumnDefinition:
		if !hasNode(n.Type.Default, isRecodedLiteral) && !hasNode(n.Type.GeneratedExpr, isRecodedLiteral) &&
			isASCII(strings.Join(n.Type.EnumValues, "")) {
			return false
		}
		typ, err := types.ColumnTypeToType(&n.Type)
		return err == nil && functions.IsBytes(typ)
	case *sqlparser.FuncExpr:
		return functions.IsByteFunction(n.Name.String()) && hasNode(n, isRecodedLiteral)
	}
	return false
}

func setsRecodedDefault(node sqlparser.SQLNode) bool {
	ddl, ok := node.(*sqlparser.DDL)
	return ok && ddl.DefaultSpec != nil && hasNode(ddl.DefaultSpec.Value, isRecodedLiteral)
}

func dealsInBytes(ctx *sql.Context, root sql.Node) (found bool) {
	transform.InspectWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) bool {
		if insert, ok := node.(*plan.InsertInto); ok {
			found = found || hasBytes(insert.Destination.Schema(ctx), insert.ColumnNames...) || dealsInBytes(ctx, insert.Source)
		}
		if alter, ok := node.(*plan.AlterDefaultSet); ok {
			found = found || hasBytes(alter.Table.Schema(ctx), alter.ColumnName)
			return false
		}
		if holder, ok := node.(sql.Expressioner); ok {
			for _, e := range holder.Expressions() {
				found = found || transform.InspectExpr(ctx, e, isOfBytes)
			}
		}
		return !found
	})
	return found
}

// hasBytes looks at the named columns, or else at all.
func hasBytes(schema sql.Schema, names ...string) bool {
	return slices.ContainsFunc(schema, func(column *sql.Column) bool {
		isNamed := func(name string) bool { return strings.EqualFold(name, column.Name) }
		return functions.IsBytes(column.Type) && (len(names) == 0 || slices.ContainsFunc(names, isNamed))
	})
}

func isOfBytes(ctx *sql.Context, e sql.Expression) bool {
	if subquery, ok := e.(*plan.Subquery); ok {
		return dealsInBytes(ctx, subquery.Query)
	}
	return functions.GoesByBytes(ctx, e)
}
