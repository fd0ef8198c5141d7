package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// maxRestatedBytes bounds the text whose tokens are kept in memory after a syntax error.
const maxRestatedBytes = 1 << 20

// Token is one word, literal or sign of a statement.
type Token struct {
	// Kind is one of the parser's constants, such as sqlparser.SELECT or sqlparser.STRING, or a character such as '('.
	Kind int
	// Value is a word, or a literal without its quotes.
	Value string
	// source is the token as it was written, with the spaces and comments before it.
	source string
}

// Is reports whether the token is a word, in any letter case and without quotes. The parser need not know the word.
func (t Token) Is(word string) bool {
	return strings.EqualFold(t.Value, word) && strings.HasSuffix(t.source, t.Value)
}

// Tokens makes the tokens of some SQL that is to be put into a statement.
func Tokens(text string) []Token {
	tokens, _ := tokenize(" "+text+" ", sqlparser.ParserOptions{})
	return append(tokens, Token{Kind: sqlparser.COMMENT, source: " "})
}

// tokenize reads the first statement of text, and returns what follows its last token.
func tokenize(text string, options sqlparser.ParserOptions) (tokens []Token, rest string) {
	rest = eachToken(text, options, func(token Token) { tokens = append(tokens, token) })
	return tokens, rest
}

// eachToken is tokenize for a text whose tokens may be too many to keep.
func eachToken(text string, options sqlparser.ParserOptions, visit func(Token)) (rest string) {
	scanner := newScanner(text, options)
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
			visit(Token{Kind: kind, Value: string(value), source: text[start:end]})
			start = end
		}
	}
}

// restate applies the hook Tokens to the first statement of text.
func restate(text string, options sqlparser.ParserOptions) (_ string, err error) {
	if len(text) > maxRestatedBytes {
		return text, nil
	}
	tokens, rest := tokenize(text, options)
	for i := range corrections {
		if hook := corrections[i].Tokens; hook != nil {
			if tokens, err = hook(tokens); err != nil {
				return "", err
			}
		}
	}
	return textOf(tokens) + rest, nil
}

func textOf(tokens []Token) string {
	var text strings.Builder
	for _, token := range tokens {
		text.WriteString(token.source)
	}
	return text.String()
}

// newScanner finds no token in a text that is not safe to scan, which the parser then refuses.
func newScanner(text string, options sqlparser.ParserOptions) *sqlparser.Tokenizer {
	if limits.CheckRuns(text, options.AnsiQuotes) != nil {
		text = ""
	}
	if options.AnsiQuotes {
		return sqlparser.NewStringTokenizerForAnsiQuotes(text)
	}
	return sqlparser.NewStringTokenizer(text)
}
