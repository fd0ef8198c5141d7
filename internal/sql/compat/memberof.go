package compat

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// The parser lacks MEMBER OF. It binds as LIKE does, so it passes the parser as a LIKE with a call for its pattern.
func init() {
	register(Correction{
		Name: "memberof", Order: -300, Tokens: restateMemberOf, Syntax: callMemberOf,
		Functions: formulaFunctions(formula{
			names: memberFunction, fewest: 2, most: 2, result: alwaysOf(types.Boolean), evaluate: isMemberOf,
		}),
	})
}

const memberFunction = "relaychain_member_of"

func restateMemberOf(tokens []Token) (restated []Token, _ error) {
	for i := 0; i < len(tokens); i++ {
		if i > 0 && pattern("member of (").begins(tokens[i:]) {
			restated = append(restated, tokens[i].respelt("LIKE "+memberFunction)...)
			i++
		} else {
			restated = append(restated, tokens[i])
		}
	}
	return joined(restated), nil
}

func callMemberOf(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.ComparisonExpr:
		call, ok := n.Right.(*sqlparser.FuncExpr)
		if ok && n.Operator == sqlparser.LikeStr && call.Name.EqualString(memberFunction) && len(call.Exprs) == 1 {
			call.Exprs = slices.Insert(call.Exprs, 0, sqlparser.SelectExpr(&sqlparser.AliasedExpr{Expr: n.Left}))
			return call, nil
		}
	case *sqlparser.ColumnDefinition, *sqlparser.CheckConstraintDefinition, *sqlparser.DefaultSpec,
		*sqlparser.IndexSpec, *sqlparser.IndexDefinition:
		stored := false // where Dolt could not read it
		walkSyntax(node, func(part sqlparser.SQLNode) bool {
			call, isCall := part.(*sqlparser.FuncExpr)
			stored = stored || isCall && call.Name.EqualString(memberFunction)
			return true
		})
		if stored {
			return nil, Unsupported("MEMBER OF cannot be in a table's definition; use JSON_CONTAINS")
		}
	case *sqlparser.AliasedExpr:
		n.InputExpression = strings.ReplaceAll(n.InputExpression, " LIKE "+memberFunction+" ", "MEMBER OF")
	}
	return node, nil
}

// restatedMemberOf matches what restateMemberOf writes, and whatever may hold the same words with no such meaning.
var restatedMemberOf = regexp.MustCompile(` ?LIKE ` + memberFunction + ` *|` + quotedOrComment.String())

// WithMemberOf gives a view's text the spelling that MySQL reads. The stored text must stay one that Dolt can parse.
func WithMemberOf(text string) string {
	if !strings.Contains(text, memberFunction) {
		return text
	}
	return restatedMemberOf.ReplaceAllStringFunc(text, func(match string) string {
		if strings.HasPrefix(strings.TrimSpace(match), "LIKE") {
			return "MEMBER OF "
		}
		return match
	})
}

func isMemberOf(c *evaluation) (any, error) {
	sought, err := c.args[0].jsonScalar(c.ctx)
	if err != nil {
		return nil, err
	}
	document, err := c.document(1)
	return slices.ContainsFunc(jsondoc.AsArray(document), func(member jsondoc.Value) bool {
		return jsondoc.Compare(sought, member) == 0
	}), err
}
