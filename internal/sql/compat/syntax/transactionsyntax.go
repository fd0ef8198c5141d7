package syntax

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks LOCK TABLE and UNLOCK TABLE in the singular, and a START TRANSACTION with two characteristics.
func TransactionSyntax() hook.Correction {
	return hook.Correction{Name: "transactionsyntax", Tokens: restateTransactionSyntax}
}

func restateTransactionSyntax(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) < 2 {
		return tokens, nil
	}
	switch first := tokens[0].Kind; {
	case (first == sqlparser.LOCK || first == sqlparser.UNLOCK) && tokens[1].Kind == sqlparser.TABLE:
		return slices.Replace(tokens, 1, 2, lex.Tokens("TABLES")...), nil
	case first == sqlparser.START:
		// Every START TRANSACTION takes a snapshot, so that can be left unsaid.
		for _, snapshot := range []string{", WITH CONSISTENT SNAPSHOT", "WITH CONSISTENT SNAPSHOT ,"} {
			words := lex.Tokens(snapshot)
			words = words[:len(words)-1] // the closing space
			for i := 2; i+len(words) <= len(tokens); i++ {
				if slices.EqualFunc(
					tokens[i:i+len(words)],
					words,
					func(a, b lex.Token) bool { return a.Kind == b.Kind },
				) {
					return slices.Delete(tokens, i, i+len(words)), nil
				}
			}
		}
	}
	return tokens, nil
}
