package syntax

import (
	"context"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// refuseDroppedClauses is for the words of a table's definition that the parser accepts and leaves out of its tree.
func refuseDroppedClauses(statement sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	switch s := statement.(type) {
	case *sqlparser.AlterTable:
	case *sqlparser.DDL:
		if s.TableSpec == nil {
			return nil
		}
	default:
		return nil
	}
	var err error
	var previous lex.Token
	end, tries := 0, 0
	lex.EachToken(text, options, func(token lex.Token) {
		end += len(token.Source)
		switch {
		case err != nil:
		case previous.Kind == sqlparser.ALTER && (token.Kind == sqlparser.CHECK || token.Kind == sqlparser.CONSTRAINT):
			err = hook.Unsupported("ALTER CHECK is not supported; drop the check, and add it again")
		case token.Kind == sqlparser.INVISIBLE && tries < mostInvisibles:
			if tries++; standsForAttribute(text, end, options) {
				err = hook.Unsupported("a column cannot be INVISIBLE; leave it out of a view instead")
			}
		}
		previous = token
	})
	return err
}

// mostInvisibles bounds how often a statement is parsed again. MySQL has at most 64 indexes.
const mostInvisibles = 100

// standsForAttribute tells a column's INVISIBLE, which ends near end, from an index's and from a name: only there can
// another attribute of a column stand.
func standsForAttribute(text string, end int, options sqlparser.ParserOptions) bool {
	const word = "invisible"
	for at := min(end, len(text)-len(word)); at >= 0; at-- {
		if !strings.EqualFold(text[at:at+len(word)], word) {
			continue
		}
		for _, attribute := range []string{"SRID 0", "ON UPDATE NOW()"} { // of which a column has at most one already
			if _, _, err := sqlparser.ParseOneWithOptions(context.Background(),
				text[:at]+attribute+text[at+len(word):], options); err == nil {
				return true
			}
		}
		break
	}
	return false
}
