package show

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A dump is what SHOW CREATE TABLE prints. The engine prints the default of an ENUM or a SET as a number, the year 0
// as a text that means 2000, empty bytes as no literal at all, and an index's comment without escapes. It puts the NOT
// NULL of a generated column where MySQL refuses it. And it reads '0000', as MySQL prints that year, as 2000. It leaves
// line ends raw in literals, and backquotes single in the names that a check reads. It prints the default of a JSON or
// a VECTOR as Go does, and refuses that of the greatest FLOAT.
func Create() hook.Correction {
	return hook.Correction{
		Name: "showcreate", Syntax: readZeroYear, Plan: hook.OverPlan(quoteNamesInChecks), Node: showGreatestFloat,
	}
}

// showGreatestFloat is for a default that is stored as it prints, which is a little too great for the engine.
func showGreatestFloat(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	show, ok := node.(*plan.ShowCreateTable)
	if !ok {
		return node, transform.SameTree, nil
	}
	for i, column := range show.TargetSchema() {
		if value := column.Default; value != nil && value.IsLiteral() && value.OutType == types.Float32 {
			if _, err := value.Eval(ctx, nil); sql.ErrValueOutOfRange.Is(err) {
				schema := show.TargetSchema().Copy()
				greatest := math.MaxFloat32
				if strings.Contains(value.String(), "-") {
					greatest = -greatest
				}
				schema[i].Default = &sql.ColumnDefaultValue{
					Expr: expression.NewLiteral(greatest, types.Float64), OutType: types.Float64, Literal: true,
				}
				widened, err := show.WithTargetSchema(schema)
				return widened, transform.NewTree, err
			}
		}
	}
	return node, transform.SameTree, nil
}

func quoteNamesInChecks(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	show, ok := root.(*plan.ShowCreateTable)
	if !ok {
		return root, transform.SameTree, nil
	}
	requote := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
		if column, ok := e.(*expression.UnresolvedColumn); ok && strings.Count(column.Name(), "`") > 2 {
			return sql.UnresolvedColumnDefault{ExprString: naming.QuoteName(column.Name()[1 : len(column.Name())-1])}, nil
		}
		return nil, nil
	})
	checks, same := slices.Clone(show.Checks()), transform.SameTree
	for i, check := range checks {
		condition, changed, err := requote.In(ctx, check.Expr)
		if err != nil {
			return nil, same, err
		} else if changed {
			checks[i], same = new(*check), transform.NewTree
			checks[i].Expr = condition
		}
	}
	return show.WithChecks(checks), same, nil
}

// controlEscapes keeps the pairs that a backslash begins, so that it is not taken for the start of another.
var controlEscapes = strings.NewReplacer(`\\`, `\\`,
	"\\\r", `\r`, "\\\n", `\n`, "\\\x00", `\0`, "\r", `\r`, "\n", `\n`, "\x00", `\0`)

// escapeLiterals is for every definition that is shown, and none that is stored. The client that loads a dump drops a CR
// which ends a line, and stops at a zero byte.
func escapeLiterals(definition string) string {
	return syntax.QuotedOrComment.ReplaceAllStringFunc(definition, func(match string) string {
		if match[0] == '\'' || match[0] == '"' {
			return controlEscapes.Replace(match)
		}
		return match
	})
}

type TableFormatter struct{ sql.SchemaFormatter }

func (f TableFormatter) GenerateCreateTableStatement(
	name string, parts []string, temporary, counter, charset, collation, comment string,
) string {
	return escapeLiterals(
		f.SchemaFormatter.GenerateCreateTableStatement(name, parts, temporary, counter, charset, collation, comment))
}

func (f TableFormatter) GenerateCreateTableColumnDefinition(
	column *sql.Column, value, onUpdate string, collation sql.CollationID,
) string {
	start := f.QuoteIdentifier(column.Name) + " " + column.Type.String()
	return strings.Replace(f.columnDefinition(column, coerce.DeclaredDefault(value, column.Type), onUpdate, collation), start,
		start+string(coerce.BoundsOf(column)), 1)
}

func (f TableFormatter) columnDefinition(column *sql.Column, value, onUpdate string, collation sql.CollationID) string {
	switch {
	case column.Generated != nil && !column.Nullable:
		bare := *column
		bare.Nullable, bare.Comment = true, ""
		text := f.SchemaFormatter.GenerateCreateTableColumnDefinition(&bare, value, onUpdate, collation) + " NOT NULL"
		if column.Comment != "" {
			text += " COMMENT " + quoted(column.Comment)
		}
		return text
	case value == "0x":
		value = "''"
	case strings.HasPrefix(value, "'") && (types.IsJSON(column.Type) || column.Type.Type() == sqltypes.Vector):
		value = column.Default.String()
	case value == "'0'" && types.IsYear(column.Type):
		value = "0"
	case strings.HasPrefix(value, "'") && coerce.IsMember(column.Type):
		// The engine has evaluated it once already, and a member always has a text.
		ctx := sql.NewEmptyContext()
		member, _ := column.Default.Eval(ctx, nil)
		text, _ := coerce.Text(ctx, member, column.Type)
		value = quoted(text)
	}
	return f.SchemaFormatter.GenerateCreateTableColumnDefinition(column, value, onUpdate, collation)
}

func (f TableFormatter) GenerateCreateTableIndexDefinition(
	unique, spatial, fullText, vector bool, name string, columns []string, comment string,
) (string, bool) {
	return f.SchemaFormatter.GenerateCreateTableIndexDefinition(unique, spatial, fullText, vector, name, columns,
		sql.EscapeSpecialCharactersInComment(comment))
}

func quoted(text string) string { return "'" + sql.EscapeSpecialCharactersInComment(text) + "'" }

func readZeroYear(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && strings.EqualFold(column.Type.Type, "year") {
		if value, ok := column.Type.Default.(*sqlparser.SQLVal); ok && string(value.Val) == "0000" {
			column.Type.Default = syntax.Integer(0)
		}
	}
	return node, nil
}
