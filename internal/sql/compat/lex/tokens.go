package lex

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Token is one word, literal or sign of a statement.
type Token struct {
	// Kind is one of the parser's constants, such as sqlparser.SELECT or sqlparser.STRING, or a character such as '('.
	Kind int
	// Value is a word, or a literal without its quotes.
	Value string
	// Source is the token as it was written, with the spaces and comments before it.
	Source string
}

// Is reports whether the token is a word, in any letter case and without quotes. The parser need not know the word.
func (t Token) Is(word string) bool {
	return strings.EqualFold(t.Value, word) && strings.HasSuffix(t.Source, t.Value)
}

// Tokens makes the tokens of some SQL that is to be put into a statement.
func Tokens(text string) []Token {
	tokens, _ := Tokenize(" "+text+" ", sqlparser.ParserOptions{})
	return append(tokens, Token{Kind: sqlparser.COMMENT, Source: " "})
}

// Tokenize reads the first statement of text, and returns what follows its last token.
func Tokenize(text string, options sqlparser.ParserOptions) (tokens []Token, rest string) {
	rest = EachToken(text, options, func(token Token) { tokens = append(tokens, token) })
	return tokens, rest
}

// EachToken is tokenize for a text whose tokens may be too many to keep.
func EachToken(text string, options sqlparser.ParserOptions, visit func(Token)) (rest string) {
	scanner := NewScanner(text, options)
	start, scanned := 0, 0
	for {
		kind, value := scanner.Scan()
		if kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR {
			return text[start:]
		}
		end := min(max(scanner.Position-1, scanned), len(text)) // the scanner is one character ahead
		if kind == sqlparser.FOR || kind == sqlparser.NOT {     // and after these, one token
			if at := strings.Index(text[scanned:end], string(value)); at >= 0 {
				end = scanned + at + len(value)
			}
		}
		scanned = end
		if kind != sqlparser.COMMENT {
			visit(Token{Kind: kind, Value: string(value), Source: text[start:end]})
			start = end
		}
	}
}

func TextOf(tokens []Token) string {
	var text strings.Builder
	for _, token := range tokens {
		text.WriteString(token.Source)
	}
	return text.String()
}

// NewScanner finds no token in a text that is not safe to scan, which the parser then refuses.
func NewScanner(text string, options sqlparser.ParserOptions) *sqlparser.Tokenizer {
	if limits.CheckRuns(text, options.AnsiQuotes) != nil {
		text = ""
	}
	if options.AnsiQuotes {
		return sqlparser.NewStringTokenizerForAnsiQuotes(text)
	}
	return sqlparser.NewStringTokenizer(text)
}
