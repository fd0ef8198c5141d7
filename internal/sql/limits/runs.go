package limits

import (
	"fmt"
	"strings"
)

// maxCopied bounds the bytes that the tokenizer copies to join adjacent literals, each once for every one before it.
const maxCopied = 1 << 30

var errLongRun = fmt.Errorf("the statement is too deep: it has too many string literals or NOTs in a row; "+
	"at most %d short ones may follow each other", maxChain)

// CheckRuns must precede any use of the tokenizer, which calls itself for each of a run of string literals, and for
// each of a run of the words NOT and FOR. It finds literals and comments just where the tokenizer does.
func CheckRuns(text string, ansiQuotes bool) error {
	if len(text) <= maxChain {
		return nil
	}
	var r runs
	if r.scan(text, ansiQuotes); r.tooLong() {
		return errLongRun
	}
	return nil
}

type runs struct{ length, copied int }

func (r *runs) tooLong() bool { return r.length > maxChain || r.copied > maxCopied }

func (r *runs) scan(text string, ansiQuotes bool) {
	for text != "" && !r.tooLong() {
		switch c := text[0]; {
		case c == ' ' || c == '\n' || c == '\r' || c == '\t':
			text = text[1:]
		case c == '\'' || c == 0 || c == '"' && !ansiQuotes: // the tokenizer takes a zero byte for a quote too
			size := literalSize(text)
			r.copied += r.length * size
			r.length++
			text = text[size:]
		case strings.HasPrefix(text, "/*"):
			var comment string
			comment, text, _ = strings.Cut(text[2:], "*/")
			if code, runs := strings.CutPrefix(strings.TrimPrefix(comment, "M"), "!"); runs {
				r.scan(strings.TrimLeft(code, "0123456789"), false)
			}
		case isWordByte(c):
			word := leadingWord(text)
			text = text[len(word):]
			if r.length++; !strings.EqualFold(word, "not") && !strings.EqualFold(word, "for") {
				r.length = 0
			}
		case c == '@' && mayHideQuote(text):
			r.length = len(text) / 2 // as if all the rest were one run
			return
		default:
			r.length, text = 0, afterSign(text)
		}
	}
}

func literalSize(text string) int {
	for i := 1; i < len(text); i++ {
		switch {
		case text[i] == '\\', text[i] == text[0] && i+1 < len(text) && text[i+1] == text[0]:
			i++
		case text[i] == text[0]:
			return i + 1
		}
	}
	return len(text)
}

// afterSign skips a quoted name, a comment to the end of its line, or else one byte.
func afterSign(text string) (rest string) {
	switch {
	case text[0] == '`' || text[0] == '"':
		_, rest, _ = strings.Cut(text[1:], text[:1])
	case text[0] == '#' || strings.HasPrefix(text, "--") || strings.HasPrefix(text, "//"):
		_, rest, _ = strings.Cut(text, "\n")
	default:
		rest = text[1:]
	}
	return rest
}

// mayHideQuote is for the name of a variable. Depending on what precedes it, the tokenizer may take a quote for a
// letter of that name.
func mayHideQuote(text string) bool {
	const plain = wordBytes + ". "
	name, system := strings.CutPrefix(text[1:], "@")
	for name = strings.TrimLeft(name, wordBytes+"."); strings.HasPrefix(name, "`"); {
		var closed bool
		if name, closed = strings.CutPrefix(strings.TrimLeft(name[1:], plain), "`"); !closed {
			return true
		}
		name = strings.TrimLeft(name, wordBytes+".")
	}
	return system && (strings.HasPrefix(name, "'") || strings.HasPrefix(name, `"`))
}

const wordBytes = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"

func isWordByte(c byte) bool { return strings.IndexByte(wordBytes, c) >= 0 }

func leadingWord(text string) string {
	size := 0
	for size < len(text) && isWordByte(text[size]) {
		size++
	}
	return text[:size]
}
