package limits

import (
	"fmt"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxUses bounds the places in which a table stands, once each view and WITH is written out wherever it is used. Each
// of those can double them, and the planner visits them all before anything could look at its plan.
const maxUses = 10_000

var errManyUses = fmt.Errorf("the statement is too large: with each view and WITH written out wherever it is used, "+
	"it reads a table more than %d times", maxUses)

// uses counts the places of tables and views, by their names in lower case.
type uses map[string]int

func (u uses) add(other uses, times int) error {
	for name, count := range other {
		if u[name] += count * times; u[name] > maxUses {
			return errManyUses
		}
	}
	return nil
}

// usesIn looks at the first statement of a text that has passed CheckRuns. It may take some other name for a table's.
func usesIn(text string, options sqlparser.ParserOptions) (uses, error) {
	type parentheses struct {
		// uses are shared with those around, unless these hold the query of a WITH, whose name is in defines.
		uses        uses
		defines     string
		listsTables bool
		lastName    string
	}
	tokens, open, defined := newTokenizer(text, options), []parentheses{{uses: uses{}}}, map[string]uses{}
	previous, afterTable, compound := 0, false, false
	for {
		token, value := tokens.Scan()
		inner := &open[len(open)-1]
		isTable := inner.listsTables && (precedesTable(previous) || previous == sqlparser.TABLE ||
			previous == sqlparser.WITH || previous == sqlparser.RECURSIVE || previous == '.' && afterTable)
		switch {
		case token == 0 || token == sqlparser.LEX_ERROR || token == ';' && !compound:
			return open[0].uses, nil
		case token == ';':
			inner.listsTables = false
		case token == sqlparser.COMMENT:
			continue
		case token == '(' && previous == sqlparser.AS && inner.listsTables:
			open = append(open, parentheses{uses: uses{}, defines: inner.lastName})
		case token == '(':
			open = append(open, parentheses{uses: inner.uses, listsTables: isTable})
		case token == ')' && len(open) > 1:
			open = open[:len(open)-1]
			if inner.defines != "" { // a name may be defined twice, in different scopes
				for name, count := range defined[inner.defines] {
					inner.uses[name] = max(inner.uses[name], count)
				}
				defined[inner.defines] = inner.uses
			}
		case isTable && len(value) > 0 && token != sqlparser.SELECT && token != sqlparser.VALUES:
			inner.lastName = strings.ToLower(string(value))
			if inner.uses[inner.lastName]++; previous == sqlparser.WITH || previous == '.' {
				break
			}
			if err := inner.uses.add(defined[inner.lastName], 1); err != nil {
				return nil, err
			}
		default:
			compound = compound || token == sqlparser.PROCEDURE
			inner.listsTables = token == sqlparser.TABLE || listsTables(token, previous, inner.listsTables)
		}
		previous, afterTable = token, isTable || afterTable && token == '.'
	}
}
