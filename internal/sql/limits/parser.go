package limits

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/memory"
)

// maxChain bounds the tokens that can end up on one path of a syntax tree, such as those of a long chain of ORs.
// Parser and planner recurse along it.
const maxChain = 20_000

var errTooDeep = fmt.Errorf("the statement is too deep: an expression, a FROM or WITH clause or a chain of UNIONs "+
	"has more than %d tokens", maxChain)

// NewParser returns go-mysql-server's parser, with limits.
func NewParser() sql.Parser { return parser{sql.NewMysqlParser()} }

// Parse is sqlparser.Parse for a text that may have been pushed, and so has passed no limit yet.
func Parse(text string) (sqlparser.Statement, error) { return NewParser().ParseSimple(text) }

type parser struct{ sql.Parser }

// ParseSimple gets the defaults and checks of tables, which may have been pushed.
func (p parser) ParseSimple(text string) (sqlparser.Statement, error) {
	if err := checkTokens(text, sqlparser.ParserOptions{}); err != nil {
		return nil, err
	}
	return p.Parser.ParseSimple(text)
}

// ParseWithOptions gets a *sql.Context only from the planner, for the text of a view or of PREPARE.
func (p parser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	if err := checkTokens(text, options); err != nil {
		return nil, "", "", err
	}
	planner, nested := ctx.(*sql.Context)
	release, err := memory.Reserve(treeSize(text, options))
	if err != nil {
		return nil, "", "", fail(planner, ErrMemory)
	}
	defer release()
	statement, first, rest, err := p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	if nested {
		switch statement := statement.(type) {
		case *sqlparser.Prepare, *sqlparser.Execute:
			return nil, "", "", sql.ErrUnsupportedPreparedStatement.New()
		case *sqlparser.DDL:
			if statement.ViewSpec != nil {
				err = cmp.Or(err, enterView(planner, statement.ViewSpec, text, options))
			}
		}
	}
	return statement, first, rest, err
}

// list is what stands between two parentheses. It counts as its longest item, so any number of rows is fine.
type list struct {
	item, longest int
	// chained marks a list of tables, which the planner nests.
	chained bool
}

// checkTokens looks at the first statement of text.
func checkTokens(text string, options sqlparser.ParserOptions) error {
	lower := strings.ToLower(text)
	if len(text) > maxChain || strings.Contains(lower, "binary") {
		if _, err := longestChain(text, options); err != nil {
			return err
		}
	}
	if !strings.Contains(lower, "with") {
		return nil
	}
	_, err := usesIn(text, options)
	return err
}

// treeSize estimates the memory of the syntax tree and first plan of the first statement of a text that has passed
// checkTokens. Neither can be stopped while it is made.
func treeSize(text string, options sqlparser.ParserOptions) (size int64) {
	const bytesPerToken, shortText = 100, 1 << 20
	if len(text) < shortText {
		return 0
	}
	for tokens := newTokenizer(text, options); ; size += bytesPerToken {
		if token, _ := tokens.Scan(); token == 0 || token == sqlparser.LEX_ERROR || token == ';' {
			return size
		}
	}
}

func newTokenizer(text string, options sqlparser.ParserOptions) *sqlparser.Tokenizer {
	if options.AnsiQuotes {
		return sqlparser.NewStringTokenizerForAnsiQuotes(text)
	}
	return sqlparser.NewStringTokenizer(text)
}

func longestChain(text string, options sqlparser.ParserOptions) (longest int, _ error) {
	if err := CheckRuns(text, options.AnsiQuotes); err != nil {
		return 0, err
	}
	tokens := newTokenizer(text, options)
	open, unions, compound := []list{{}}, 0, false
	var previous, beforeThat int
	for {
		token, value := tokens.Scan()
		inner := &open[len(open)-1]
		switch {
		case token == 0 || token == sqlparser.LEX_ERROR || token == ';' && !compound:
			return longest, nil
		case token == ',' && !inner.chained || token == ';':
			inner.item = 0
		case token == '(':
			open = append(open, list{chained: inner.chained && precedesTable(previous)})
		case token == ')' && len(open) > 1:
			open = open[:len(open)-1]
			open[len(open)-1].item += inner.longest + 1
			inner = &open[len(open)-1]
		case token == sqlparser.UNION || token == sqlparser.INTERSECT || token == sqlparser.EXCEPT:
			unions++
		default:
			// In BEGIN ... END, a semicolon does not end the statement.
			compound = compound || token == sqlparser.PROCEDURE || token == sqlparser.TRIGGER ||
				token == sqlparser.EVENT
			inner.item++
			inner.chained = listsTables(token, previous, inner.chained)
		}
		inner.longest = max(inner.longest, inner.item)
		if longest = max(longest, inner.longest+unions+len(open)); longest > maxChain {
			return 0, errTooDeep
		}
		if (token == sqlparser.INTEGRAL || token == sqlparser.FLOAT) && len(value) > maxChain {
			return 0, fmt.Errorf("a number has more than %d digits", maxChain) // and takes quadratic time to read
		}
		// The planner evaluates a constant cast, padding included, before anything else could look at it.
		if token == sqlparser.INTEGRAL && previous == '(' && beforeThat == sqlparser.BINARY {
			if length, _ := strconv.ParseFloat(string(value), 64); length > defaultMaxValue {
				return 0, fmt.Errorf("BINARY(%s) is longer than %d bytes", value, defaultMaxValue)
			}
		}
		if token != sqlparser.COMMENT {
			previous, beforeThat = token, previous
		}
	}
}

func precedesTable(token int) bool {
	switch token {
	case ',', '(', sqlparser.FROM, sqlparser.JOIN, sqlparser.STRAIGHT_JOIN, sqlparser.UPDATE, sqlparser.IGNORE,
		sqlparser.USING:
		return true
	}
	return false
}

// listsTables says whether commas separate tables after a token, given whether they did before it.
func listsTables(token, previous int, before bool) bool {
	switch token {
	case sqlparser.FROM, sqlparser.WITH:
		return true
	case sqlparser.UPDATE:
		return previous != sqlparser.KEY && previous != sqlparser.ON
	case sqlparser.SELECT, sqlparser.VALUES, sqlparser.SET, sqlparser.WHERE:
		return false
	}
	return before
}
