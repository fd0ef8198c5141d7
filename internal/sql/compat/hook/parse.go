package hook

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

func ApplyStatementHooks(statement sqlparser.Statement) (_ sqlparser.Statement, err error) {
	for i := range corrections {
		if hook := corrections[i].Statement; hook != nil {
			if statement, err = hook(statement); err != nil {
				return nil, err
			}
		}
	}
	return statement, nil
}

func ApplySyntaxHooks(node sqlparser.SQLNode) (_ sqlparser.SQLNode, err error) {
	for _, c := range hooks.syntax {
		if node, err = c.Syntax(node); err != nil {
			return nil, err
		}
	}
	switch n := node.(type) {
	case *sqlparser.ConstraintDefinition:
		ApplyDefinitionHooks(n)
	case *sqlparser.ColumnDefinition:
		ApplyDefinitionHooks(n.Type.Default)
		ApplyDefinitionHooks(n.Type.GeneratedExpr)
	}
	return node, nil
}

func ApplyDefinitionHooks(definition sqlparser.SQLNode) {
	for i := range corrections {
		if hook := corrections[i].Definition; hook != nil && definition != nil {
			hook(definition)
		}
	}
}

// MaxRestatedBytes bounds the text whose tokens are kept in memory after a syntax error.
const MaxRestatedBytes = 1 << 20

// Restate applies the hook Tokens to the first statement of text.
func Restate(text string, options sqlparser.ParserOptions) (_ string, err error) {
	if len(text) > MaxRestatedBytes {
		return text, nil
	}
	tokens, rest := lex.Tokenize(text, options)
	for i := range corrections {
		if hook := corrections[i].Tokens; hook != nil {
			if tokens, err = hook(tokens); err != nil {
				return "", err
			}
		}
	}
	return lex.TextOf(tokens) + rest, nil
}
