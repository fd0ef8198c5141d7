package compat

// The parser lacks some words that mean the same as others, or nothing.
func init() { register(Correction{Name: "synonyms", Order: -2, Tokens: replaceSynonyms}) }

// synonym is a run of words that stands between two others. A pattern that is left out matches anything.
type synonym struct {
	// statement is how the statement begins.
	statement            pattern
	after, words, awaits pattern
	meant                string
}

const (
	tableStatement pattern = "create|alter table"
	indexStatement pattern = "create|drop index|unique|spatial|fulltext"
	selectModifier pattern = "select|all|distinct|straight_join|sql_no_cache|sql_calc_found_rows|" +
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

func replaceSynonyms(tokens []Token) ([]Token, error) {
	for _, s := range synonyms {
		if s.statement.begins(tokens) {
			tokens = s.replace(tokens)
		}
	}
	return tokens, nil
}

func (s synonym) replace(tokens []Token) []Token {
	var restated []Token
	copied, length := 0, s.words.length()
	for i := 1; i < len(tokens); i++ {
		if i < copied || tokens[i-1].Kind == '.' || !s.words.begins(tokens[i:]) || !s.after.ends(tokens[:i]) ||
			!s.awaits.begins(tokens[i+length:]) {
			continue
		}
		restated = append(append(restated, tokens[copied:i]...), tokens[i].respelt(s.meant)...)
		for _, word := range tokens[i+1 : i+length] {
			restated = append(restated, word.respelt("")...)
		}
		copied = i + length
	}
	if restated == nil {
		return tokens
	}
	return joined(restated, tokens[copied:])
}
