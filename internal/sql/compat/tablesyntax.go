package compat

import (
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// In a column's definition the parser lacks BLOB(n), YEAR(4) and the actions of a REFERENCES. It also lacks (LIKE t), and
// the CASCADE or RESTRICT of DROP COLUMN, which mean nothing.
func init() { register(Correction{Name: "tablesyntax", Order: -1, Tokens: restateTableSyntax}) }

func restateTableSyntax(tokens []Token) ([]Token, error) {
	if !tableStatement.begins(tokens) {
		return tokens, nil
	}
	start := afterName(tokens, 2)
	if pattern("if not exists").begins(tokens[2:]) {
		start = afterName(tokens, 5)
	}
	head, body := tokens[:start], tokens[start:]
	if tokens[0].Kind == sqlparser.ALTER {
		clauses, err := restateItems(body, restateAlterClause)
		return joined(head, clauses), err
	}
	end, listed := closingParentheses(body)[0]
	switch {
	case !listed || pattern("( select|with|(").begins(body):
		return joined(head, restateOptionsWithoutColumns(body)), nil
	case body[1].Kind == sqlparser.LIKE:
		return joined(head, body[0].respelt(""), body[1:end], body[end].respelt(""), body[end+1:]), nil
	}
	definitions, err := restateItems(body[1:end], func(definition []Token) ([]Token, error) {
		return separateReference(restateSizedType(definition), 0, ", FOREIGN KEY")
	})
	options, rest := splitTableOptions(body[end+1:])
	return joined(head, body[:1], definitions, body[end:end+1], slices.Concat(options...), rest), err
}

func restateAlterClause(clause []Token) ([]Token, error) {
	name := 1
	switch {
	case pattern("drop").begins(clause) && pattern("cascade|restrict").ends(clause) && clause[len(clause)-2].Kind != '.':
		return joined(clause[:len(clause)-1], clause[len(clause)-1].respelt("")), nil
	case pattern("modify|change").begins(clause):
		return restateSizedType(clause), nil
	case pattern("add column").begins(clause):
		name++
	case !pattern("add").begins(clause):
		return separateTableOptions(clause), nil
	}
	return separateReference(restateSizedType(clause), name, ", ADD FOREIGN KEY")
}

// restateSizedType names the type that BLOB(n) or YEAR(4) stands for.
func restateSizedType(definition []Token) []Token {
	at := indexOutsideParentheses(definition, ')') - 3
	if at < 1 || !pattern("blob|year (").begins(definition[at:]) || definition[at+2].Kind != sqlparser.INTEGRAL {
		return definition
	}
	size, err := strconv.ParseUint(definition[at+2].Value, 10, 32)
	name := sizePrefix(size) + "BLOB"
	if definition[at].Kind == sqlparser.YEAR {
		name = "YEAR"
	}
	if err != nil || name == "YEAR" && size != 4 {
		return definition
	}
	return joined(definition[:at], definition[at].respelt(name), definition[at+4:])
}

// sizePrefix is that of the smallest kind of BLOB or TEXT that holds so many bytes.
func sizePrefix(bytes uint64) string {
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
func separateReference(definition []Token, name int, opening string) ([]Token, error) {
	start := indexOutsideParentheses(definition, sqlparser.REFERENCES)
	if start <= name || start+1 == len(definition) || definition[start-1].Kind == '.' {
		return definition, nil
	}
	columns := afterName(definition, start+1)
	if !pattern("(").begins(definition[columns:]) {
		return nil, Unsupported("REFERENCES must name the columns of the parent table")
	}
	closing, closed := closingParentheses(definition)[columns]
	if !closed || indexOutsideParentheses(definition, sqlparser.FOREIGN) >= 0 {
		return definition, nil
	}
	end := closing + 1
	for range 2 {
		for _, action := range [...]pattern{
			"on delete|update cascade|restrict", "on delete|update set null|default", "on delete|update no action",
		} {
			if action.begins(definition[end:]) {
				end += action.length()
			}
		}
	}
	return joined(definition[:start], Tokens(""), definition[end:], Tokens(opening+" ("), quotedName(definition[name]),
		Tokens(")"), definition[start:end]), nil
}
