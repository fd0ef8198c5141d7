package fastpath

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

const (
	maxText, maxShape = 128 << 10, 2048
	// maxListed bounds the values that a statement's lists have beyond their second.
	maxListed = 4096
	// These stand in a shape for any comment.
	blockComment, lineComment = "/**/", "#\n"
	spaces                    = " \t\r\n"
	// anyRevision stands in a shape for a name such as `db/branch`.
	anyRevision = "/"
)

// literal is a value that the shape of a statement leaves out.
type literal struct {
	text string
	// number and bytes are false for a text.
	number, bytes bool
	// written is how the statement spells it.
	written string
	// more are those that follow the second value of an IN. So lists of all lengths share a shape.
	more []literal
}

// Scanner reduces statements to their shapes. Its buffers serve one statement at a time.
type Scanner struct {
	shape    []byte
	literals []literal
	// listed has the more of all the literals. listEnd is where the shape has just had the second value of an IN.
	listed   []literal
	listEnd  int
	revision string
	// first is the statement scanned, and rest is those that follow it.
	first, rest string
}

// scan replaces each number, string and parameter with ?, and one qualified name with anyRevision. It knows only the
// plainest tokens and gives up at any other, so that a shape parses the way that its statement does.
func (s *Scanner) scan(text string, params map[string]*querypb.BindVariable) bool {
	s.Forget()
	if text = strings.TrimLeft(text, spaces); len(text) > maxText {
		return false
	}
	start := afterComments(text)
	if len(text)-start < 3 || !strings.EqualFold(text[start:start+2], "se") {
		return false
	}
	s.first = text
	used := 0
	for i := start; i < len(text); {
		c, n := text[i], 1
		switch {
		case isWord(c) && !isDigit(c):
			n = span(text[i:], isWord)
			s.shape = append(s.shape, text[i:i+n]...)
		case c == '`':
			n = s.quotedName(text[i:])
		case c == ';':
			s.first, s.rest = text[:i], strings.TrimRight(text[i+1:], "; \t\r\n")
			return used == len(params)
		case strings.IndexByte(" \t\r\n,()*=<>.!", c) >= 0:
			s.shape = append(s.shape, c)
		case c == '-' && strings.HasPrefix(text[i:], "->"):
			s.shape = append(s.shape, c)
		case c == '/' || c == '#' || strings.HasPrefix(text[i:], "--"):
			var mark string
			n, mark = comment(text[i:])
			s.shape = append(s.shape, mark...)
		case i > 0 && (isWord(text[i-1]) || text[i-1] == '.'):
			return false
		case c == '?':
			used++
			n = s.parameter(params["v"+strconv.Itoa(used)])
		case c == '\'':
			n = s.quotedText(text[i:])
		default:
			n = s.number(text[i:])
		}
		if n == 0 || len(s.shape) > maxShape || len(s.listed) > maxListed {
			return false
		}
		i += n
	}
	return used == len(params)
}

// Forget lets go of the statement, and of what a long list took, since each connection has a Scanner.
func (s *Scanner) Forget() {
	const mostKept = 512
	clear(s.literals)
	if clear(s.listed); cap(s.listed) > mostKept {
		s.listed = nil
	}
	*s = Scanner{shape: s.shape[:0], literals: s.literals[:0], listed: s.listed[:0]}
}

func afterComments(text string) (at int) {
	for {
		n, _ := comment(text[at:])
		if n == 0 {
			return at
		}
		at = len(text) - len(strings.TrimLeft(text[at+n:], spaces))
	}
}

func hasComment(shape string) bool {
	return strings.Contains(shape, blockComment) || strings.Contains(shape, lineComment[:1])
}

// Each of the following returns the length of its token, or 0 to give up.

