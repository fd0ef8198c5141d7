package engine

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxChain bounds the tokens that can end up on one path of a syntax tree, such as those of a long chain of ORs.
// Parser and planner recurse along it, and no recover catches an overflow of the stack.
const maxChain = 20_000

var errTooDeep = fmt.Errorf("the statement is too deep: an expression or a chain of UNIONs has more than %d tokens", maxChain)

// parser is go-mysql-server's, with a limit on depth.
type parser struct{ sql.Parser }

func (p parser) ParseWithOptions(ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions) (sqlparser.Statement, string, string, error) {
	if len(text) > maxChain && tooDeep(text, options) {
		return nil, "", "", errTooDeep
	}
	return p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
}

// tooDeep looks at the first statement of text. A list counts as its longest item, so any number of rows is fine.
func tooDeep(text string, options sqlparser.ParserOptions) bool {
	tokens := sqlparser.NewStringTokenizer(text)
	if options.AnsiQuotes {
		tokens = sqlparser.NewStringTokenizerForAnsiQuotes(text)
	}
	type list struct{ item, longest int }
	open, unions, compound := []list{{}}, 0, false
	for {
		token, _ := tokens.Scan()
		inner := &open[len(open)-1]
		switch {
		case token == 0 || token == sqlparser.LEX_ERROR || token == ';' && !compound:
			return false
		case token == ',' || token == ';':
			inner.item = 0
		case token == '(':
			open = append(open, list{})
		case token == ')' && len(open) > 1:
			open = open[:len(open)-1]
			open[len(open)-1].item += inner.longest + 1
			inner = &open[len(open)-1]
		case token == sqlparser.UNION || token == sqlparser.INTERSECT || token == sqlparser.EXCEPT:
			unions++
		default:
			// In BEGIN ... END, a semicolon does not end the statement.
			compound = compound || token == sqlparser.PROCEDURE || token == sqlparser.TRIGGER || token == sqlparser.EVENT
			inner.item++
		}
		if inner.longest = max(inner.longest, inner.item); inner.longest+unions+len(open) > maxChain {
			return true
		}
	}
}
