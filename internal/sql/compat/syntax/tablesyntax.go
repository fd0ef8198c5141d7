package syntax

import (
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// In a column's definition the parser lacks BLOB(n), YEAR(4) and the actions of a REFERENCES. It also lacks (LIKE t), and
// the CASCADE or RESTRICT of DROP COLUMN, which mean nothing.
func TableSyntax() hook.Correction {
	return hook.Correction{Name: "tablesyntax", Tokens: restateTableSyntax}
}

func restateTableSyntax(tokens []lex.Token) ([]lex.Token, error) {
	if !tableStatement.Begins(tokens) {
		return tokens, nil
	}
	start := lex.AfterName(tokens, 2)
	if lex.Pattern("if not exists").Begins(tokens[2:]) {
		start = lex.AfterName(tokens, 5)
	}
	head, body := tokens[:start], tokens[start:]
	if tokens[0].Kind == sqlparser.ALTER {
		clauses, err := lex.RestateItems(body, restateAlterClause)
		return lex.Joined(head, clauses), err
	}
	end, listed := lex.ClosingParentheses(body)[0]
	switch {
	case !listed || lex.Pattern("( select|with|(").Begins(body):
		return lex.Joined(head, restateOptionsWithoutColumns(body)), nil
	case body[1].Kind == sqlparser.LIKE:
		return lex.Joined(head, body[0].Respelt(""), body[1:end], body[end].Respelt(""), body[end+1:]), nil
	}
	definitions, err := lex.RestateItems(body[1:end], func(definition []lex.Token) ([]lex.Token, error) {
		return separateReference(restateSizedType(definition), 0, ", FOREIGN KEY")
	})
	options, rest := splitTableOptions(body[end+1:])
	return lex.Joined(head, body[:1], definitions, body[end:end+1], slices.Concat(options...), rest), err
}

func restateAlterClause(clause []lex.Token) ([]lex.Token, error) {
	name := 1
	switch {
	case lex.Pattern("drop").Begins(clause) && lex.Pattern("cascade|restrict").Ends(clause) && clause[len(clause)-2].Kind != '.':
		return lex.Joined(clause[:len(clause)-1], clause[len(clause)-1].Respelt("")), nil
	case lex.Pattern("modify|change").Begins(clause):
		return restateSizedType(clause), nil
	case lex.Pattern("add column").Begins(clause):
		name++
	case !lex.Pattern("add").Begins(clause):
		return separateTableOptions(clause), nil
	}
	return separateReference(restateSizedType(clause), name, ", ADD FOREIGN KEY")
}

// restateSizedType names the type that BLOB(n) or YEAR(4) stands for.
func restateSizedType(definition []lex.Token) []lex.Token {
	at := lex.IndexOutsideParentheses(definition, ')') - 3
	if at < 1 || !lex.Pattern("blob|year (").Begins(definition[at:]) || definition[at+2].Kind != sqlparser.INTEGRAL {
		return definition
	}
	size, err := strconv.ParseUint(definition[at+2].Value, 10, 32)
	name := SizePrefix(size) + "BLOB"
	if definition[at].Kind == sqlparser.YEAR {
		name = "YEAR"
	}
	if err != nil || name == "YEAR" && size != 4 {
		return definition
	}
	return lex.Joined(definition[:at], definition[at].Respelt(name), definition[at+4:])
}

// SizePrefix is that of the smallest kind of BLOB or TEXT that holds so many bytes.
func SizePrefix(bytes uint64) string {
	switch {
	case bytes >= 1<<24:
		return "LONG"
	case bytes >= 1<<16:
		return "MEDIUM"
	case bytes >= 1<<8:
		return ""
	}
	return "TINY"
}

// separateReference makes a definition of its own of a column's REFERENCES. The column's name is at the given place.
func separateReference(definition []lex.Token, name int, opening string) ([]lex.Token, error) {
	start := lex.IndexOutsideParentheses(definition, sqlparser.REFERENCES)
	if start <= name || start+1 == len(definition) || definition[start-1].Kind == '.' {
		return definition, nil
	}
	columns := lex.AfterName(definition, start+1)
	if !lex.Pattern("(").Begins(definition[columns:]) {
		return nil, hook.Unsupported("REFERENCES must name the columns of the parent table")
	}
	closing, closed := lex.ClosingParentheses(definition)[columns]
	if !closed || lex.IndexOutsideParentheses(definition, sqlparser.FOREIGN) >= 0 {
		return definition, nil
	}
	end := closing + 1
	for range 2 {
		for _, action := range [...]lex.Pattern{
			"on delete|update cascade|restrict", "on delete|update set null|default", "on delete|update no action",
		} {
			if action.Begins(definition[end:]) {
				end += action.Length()
			}
		}
	}
	return lex.Joined(
		definition[:start],
		lex.Tokens(""),
		definition[end:],
		lex.Tokens(opening+" ("),
		lex.QuotedName(definition[name]),
		lex.Tokens(")"),
		definition[start:end],
	), nil
}
