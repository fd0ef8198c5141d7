package syntax

import (
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks some words that mean the same as others, or nothing.
func Synonyms() hook.Correction {
	return hook.Correction{Name: "synonyms", Tokens: replaceSynonyms}
}

// synonym is a run of words that stands between two others. A pattern that is left out matches anything.
type synonym struct {
	// statement is how the statement begins.
	statement            lex.Pattern
	after, words, awaits lex.Pattern
	meant                string
}

const (
	tableStatement lex.Pattern = "create|alter table"
	indexStatement lex.Pattern = "create|drop index|unique|spatial|fulltext"
	selectModifier lex.Pattern = "select|all|distinct|straight_join|sql_no_cache|sql_calc_found_rows|" +
		"high_priority|sql_small_result|sql_big_result|sql_buffer_result"
)

var synonyms = []synonym{
	{statement: "alter schema", after: "alter", words: "schema", meant: "DATABASE"},
	{statement: "drop|rename tables", after: "drop|rename", words: "tables", meant: "TABLE"},
	{statement: "drop view", words: "cascade|restrict"},
	{statement: "analyze", after: "analyze", words: "local|no_write_to_binlog", awaits: "table"},
	{statement: "show storage", after: "show", words: "storage", awaits: "engines"},
	{statement: "show local", after: "show", words: "local", meant: "SESSION"},
	{statement: "show schemas", after: "show", words: "schemas", meant: "DATABASES"},
	{statement: "show", after: "columns|fields", words: "in", meant: "FROM"},
	{statement: tableStatement, words: "spatial", awaits: "(", meant: "SPATIAL KEY"},
	{statement: tableStatement, after: "add", words: "constraint", awaits: "primary key"},
	{statement: tableStatement, words: "using btree|hash", awaits: "("},
	{statement: tableStatement, after: "default", words: "+"},
	{statement: indexStatement, words: "algorithm = default|inplace|copy"},
	{statement: indexStatement, words: "algorithm default|inplace|copy"},
	{statement: indexStatement, words: "lock = default|none|shared|exclusive"},
	{statement: indexStatement, words: "lock default|none|shared|exclusive"},
	{after: "as|, signed|unsigned", words: "int", awaits: ")", meant: "INTEGER"},
	{after: "trim ( leading|trailing|both", words: "from", meant: "' ' FROM"},
	{after: selectModifier, words: "distinctrow", meant: "DISTINCT"},
	{after: selectModifier, words: "high_priority|sql_small_result|sql_big_result|sql_buffer_result"},
	{after: "natural", words: "inner"},
}

func replaceSynonyms(tokens []lex.Token) ([]lex.Token, error) {
	for _, s := range synonyms {
		if s.statement.Begins(tokens) {
			tokens = s.replace(tokens)
		}
	}
	return tokens, nil
}

func (s synonym) replace(tokens []lex.Token) []lex.Token {
	var restated []lex.Token
	copied, length := 0, s.words.Length()
	for i := 1; i < len(tokens); i++ {
		if i < copied || tokens[i-1].Kind == '.' || !s.words.Begins(tokens[i:]) || !s.after.Ends(tokens[:i]) ||
			!s.awaits.Begins(tokens[i+length:]) {
			continue
		}
		restated = append(append(restated, tokens[copied:i]...), tokens[i].Respelt(s.meant)...)
		for _, word := range tokens[i+1 : i+length] {
			restated = append(restated, word.Respelt("")...)
		}
		copied = i + length
	}
	if restated == nil {
		return tokens
	}
	return lex.Joined(restated, tokens[copied:])
}
