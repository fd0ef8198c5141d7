package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks LOCK TABLE and UNLOCK TABLE in the singular, and a START TRANSACTION with two characteristics.
func TransactionSyntax() hook.Correction {
	return hook.Correction{Name: "transactionsyntax", Tokens: restateTransactionSyntax}
}

// snapshotMark begins a restated START TRANSACTION, in the place of its WITH CONSISTENT SNAPSHOT.
const snapshotMark = "/* relaychain: SNAPSHOT */"

// HadSnapshotClause takes the text of a statement as it was parsed.
func HadSnapshotClause(text string) bool { return strings.HasPrefix(text, snapshotMark) }

func haveOneKind(a, b lex.Token) bool { return a.Kind == b.Kind }

func restateTransactionSyntax(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) < 2 {
		return tokens, nil
	}
	switch first := tokens[0].Kind; {
	case (first == sqlparser.LOCK || first == sqlparser.UNLOCK) && tokens[1].Kind == sqlparser.TABLE:
		return slices.Replace(tokens, 1, 2, lex.Tokens("TABLES")...), nil
	case first == sqlparser.START:
		for _, snapshot := range []string{", WITH CONSISTENT SNAPSHOT", "WITH CONSISTENT SNAPSHOT ,"} {
			words := lex.Tokens(snapshot)
			words = words[:len(words)-1] // the closing space
			for i := 2; i+len(words) <= len(tokens); i++ {
				if slices.EqualFunc(tokens[i:i+len(words)], words, haveOneKind) {
					mark := []lex.Token{{Kind: sqlparser.COMMENT, Source: snapshotMark}}
					return lex.Joined(mark, slices.Delete(tokens, i, i+len(words))), nil
				}
			}
		}
	}
	return tokens, nil
}
