package naming

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// PinNames restates the text of a new view, whose stars are spelt out, so that no column which is added later changes its
// meaning. A bare name gets its table wherever another is in reach, a join by names its columns, and an alias that
// a column would come before is replaced by its result.
func PinNames(ctx context.Context, text string, options sqlparser.ParserOptions, namesOf ColumnNames) (string, error) {
	v := &viewText{ctx: ctx, options: options}
	v.tokens, v.rest = lex.Tokenize(text, options)
	if v.statement = v.parse(v.tokens); v.statement == nil {
		return text, ctx.Err()
	}
	meant := &meanings{
		tables: make(map[*sqlparser.ColName]sqlparser.TableName), results: make(map[*sqlparser.ColName]aliasUse),
		conditions: make(map[*sqlparser.JoinTableExpr]string), equalities: make(map[*sqlparser.JoinTableExpr]string),
	}
	r := &columnResolver{namesOf: namesOf, meant: meant, copies: syntax.BudgetFor(v.statement)}
	r.statement(v.statement)
	if r.restore(); r.err != nil {
		return text, r.err
	}

	pinned, places := slices.Clone(v.tokens), v.placesOfNames()
	for name, table := range meant.tables {
		if i, found := places[name]; found {
			v.replace(pinned, i, quoteColumn(table, name.Name.String()))
		}
	}
	if !meant.leavesSharedBare {
		maps.Copy(meant.conditions, meant.equalities)
	}
	v.pinJoins(pinned, meant.conditions)
	for name, use := range meant.results {
		if i, found := places[name]; found && use.position > 0 {
			v.replace(pinned, i, " "+strconv.Itoa(use.position))
		} else if result := v.sourceOf(pinned, use.result); found && result != "" {
			v.replace(pinned, i, "("+result+")")
		}
	}
	v.keepNamesOfResults(pinned, text)
	return SourceOf(pinned) + v.rest, ctx.Err()
}

func quoteColumn(table sqlparser.TableName, column string) string {
	reference := QuoteName(table.Name.String()) + "." + QuoteName(column)
	if !table.DbQualifier.IsEmpty() {
		return QuoteName(table.DbQualifier.String()) + "." + reference
	}
	return reference
}

// viewText ties the uncorrected syntax of a view to its tokens. The parser tells few positions, so the others are found by
// parsing the text with marks in it.
type viewText struct {
	ctx       context.Context
	options   sqlparser.ParserOptions
	tokens    []lex.Token
	rest      string
	statement sqlparser.Statement
}

// parse gives nil for an error.
func (v *viewText) parse(tokens []lex.Token) sqlparser.Statement {
	if v.ctx.Err() != nil {
		return nil
	}
	statement, _ := sqlparser.ParseWithOptions(v.ctx, SourceOf(tokens)+v.rest, v.options)
	return statement
}

func nodesOf[T sqlparser.SQLNode](statement sqlparser.Statement) (nodes []T) {
	if statement != nil {
		syntax.EachSyntaxNode(statement, func(node T) { nodes = append(nodes, node) })
	}
	return nodes
}

// replace puts some text in the place of a name, after the same spaces and comments.
func (v *viewText) replace(tokens []lex.Token, i int, text string) {
	token := v.tokens[i]
	length := len(token.Value)
	if quote := token.Source[len(token.Source)-1:]; quote == "`" || quote == `"` {
		length += strings.Count(token.Value, quote) + len("``")
	}
	before := token.Source[:len(token.Source)-length]
	if strings.HasSuffix(before, " ") {
		text = strings.TrimPrefix(text, " ")
	}
	if i+1 < len(tokens) && !strings.ContainsAny(v.tokens[i+1].Source[:1], " \t\r\n,)=<>+-*/") {
		text += " "
	}
	tokens[i].Source = before + text
}

// placesOfNames finds the token of each bare name.
func (v *viewText) placesOfNames() map[*sqlparser.ColName]int {
	names, isName := nodesOf[*sqlparser.ColName](v.statement), make(map[string]bool)
	for _, name := range names {
		isName[name.Name.String()] = true
	}
	var candidates []int
	for i, token := range v.tokens {
		if isName[token.Value] && token.Kind != sqlparser.STRING {
			candidates = append(candidates, i)
		}
	}
	places := make(map[*sqlparser.ColName]int)
	var try func([]int)
	try = func(some []int) {
		marked, marks := slices.Clone(v.tokens), make(map[string]int)
		for _, i := range some {
			mark := "*" + strconv.Itoa(i)
			v.replace(marked, i, QuoteName(mark))
			marks[mark] = i
		}
		if found := nodesOf[*sqlparser.ColName](v.parse(marked)); len(found) == len(names) {
			for n, name := range found {
				if i, isMarked := marks[name.Name.String()]; isMarked {
					places[names[n]] = i
				}
			}
		} else if len(some) > 1 { // one of the words is a keyword where it stands
			try(some[:len(some)/2])
			try(some[len(some)/2:])
		}
	}
	try(candidates)
	return places
}

