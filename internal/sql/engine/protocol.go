package engine

import (
	"fmt"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// CountPlaceholders gives the number of a statement's parameters. It counts tokens, since a walk of the syntax tree
// misses some clauses.
func (s *Session) CountPlaceholders(statement Statement) (count int, err error) {
	if statement.unbound != nil {
		return statement.unbound.Placeholders(), nil
	}
	for kind, text := range s.settings.mode.tokens(statement) {
		if kind != sqlparser.VALUE_ARG {
			continue
		}
		// The tokenizer gives each ? the next of the names :v1, :v2 and so on.
		if count++; string(text) != ":v"+strconv.Itoa(count) {
			return 0, mysql.NewSQLError(mysql.ERParseError, "42000", "a placeholder is written ?, not %s", text)
		}
	}
	return count, nil
}

// IsQuery reports whether the statement is a SELECT that returns its rows.
func (st Statement) IsQuery() bool {
	query, isSelect := st.AST.(sqlparser.SelectStatement)
	return isSelect && query.GetInto() == nil
}

// Undelivered is the error of a statement that succeeded, but whose result could not be sent.
func (s *Session) Undelivered(cause error) error {
	if s.current.wrote == "" {
		return cause
	}
	// Only the text is kept, as any cause would tell the client that nothing happened.
	return fmt.Errorf("%s, but %w: %s", s.current.wrote, errAfterWrite, cause.Error())
}