// comment takes one that is neither a hint nor code.
func comment(text string) (n int, mark string) {
	switch {
	case strings.HasPrefix(text, "/*"):
		body, _, closed := strings.Cut(text[len("/*"):], "*/")
		if !closed || strings.HasPrefix(body, "+") || strings.HasPrefix(strings.TrimPrefix(body, "M"), "!") {
			return 0, ""
		}
		n, mark = len(body)+len(blockComment), blockComment
	case strings.HasPrefix(text, "#"), strings.HasPrefix(text, "-- "):
		line, _, _ := strings.Cut(text, "\n")
		n, mark = min(len(line)+1, len(text)), lineComment
	}
	if strings.IndexByte(text[:n], 0) >= 0 || !utf8.ValidString(text[:n]) {
		return 0, ""
	}
	return n, mark
}

func (s *Scanner) quotedName(text string) int {
	n := strings.IndexByte(text[1:], '`') + 2
	if n < 3 || strings.HasPrefix(text[n:], "`") || !utf8.ValidString(text[:n]) {
		return 0
	}
	name := text[1 : n-1]
	if strings.Contains(name, "/") {
		if s.revision != "" && s.revision != name || !strings.HasPrefix(text[n:], ".") {
			return 0
		}
		s.revision, name = name, anyRevision
	}
	s.shape = append(append(append(s.shape, '`'), name...), '`')
	return n
}

func (s *Scanner) quotedText(text string) int {
	n := strings.IndexAny(text[1:], `'\`) + 2
	if n < 2 || text[n-1] != '\'' || n < len(text) && text[n] == '\'' {
		return 0
	}
	s.add(literal{text: text[1 : n-1], written: text[:n]})
	return n
}

// number takes an integer, or a decimal with digits on both sides of its point.
func (s *Scanner) number(text string) int {
	digits := strings.TrimPrefix(text, "-")
	whole := span(digits, isDigit)
	n := len(text) - len(digits) + whole
	if n+1 < len(text) && text[n] == '.' && isDigit(text[n+1]) {
		n += 1 + span(text[n+1:], isDigit)
	}
	padded := whole > 1 && digits[0] == '0' || text[:n] == "-0"
	if whole == 0 || padded || n < len(text) && (isWord(text[n]) || text[n] == '.') {
		return 0
	}
	s.add(literal{text: text[:n], number: true, written: text[:n]})
	return n
}

func (s *Scanner) parameter(param *querypb.BindVariable) int {
	number := sqltypes.IsIntegral(param.GetType())
	// A float that looks like an integer must not be taken for one, since it compares with less precision.
	number = number || sqltypes.IsFloat(param.GetType()) && bytes.ContainsRune(param.Value, '.')
	// Bytes are only ever compared with a text here, which makes a text of them.
	if !number && !sqltypes.IsText(param.GetType()) && !sqltypes.IsBinary(param.GetType()) {
		return 0
	}
	s.add(literal{text: string(param.Value), number: number, bytes: sqltypes.IsBinary(param.GetType()), written: "?"})
	return 1
}

func (s *Scanner) add(l literal) {
	if s.listEnd > 0 && string(bytes.Trim(s.shape[s.listEnd:], spaces)) == "," {
		second := &s.literals[len(s.literals)-1]
		s.shape, s.listed = s.shape[:s.listEnd], append(s.listed, l)
		second.more = s.listed[len(s.listed)-len(second.more)-1:]
		return
	}
	s.literals, s.shape, s.listEnd = append(s.literals, l), append(s.shape, '?'), 0
	if opensList(s.shape) {
		s.listEnd = len(s.shape)
	}
}

// opensList reports whether a shape ends in the word IN, a parenthesis and two values.
func opensList(shape []byte) bool {
	for _, sign := range []byte("?,?(") {
		if len(shape) == 0 || shape[len(shape)-1] != sign {
			return false
		}
		shape = bytes.TrimRight(shape[:len(shape)-1], spaces)
	}
	word := len(shape) - len("in")
	return word > 0 && bytes.EqualFold(shape[word:], []byte("in")) && !isWord(shape[word-1])
}

func span(text string, in func(byte) bool) int {
	n := 0
	for n < len(text) && in(text[n]) {
		n++
	}
	return n
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isWord(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || isDigit(c) || c == '_' || c == '@'
}