// pinJoins gives some joins their conditions, in place of a NATURAL or a USING.
func (v *viewText) pinJoins(pinned []lex.Token, conditions map[*sqlparser.JoinTableExpr]string) {
	for i, token := range slices.Backward(v.tokens) {
		without := strings.TrimSuffix(strings.TrimSuffix(token.Source, token.Value), " ")
		switch token.Kind {
		case sqlparser.NATURAL:
			if join, end := v.naturalJoinAt(i, without); conditions[join] != "" {
				pinned[i].Source, pinned[end].Source = without, pinned[end].Source+conditions[join]
			}
		case sqlparser.USING:
			if join, end := v.joinUsingAt(i); conditions[join] != "" {
				for n := i; n <= end; n++ {
					pinned[n].Source = ""
				}
				pinned[i].Source = without + conditions[join]
			}
		}
	}
}

// joinUsingAt finds the join that a word USING belongs to, if any, and the last token of its list.
func (v *viewText) joinUsingAt(word int) (_ *sqlparser.JoinTableExpr, end int) {
	length := slices.IndexFunc(v.tokens[word:], func(token lex.Token) bool { return token.Kind == ')' })
	if length < 0 || v.tokens[word+1].Kind != '(' {
		return nil, 0
	}
	joins := nodesOf[*sqlparser.JoinTableExpr](v.statement)
	found := nodesOf[*sqlparser.JoinTableExpr](v.parse(slices.Concat(v.tokens[:word+2], lex.Tokens("`*`"), v.tokens[word+length:])))
	if n := slices.IndexFunc(found, hasMarkedList); n >= 0 && len(found) == len(joins) {
		return joins[n], word + length
	}
	return nil, 0
}

func hasMarkedList(join *sqlparser.JoinTableExpr) bool {
	return len(join.Condition.Using) == 1 && join.Condition.Using[0].EqualString("*")
}

// naturalJoinAt finds the join that a word NATURAL belongs to, if any, and its last token.
func (v *viewText) naturalJoinAt(word int, without string) (_ *sqlparser.JoinTableExpr, end int) {
	joins := nodesOf[*sqlparser.JoinTableExpr](v.statement)
	for end = word + 2; end < len(v.tokens) && !v.tokens[word+1].Is("language"); end++ {
		marked := slices.Clone(v.tokens)
		marked[word].Source, marked[end].Source = without, marked[end].Source+" USING (`*`)"
		found := nodesOf[*sqlparser.JoinTableExpr](v.parse(marked))
		for n, join := range found {
			if len(found) == len(joins) && hasMarkedList(join) &&
				sqlparser.String(join.RightExpr) == sqlparser.String(joins[n].RightExpr) {
				return joins[n], end
			}
		}
	}
	return nil, 0
}

// tokensBetween gives the range of the tokens that end after one offset, and not after another.
func (v *viewText) tokensBetween(from, to int) (first, end int) {
	offset := 0
	for _, token := range v.tokens {
		if offset += len(token.Source); offset <= from {
			first++
		}
		if offset <= to {
			end++
		}
	}
	return first, end
}

// sourceOf gives a result without its alias, or nothing if the parser does not tell where it is. Its positions are off by the
// token that it has looked ahead, if any.
func (v *viewText) sourceOf(pinned []lex.Token, result *sqlparser.AliasedExpr) string {
	const aliasAndLookahead = 3
	start, stop := v.tokensBetween(result.StartParsePos, result.EndParsePos)
	for first := max(start-1, 0); first <= start+1; first++ {
		for end := min(stop+1, len(v.tokens)); end >= stop-aliasAndLookahead && end > first; end-- {
			if v.isSourceOf(result.Expr, v.tokens[first:end]) {
				return strings.TrimSpace(SourceOf(pinned[first:end]))
			}
		}
	}
	return ""
}

// isSourceOf puts the tokens in parentheses, where they can have no alias.
func (v *viewText) isSourceOf(e sqlparser.Expr, tokens []lex.Token) bool {
	alone, _ := v.parse(slices.Concat(lex.Tokens("SELECT ("), tokens, lex.Tokens(")"))).(*sqlparser.Select)
	return alone != nil && len(syntax.PlainResults(alone)) == 1 &&
		sqlparser.String(syntax.PlainResults(alone)[0].Expr) == sqlparser.String(&sqlparser.ParenExpr{Expr: e})
}

// keepNamesOfResults gives an alias to each result that is named by a text which has changed.
func (v *viewText) keepNamesOfResults(pinned []lex.Token, text string) {
	for _, result := range slices.Backward(UnnamedResults(v.statement, text)) {
		first, end := v.tokensBetween(result.End-len(result.Name), result.End)
		if !slices.Equal(pinned[first:end], v.tokens[first:end]) {
			pinned[end-1].Source += " AS " + QuoteName(result.Name)
		}
	}
}
