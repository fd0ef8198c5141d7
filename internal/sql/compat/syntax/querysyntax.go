package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks DELETE FROM with an alias, and a query in parentheses after CREATE TABLE or before ORDER BY or LIMIT.
// The engine lacks a list of tables in parentheses, misses the target of a DELETE that has a capital, and keeps the
// parentheses in the name of a result such as (id). The name of a result begins with the comma before it, if that follows
// a space.
func QuerySyntax() hook.Correction {
	return hook.Correction{
		Name:   "querysyntax",
		Syntax: mendQuerySyntax,
		Tokens: func(tokens []lex.Token) ([]lex.Token, error) {
			return restateAliasedDelete(unwrapLastQuery(deriveFirstQuery(dropDoubledParentheses(tokens))))
		},
	}
}

func mendQuerySyntax(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.ParenTableExpr:
		for len(n.Exprs) > 1 {
			n.Exprs = slices.Replace(n.Exprs, 0, 2, sqlparser.TableExpr(
				&sqlparser.JoinTableExpr{LeftExpr: n.Exprs[0], Join: sqlparser.JoinStr, RightExpr: n.Exprs[1]}))
		}
	case *sqlparser.Delete:
		for i, target := range n.Targets {
			n.Targets[i].Name = sqlparser.NewTableIdent(strings.ToLower(target.Name.String()))
		}
	case *sqlparser.AliasedExpr:
		n.InputExpression = WithoutLeadingComma(n)
		if column, ok := WithoutParentheses(n.Expr).(*sqlparser.ColName); ok && n.Expr != sqlparser.Expr(column) &&
			n.As.IsEmpty() && n.InputExpression != "" && !IsVariable(column) {
			n.As = column.Name
		}
	}
	return node, nil
}

func WithoutLeadingComma(result *sqlparser.AliasedExpr) string {
	name, hasComma := strings.CutPrefix(result.InputExpression, ",")
	literal, isLiteral := result.Expr.(*sqlparser.SQLVal)
	if !hasComma || isLiteral && string(literal.Val) == result.InputExpression {
		return result.InputExpression
	}
	if name = strings.TrimSpace(name); isLiteral && len(name) > 1 && (name[0] == '\'' || name[0] == '"') {
		return name[1 : len(name)-1]
	}
	return name
}

// dropDoubledParentheses leaves one pair around a query after AS, FROM or JOIN.
func dropDoubledParentheses(tokens []lex.Token) []lex.Token {
	closing, dropped := lex.ClosingParentheses(tokens), make(map[int]bool)
	for i := 1; i+2 < len(tokens); i++ {
		if end, opens := closing[i]; opens && closing[i+1] == end-1 && tokens[i+2].Kind == sqlparser.SELECT &&
			slices.Contains([]int{sqlparser.AS, sqlparser.FROM, sqlparser.JOIN}, tokens[i-1].Kind) {
			dropped[i+1], dropped[end-1] = true, true
		}
	}
	var kept []lex.Token
	for i, token := range tokens {
		if !dropped[i] {
			kept = append(kept, token)
		}
	}
	return kept
}

// deriveFirstQuery makes a derived table of the query in `(SELECT ...) ORDER BY ...`.
func deriveFirstQuery(tokens []lex.Token) []lex.Token {
	end, opens := lex.ClosingParentheses(tokens)[0]
	if !opens || end+1 == len(tokens) ||
		tokens[end+1].Kind != sqlparser.ORDER && tokens[end+1].Kind != sqlparser.LIMIT {
		return tokens
	}
	return slices.Concat(lex.Tokens("SELECT * FROM"), tokens[:end+1], lex.Tokens("AS parenthesized"), tokens[end+1:])
}

// unwrapLastQuery drops the parentheses of `CREATE TABLE t AS (SELECT ...)` and of `WITH ... (SELECT ...)`.
func unwrapLastQuery(tokens []lex.Token) []lex.Token {
	if len(tokens) < 3 || tokens[0].Kind != sqlparser.WITH &&
		(tokens[0].Kind != sqlparser.CREATE || tokens[1].Kind != sqlparser.TABLE) {
		return tokens
	}
	closing := lex.ClosingParentheses(tokens)
	for i := 0; i < len(tokens) && tokens[i].Kind != sqlparser.SELECT; i = max(i, closing[i]) + 1 {
		if closing[i] == len(tokens)-1 &&
			(tokens[i+1].Kind == sqlparser.SELECT || tokens[i+1].Kind == sqlparser.WITH) &&
			(tokens[0].Kind == sqlparser.CREATE || tokens[i-1].Kind == ')') {
			return slices.Concat(tokens[:i], lex.Tokens(""), tokens[i+1:len(tokens)-1])
		}
	}
	return tokens
}

// restateAliasedDelete names the target of `DELETE FROM t alias`. That form takes no ORDER BY or LIMIT, so beside those
// the table's name takes the place of the alias.
func restateAliasedDelete(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) > 0 && tokens[0].Kind == sqlparser.WITH {
		if i := slices.IndexFunc(tokens, func(token lex.Token) bool { return token.Kind == sqlparser.DELETE }); i > 0 {
			restated, err := restateAliasedDelete(tokens[i:])
			return slices.Concat(tokens[:i], restated), err
		}
	}
	if len(tokens) < 4 || tokens[0].Kind != sqlparser.DELETE || tokens[1].Kind != sqlparser.FROM {
		return tokens, nil
	}
	end := slices.IndexFunc(tokens, func(token lex.Token) bool {
		return slices.Contains([]int{sqlparser.WHERE, sqlparser.ORDER, sqlparser.LIMIT}, token.Kind)
	})
	if end < 0 {
		end = len(tokens)
	}
	table, alias := tokens[2:max(2, end-1)], tokens[end-1]
	if len(table) > 0 && table[len(table)-1].Kind == sqlparser.AS {
		table = table[:len(table)-1]
	}
	if len(table) != 1 && (len(table) != 3 || table[1].Kind != '.') || alias.Value == "" {
		return tokens, nil
	}
	closing, limited := lex.ClosingParentheses(tokens), false
	for i := end; i < len(tokens); i = max(i, closing[i]) + 1 {
		limited = limited || tokens[i].Kind == sqlparser.ORDER || tokens[i].Kind == sqlparser.LIMIT
	}
	if !limited {
		return slices.Concat(tokens[:1], lex.Tokens(""), []lex.Token{alias}, tokens[1:]), nil
	}
	name := table[len(table)-1]
	restated := slices.Concat(tokens[:2], table)
	for i := end; i < len(tokens); i++ {
		switch isAlias := strings.EqualFold(tokens[i].Value, alias.Value); {
		case isAlias && i+1 < len(tokens) && tokens[i+1].Kind == '.':
			restated = slices.Concat(restated, lex.Tokens(""), []lex.Token{name})
		case tokens[i].Kind != sqlparser.STRING && (isAlias || strings.EqualFold(tokens[i].Value, name.Value)):
			return nil, hook.Unsupported("a DELETE with an alias and ORDER BY or LIMIT cannot use the name %s again",
				tokens[i].Value)
		default:
			restated = append(restated, tokens[i])
		}
	}
	return restated, nil
}
