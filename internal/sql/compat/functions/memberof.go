package functions

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The parser lacks MEMBER OF. It binds as LIKE does, so it passes the parser as a LIKE with a call for its pattern.
func MemberOf() hook.Correction {
	return hook.Correction{
		Name: "memberof", Tokens: restateMemberOf, Syntax: callMemberOf,
		Functions: formulaFunctions(Formula{
			Names: MemberFunction, Fewest: 2, Most: 2, Result: AlwaysOf(types.Boolean), Evaluate: isMemberOf,
		}),
	}
}

const MemberFunction = "relaychain_member_of"

func restateMemberOf(tokens []lex.Token) (restated []lex.Token, _ error) {
	for i := 0; i < len(tokens); i++ {
		if i > 0 && lex.Pattern("member of (").Begins(tokens[i:]) {
			restated = append(restated, tokens[i].Respelt("LIKE "+MemberFunction)...)
			i++
		} else {
			restated = append(restated, tokens[i])
		}
	}
	return lex.Joined(restated), nil
}

func callMemberOf(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.ComparisonExpr:
		call, ok := n.Right.(*sqlparser.FuncExpr)
		if ok && n.Operator == sqlparser.LikeStr && call.Name.EqualString(MemberFunction) && len(call.Exprs) == 1 {
			call.Exprs = slices.Insert(call.Exprs, 0, sqlparser.SelectExpr(&sqlparser.AliasedExpr{Expr: n.Left}))
			return call, nil
		}
	case *sqlparser.ColumnDefinition, *sqlparser.CheckConstraintDefinition, *sqlparser.DefaultSpec,
		*sqlparser.IndexSpec, *sqlparser.IndexDefinition:
		stored := false // where Dolt could not read it
		syntax.WalkSyntax(node, func(part sqlparser.SQLNode) bool {
			call, isCall := part.(*sqlparser.FuncExpr)
			stored = stored || isCall && call.Name.EqualString(MemberFunction)
			return true
		})
		if stored {
			return nil, hook.Unsupported("MEMBER OF cannot be in a table's definition; use JSON_CONTAINS")
		}
	case *sqlparser.AliasedExpr:
		n.InputExpression = strings.ReplaceAll(n.InputExpression, " LIKE "+MemberFunction+" ", "MEMBER OF")
	}
	return node, nil
}

// restatedMemberOf matches what restateMemberOf writes, and whatever may hold the same words with no such meaning.
var restatedMemberOf = regexp.MustCompile(` ?LIKE ` + MemberFunction + ` *|` + syntax.QuotedOrComment.String())

// WithMemberOf gives a view's text the spelling that MySQL reads. The stored text must stay one that Dolt can parse.
func WithMemberOf(text string) string {
	if !strings.Contains(text, MemberFunction) {
		return text
	}
	return restatedMemberOf.ReplaceAllStringFunc(text, func(match string) string {
		if strings.HasPrefix(strings.TrimSpace(match), "LIKE") {
			return "MEMBER OF "
		}
		return match
	})
}

func isMemberOf(c *Evaluation) (any, error) {
	sought, err := jsonScalar(c.Ctx, c.Args[0])
	if err != nil {
		return nil, err
	}
	document, err := c.Document(1)
	return slices.ContainsFunc(jsondoc.AsArray(document), func(member jsondoc.Value) bool {
		return jsondoc.Compare(sought, member) == 0
	}), err
}
