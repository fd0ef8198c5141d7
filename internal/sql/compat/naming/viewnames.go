package naming

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// PinNames restates the text of a new view, whose stars are spelt out, so that no column which is added later changes its
// meaning. A bare name gets its table wherever another is in reach, a NATURAL join its list of columns, and an alias that
// a column would come before is replaced by its result.
func PinNames(ctx context.Context, text string, options sqlparser.ParserOptions, namesOf ColumnNames) (string, error) {
	v := &viewText{ctx: ctx, options: options}
	v.tokens, v.rest = lex.Tokenize(text, options)
	if v.statement = v.parse(v.tokens); v.statement == nil {
		return text, ctx.Err()
	}
	meant := &meanings{
		tables: make(map[*sqlparser.ColName]sqlparser.TableName), results: make(map[*sqlparser.ColName]aliasUse),
		shared: make(map[*sqlparser.JoinTableExpr][]string),
	}
	r := &columnResolver{namesOf: namesOf, meant: meant, copies: syntax.BudgetFor(v.statement)}
	r.statement(v.statement)
	if r.restore(); r.err != nil {
		return text, r.err
	}

	pinned, places := slices.Clone(v.tokens), v.placesOfNames()
	for name, table := range meant.tables {
		if i, found := places[name]; found {
			reference := QuoteName(table.Name.String()) + "." + QuoteName(name.Name.String())
			if !table.DbQualifier.IsEmpty() {
				reference = QuoteName(table.DbQualifier.String()) + "." + reference
			}
			v.replace(pinned, i, reference)
		}
	}
	v.listSharedColumns(pinned, meant.shared)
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

// listSharedColumns turns each NATURAL into a USING.
func (v *viewText) listSharedColumns(pinned []lex.Token, shared map[*sqlparser.JoinTableExpr][]string) {
	for i, token := range slices.Backward(v.tokens) {
		if token.Kind != sqlparser.NATURAL {
			continue
		}
		without := strings.TrimSuffix(strings.TrimSuffix(token.Source, token.Value), " ")
		join, end := v.naturalJoinAt(i, without)
		if names, found := shared[join]; found && len(names) == 0 {
			pinned[i].Source, pinned[end].Source = without, pinned[end].Source+" ON TRUE "
		} else if found {
			for n, name := range names {
				names[n] = QuoteName(name)
			}
			pinned[i].Source, pinned[end].Source = without, pinned[end].Source+" USING ("+strings.Join(names, ", ")+")"
		}
	}
}

// naturalJoinAt finds the join that a word NATURAL belongs to, if any, and its last token.
func (v *viewText) naturalJoinAt(word int, without string) (_ *sqlparser.JoinTableExpr, end int) {
	joins := nodesOf[*sqlparser.JoinTableExpr](v.statement)
	for end = word + 2; end < len(v.tokens) && !v.tokens[word+1].Is("language"); end++ {
		marked := slices.Clone(v.tokens)
		marked[word].Source, marked[end].Source = without, marked[end].Source+" USING (`*`)"
		found := nodesOf[*sqlparser.JoinTableExpr](v.parse(marked))
		for n, join := range found {
			if using := join.Condition.Using; len(found) == len(joins) && len(using) == 1 && using[0].EqualString("*") &&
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

// sourceOf gives a result without its alias, or nothing if the parser does not tell where it is.
func (v *viewText) sourceOf(pinned []lex.Token, result *sqlparser.AliasedExpr) string {
	first, end := v.tokensBetween(result.StartParsePos, result.EndParsePos)
	if end--; end > first && v.tokens[end-1].Kind == sqlparser.AS {
		end--
	}
	if first < end && v.tokens[first].Kind == ',' {
		first++
	}
	if first >= end {
		return ""
	}
	alone, _ := v.parse(slices.Concat(lex.Tokens("SELECT"), v.tokens[first:end])).(*sqlparser.Select)
	if alone == nil || len(syntax.PlainResults(alone)) != 1 ||
		sqlparser.String(syntax.PlainResults(alone)[0].Expr) != sqlparser.String(result.Expr) {
		return ""
	}
	return strings.TrimSpace(SourceOf(pinned[first:end]))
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
