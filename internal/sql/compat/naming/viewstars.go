package naming

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// SpellOutStars replaces each star in the text of a view by the columns that it stands for now, as MySQL does.
// Otherwise the view's columns would change places with its tables'.
func SpellOutStars(
	text string, options sqlparser.ParserOptions, parse func(string) (sqlparser.Statement, error), namesOf ColumnNames,
) (string, error) {
	tokens, rest := lex.Tokenize(text, options)
	if slices.ContainsFunc(tokens, func(token lex.Token) bool { return token.Kind == sqlparser.TABLE }) {
		tokens, rest = lex.Tokenize(tablesAsSelects(tokens)+rest, options)
	}
	var stars []int
	for i := range tokens {
		if isResultStar(tokens, i) {
			stars = append(stars, i)
		}
	}
	if len(stars) == 0 {
		return text, nil
	}
	statement, places, err := parseWithPlaces(tokens, rest, stars, parse)
	if err != nil {
		return "", err
	}
	r := &columnResolver{namesOf: namesOf, stars: make(map[*sqlparser.StarExpr][]fromColumn)}
	r.copies = syntax.BudgetFor(statement)
	if r.statement(statement); r.err != nil {
		return "", r.err
	}
	meanings := make(map[int][]fromColumn) // a correction may have copied a star
	for star, place := range places {
		if len(r.stars[star]) > 0 {
			meanings[place] = r.stars[star]
		}
	}
	for place, columns := range meanings {
		spellOutStar(tokens[:place+1], columns)
	}
	return SourceOf(tokens) + rest, nil
}

// parseWithPlaces tells which of the tokens each star is. The syntax does not say, so each is parsed as a column that
// is named for its place. It leaves out the stars in a result without an alias, since that is named by its text.
func parseWithPlaces(
	tokens []lex.Token, rest string, stars []int, parse func(string) (sqlparser.Statement, error),
) (sqlparser.Statement, map[*sqlparser.StarExpr]int, error) {
	marked, marks := slices.Clone(tokens), make(map[string]int)
	for _, place := range stars {
		mark := "*" + strconv.Itoa(place)
		marked[place].Source, marks[mark] = strings.TrimSuffix(tokens[place].Source, "*")+QuoteName(mark), place
	}
	statement, err := parse(SourceOf(marked) + rest)
	if err != nil {
		return nil, nil, err
	}
	places := make(map[*sqlparser.StarExpr]int)
	syntax.WalkSyntax(statement, func(node sqlparser.SQLNode) bool {
		if query, selects := node.(*sqlparser.Select); selects {
			for i, result := range query.SelectExprs {
				if star, place := markedStar(result, marks); star != nil {
					query.SelectExprs[i], places[star] = star, place
				}
			}
		}
		result, isResult := node.(*sqlparser.AliasedExpr)
		return !isResult || !result.As.IsEmpty() || result.InputExpression == ""
	})
	if found := slices.Compact(slices.Sorted(maps.Values(places))); len(found) < len(stars) {
		return parseWithPlaces(tokens, rest, found, parse)
	}
	return statement, places, nil
}

func markedStar(result sqlparser.SelectExpr, marks map[string]int) (_ *sqlparser.StarExpr, place int) {
	if aliased, ok := result.(*sqlparser.AliasedExpr); ok {
		if column, ok := aliased.Expr.(*sqlparser.ColName); ok {
			if place, marked := marks[column.Name.String()]; marked {
				return &sqlparser.StarExpr{TableName: column.Qualifier}, place
			}
		}
	}
	return nil, 0
}

// isResultStar leaves out the star of EXISTS, whose columns nobody sees.
func isResultStar(tokens []lex.Token, i int) bool {
	return tokens[i].Kind == '*' && i >= 3 && i+1 < len(tokens) && tokens[i-3].Kind != sqlparser.EXISTS &&
		(tokens[i+1].Kind == ',' || tokens[i+1].Kind == sqlparser.FROM)
}

// tablesAsSelects restates `TABLE t`, whose star is not written.
func tablesAsSelects(tokens []lex.Token) string {
	for i, token := range tokens {
		if token.Kind == sqlparser.TABLE && token.Is("table") && i > 0 && tokens[i-1].Kind != '.' {
			tokens[i].Source = strings.TrimSuffix(token.Source, token.Value) + "SELECT * FROM"
		}
	}
	return SourceOf(tokens)
}

// spellOutStar takes the tokens up to a star. A qualified one keeps its qualifier for the first column.
func spellOutStar(tokens []lex.Token, columns []fromColumn) {
	star, qualifier := &tokens[len(tokens)-1], len(tokens)-1
	for tokens[qualifier-1].Kind == '.' {
		qualifier -= 2
	}
	written := SourceOf(tokens[qualifier : len(tokens)-1])
	var references []string
	for i, column := range columns {
		prefix := strings.TrimSpace(written)
		switch {
		case written != "" && i == 0:
			prefix = ""
		case written == "" && !column.written.DbQualifier.IsEmpty():
			prefix = QuoteName(column.written.DbQualifier.String()) + "."
			fallthrough
		case written == "":
			prefix += QuoteName(column.written.Name.String()) + "."
		}
		references = append(references, prefix+QuoteName(column.name))
	}
	star.Source = strings.TrimSuffix(star.Source, "*") + strings.Join(references, ", ")
}

func QuoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func SourceOf(tokens []lex.Token) string {
	var text strings.Builder
	for _, token := range tokens {
		text.WriteString(token.Source)
	}
	return text.String()
}
