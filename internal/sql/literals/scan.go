// Package literals reads the rows of an INSERT that lists many constants, without the parser and the planner. Those
// get the statement with its first row alone, and so still decide everything that is not a value.
//
// The package raises no error or warning of its own. At anything unusual it declines, before a row has been written,
// and the whole statement then goes the general way.
package literals

import (
	"strings"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

type kind uint8

const (
	null kind = iota
	truth
	falsehood
	integer
	// fraction is a number with a point or an exponent.
	fraction
	text
	// binaryText is a text after _binary.
	binaryText
	hexadecimal
	parameter
	// byDefault is the word DEFAULT, and now is NOW() or CURRENT_TIMESTAMP.
	byDefault
	now
	// call is a function, whose arguments are the tokens that follow.
	call
)

// token is a value, or the start of one.
type token struct {
	// text is a number, a function's name in lower case, the digits of bytes, or what stands between quotes.
	text string
	// number is how many arguments a call has, or the number of a parameter.
	number int32
	kind   kind
	// quote is 0 if text has no escapes. doubled is set if the quote stands doubled in it.
	quote   byte
	doubled bool
}

// A page is the work of one goroutine. It ends with the row that gives it so many bytes of the text, or tokens.
const (
	pageBytes  = 32 << 10
	pageTokens = 1024
)

// maxNesting bounds the calls within calls.
const maxNesting = 3

// Rows is the list of an INSERT. It is immutable.
type Rows struct {
	pages []page
	// count is the number of rows, and width that of the values in each.
	count, width int
	// firstParameters counts those in the first row.
	firstParameters int
}

type page struct {
	tokens     []token
	rows, size int
}

// Split is a text that begins with an INSERT or a REPLACE, in three parts.
type Split struct {
	// Head ends with the first row, and Tail is all that follows the last.
	Head, Tail string
	Rows       *Rows
}

// Scan finds at least two rows of one width in the first statement of a text, or reports false. The parser must confirm
// that Head and Tail together are an INSERT of one row.
func Scan(statement string, ansiQuotes bool) (Split, bool) {
	s := scanner{text: statement, ansiQuotes: ansiQuotes}
	if !s.skipHead() {
		return Split{}, false
	}
	rows, headEnd := &Rows{}, 0
	current, pageStart := page{}, s.at
	for more := true; more; more = s.skip(',') {
		width := s.list(0)
		if rows.count == 0 {
			rows.width, rows.firstParameters, headEnd = width, int(s.parameters), s.at
		}
		if width == 0 || width != rows.width {
			return Split{}, false
		}
		rows.count++
		current.rows++
		current.tokens, current.size = s.tokens, s.at-pageStart
		if current.size >= pageBytes || len(s.tokens) >= pageTokens {
			rows.pages = append(rows.pages, current)
			current, pageStart = page{}, s.at
			s.tokens = make([]token, 0, len(s.tokens)+rows.width)
		}
	}
	if current.rows > 0 {
		rows.pages = append(rows.pages, current)
	}
	return Split{statement[:headEnd], statement[s.at:], rows}, rows.count > 1
}

type scanner struct {
	text       string
	at         int
	ansiQuotes bool
	parameters int32
	tokens     []token
}

// peek gives 0 at the end of the text.
func (s *scanner) peek() byte {
	if s.at < len(s.text) {
		return s.text[s.at]
	}
	return 0
}

func (s *scanner) take(in func(byte) bool) string {
	start := s.at
	for s.at < len(s.text) && in(s.text[s.at]) {
		s.at++
	}
	return s.text[start:s.at]
}

// skip passes over spaces, and then over a sign if that comes next.
func (s *scanner) skip(sign byte) bool {
	s.take(isSpace)
	if s.peek() != sign {
		return false
	}
	s.at++
	return true
}

// skipHead passes over all that stands before the first row. It knows only names and plain comments.
func (s *scanner) skipHead() bool {
	for words, depth := 0, 0; ; {
		s.take(isSpace)
		switch c, rest := s.peek(), s.text[s.at:]; {
		case isWord(c):
			word := s.take(isWord)
			if words++; words == 1 && !strings.EqualFold(word, "insert") && !strings.EqualFold(word, "replace") {
				return false
			}
			if depth == 0 && (strings.EqualFold(word, "values") || strings.EqualFold(word, "value")) {
				return true
			}
		case strings.HasPrefix(rest, "/* "):
			if !s.skipThrough(len("/*"), "*/") {
				return false
			}
		case words == 0:
			return false
		case c == '`' || c == '"' && s.ansiQuotes:
			if !s.skipThrough(1, rest[:1]) {
				return false
			}
		case c == '(':
			depth++
			s.at++
		case c == ')':
			depth--
			s.at++
		case c == ',' || c == '.':
			s.at++
		default:
			return false
		}
	}
}

func (s *scanner) skipThrough(opening int, closing string) bool {
	length := strings.Index(s.text[s.at+opening:], closing)
	s.at += opening + length + len(closing)
	return length >= 0
}

// list reads values in parentheses and counts them. It returns 0 to give up.
func (s *scanner) list(nesting int) (count int) {
	if nesting > maxNesting || !s.skip('(') {
		return 0
	}
	for s.value(nesting) {
		if count++; s.skip(')') {
			return count
		} else if !s.skip(',') {
			break
		}
	}
	return 0
}

// value reads one. Whatever could continue it makes list give up.
func (s *scanner) value(nesting int) bool {
	s.take(isSpace)
	switch c := s.peek(); {
	case c == '\'' || c == '"':
		return s.quoted(text)
	case isDigit(c) || c == '-':
		return s.number()
	case c == '?':
		s.at++
		s.parameters++
		return s.add(token{kind: parameter, number: s.parameters})
	}
	switch word := s.take(isWord); {
	case strings.EqualFold(word, "null"):
		return s.add(token{kind: null})
	case strings.EqualFold(word, "true"):
		return s.add(token{kind: truth})
	case strings.EqualFold(word, "false"):
		return s.add(token{kind: falsehood})
	case strings.EqualFold(word, "default"):
		return nesting == 0 && s.add(token{kind: byDefault})
	case strings.EqualFold(word, "now"), strings.EqualFold(word, "current_timestamp"):
		isCalled := strings.HasPrefix(s.text[s.at:], "()")
		if isCalled {
			s.at += len("()")
		}
		return nesting == 0 && (isCalled || len(word) > len("now")) && s.add(token{kind: now})
	case strings.EqualFold(word, "_binary"):
		s.take(isSpace)
		return s.peek() == '\'' && s.quoted(binaryText)
	case strings.EqualFold(word, "x") && s.peek() == '\'':
		s.at++
		digits := s.take(isHex)
		closed := s.peek() == '\''
		s.at++
		return closed && len(digits)%2 == 0 && s.add(token{kind: hexadecimal, text: digits})
	default:
		return s.peek() == '(' && s.call(strings.ToLower(word), nesting)
	}
}

func (s *scanner) add(t token) bool {
	s.tokens = append(s.tokens, t)
	return true
}

func (s *scanner) call(name string, nesting int) bool {
	if fit.Reader(name) == nil {
		return false
	}
	position := len(s.tokens)
	s.add(token{kind: call, text: name})
	arguments := s.list(nesting + 1)
	s.tokens[position].number = int32(arguments)
	return arguments > 0
}

func (s *scanner) number() bool {
	start, found := s.at, integer
	if strings.HasPrefix(s.text[s.at:], "0x") {
		s.at += len("0x")
		digits := s.take(isHex)
		return digits != "" && len(digits)%2 == 0 && s.add(token{kind: hexadecimal, text: digits})
	}
	if s.peek() == '-' {
		s.at++
	}
	complete := s.take(isDigit) != ""
	if s.peek() == '.' {
		s.at++
		found, complete = fraction, s.take(isDigit) != "" && complete
	}
	if s.peek()|0x20 == 'e' {
		if s.at++; s.peek() == '+' || s.peek() == '-' {
			s.at++
		}
		found, complete = fraction, s.take(isDigit) != "" && complete
	}
	return complete && s.add(token{kind: found, text: s.text[start:s.at]})
}

// quoted looks only at the quotes, and leaves the escapes to the goroutine that converts the text.
func (s *scanner) quoted(found kind) bool {
	t, start := token{kind: found, quote: s.peek()}, s.at+1
	if t.quote == '"' && s.ansiQuotes {
		return false
	}
	for s.at = start; ; {
		length := strings.IndexByte(s.text[s.at:], t.quote)
		if length < 0 {
			return false
		}
		end := s.at + length
		backslashes := length - len(strings.TrimRight(s.text[s.at:end], `\`))
		s.at = end + 1
		switch {
		case backslashes%2 == 1:
		case s.peek() == t.quote:
			t.doubled = true
			s.at++
		default:
			t.text = s.text[start:end]
			return s.add(t)
		}
	}
}

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }
func isDigit(c byte) bool { return '0' <= c && c <= '9' }
func isHex(c byte) bool   { return hexDigits[c] }
func isWord(c byte) bool  { return 'a' <= c|0x20 && c|0x20 <= 'z' || isDigit(c) || c == '_' }

// hexDigits spares random digits a branch that cannot be predicted.
var hexDigits = func() (is [256]bool) {
	for _, c := range "0123456789abcdefABCDEF" {
		is[c] = true
	}
	return is
}()
