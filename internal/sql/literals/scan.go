// Package literals takes the constants out of an INSERT that lists its rows, and out of an UPDATE or a DELETE that
// names its rows by their values. The parser and the planner get only a sample, with the first row or the first value
// of a list, and so still decide everything that is not a constant. Their work then serves every statement of that
// shape.
//
// The package raises no error of its own. At anything unusual it declines, before a row has been written, and the
// whole statement goes the general way.
package literals

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Write is a statement whose constants have been found. It is immutable.
type Write struct {
	// Length is where the statement ends: at a semicolon, or with the text.
	Length int
	// Shape is the statement without its constants, and with one row in place of a list.
	Shape string
	// Repeatable is set if the expressions in Shape are known to keep nothing of the statement that ran them.
	Repeatable bool
	// Rows are those of an INSERT.
	Rows List
	// Assigned has the value of each assignment of an UPDATE, or an empty list if that is not a constant.
	Assigned []List
	// Compared has the values of each condition of the WHERE clause, all of which must hold. Only one has several.
	Compared []List

	source lexer
	// parts has the start of each part of Rows but the first.
	parts []List
	// The sample lacks this part of the text. No placeholder follows it, unless it is empty.
	cutStart, cutEnd int
	cutPlaceholders  int
}

// List is some constants, or rows of them, in the text of a Write.
type List struct {
	Count int
	// at is where the first begins, after so many placeholders.
	at, placeholders int
}

// PartSize is how many rows a part has, except for the last.
const PartSize = 16

// Part gives the part of Rows that begins with a row, whose number must be a multiple of PartSize.
func (w *Write) Part(first int) List {
	part := w.Rows
	if first > 0 {
		part = w.parts[first/PartSize-1]
	}
	part.Count = min(w.Rows.Count-first, PartSize)
	return part
}

// Sample gives the statement with only the first of its rows or listed values, and the bindings that are left.
func (w *Write) Sample() (string, map[string]sqlparser.Expr) {
	bindings := make(map[string]sqlparser.Expr)
	for i := range w.source.placeholders - w.cutPlaceholders {
		bindings[placeholderName(i+1)] = w.source.bindings[placeholderName(i+1)]
	}
	return strings.Clone(w.source.text[:w.cutStart] + w.source.text[w.cutEnd:w.Length]), bindings
}

// SampleSize is the length of the sample's text.
func (w *Write) SampleSize() int { return w.Length - (w.cutEnd - w.cutStart) }

// Scan reads the first statement of a text, or returns nil. Only the parser can tell whether it is valid, by its sample.
func Scan(text string, ansiQuotes bool, bindings map[string]sqlparser.Expr) *Write {
	s := scanner{lexer: lexer{text: text, ansiQuotes: ansiQuotes, bindings: bindings}}
	s.write.Repeatable = true
	if s.skipComments(); !s.statement() {
		return nil
	}
	if !s.isAtEnd() || s.placeholders != len(bindings) || !s.write.Repeatable && s.write.cutEnd == 0 {
		return nil
	}
	if s.write.cutPlaceholders > 0 && s.placeholders != s.placeholdersThroughCut {
		return nil
	}
	write := s.write
	write.Length, write.Shape, write.source = s.at, string(s.shape), s.lexer
	return &write
}

// scanner makes a Write. Its methods report false to decline.
type scanner struct {
	lexer
	write Write
	// shape is that of the text before shaped.
	shape                  []byte
	shaped                 int
	placeholdersThroughCut int
	// lastCalled spares each row the search for its function.
	lastCalled struct {
		name string
		arity
	}
}

func (s *scanner) statement() bool {
	s.shaped = s.at // a comment may differ each time, as with the ID of a trace
	switch {
	case s.skipWord("insert"), s.skipWord("replace"):
		s.skipWord("ignore")
		s.skipWord("into")
		return s.name() && s.insert()
	case s.skipWord("update"):
		return s.name() && s.skipWord("set") && s.assignments() && s.where()
	case s.skipWord("delete"):
		return s.skipWord("from") && s.name() && s.where()
	}
	return false
}

// isAtEnd completes the shape.
func (s *scanner) isAtEnd() bool {
	s.shape = append(s.shape, s.text[s.shaped:s.at]...)
	s.skipComments()
	return s.at == len(s.text) || s.peek() == ';'
}

func (s *scanner) insert() bool {
	if !s.columns() || !s.skipWord("values") && !s.skipWord("value") {
		return false
	}
	width, rows := -1, 0
	s.write.Rows = s.list(func() bool {
		if rows > 0 && rows%PartSize == 0 {
			s.write.parts = append(s.write.parts, s.rest(0))
		}
		rows++
		count := 0
		for more := s.skip('('); more; more = s.skip(',') {
			if count++; s.constant(0) == unknown {
				return false
			}
		}
		if width < 0 {
			width = count
		}
		return count > 0 && count == width && s.skip(')')
	})
	s.shape = append(s.shape, strings.Repeat(",", max(width, 0))...)
	if s.write.Rows.Count == 0 || s.skipWord("as") && (!s.name() || !s.columns()) {
		return false
	}
	if !s.skipWord("on") {
		return true
	}
	more := s.skipWord("duplicate") && s.skipWord("key") && s.skipWord("update")
	for more && s.name() && s.skip('=') && s.expression() {
		if !s.skip(',') {
			return true
		}
	}
	return false
}

// columns passes over a list of them, if there is one.
func (s *scanner) columns() bool {
	if !s.skip('(') {
		return true
	}
	for s.name() {
		if !s.skip(',') {
			return s.skip(')')
		}
	}
	return false
}

func (s *scanner) assignments() bool {
	for s.name() && s.skip('=') {
		s.take(spaces)
		start := s.lexer
		found := s.constant(0)
		if after := s.lexer; found != unknown && found != byDefault && (after.skip(',') || after.skipWord("where")) {
			s.write.Assigned = append(s.write.Assigned, s.takeOut(start, 1))
		} else if s.lexer = start; s.expression() {
			s.write.Assigned = append(s.write.Assigned, List{})
		} else {
			return false
		}
		if !s.skip(',') {
			return true
		}
	}
	return false
}

func (s *scanner) where() bool {
	isCompared := func() bool {
		found := s.next().kind
		return found == integer || found == text || found == hexadecimal
	}
	for more := s.skipWord("where"); more && s.name(); {
		var values List
		if s.skip('=') {
			if start := s.lexer; isCompared() {
				values = s.takeOut(start, 1)
			}
		} else if s.skipWord("in") && s.skip('(') {
			if values = s.list(isCompared); !s.skip(')') {
				return false
			}
		}
		if values.Count == 0 {
			return false
		}
		if s.write.Compared = append(s.write.Compared, values); !s.skipWord("and") {
			return true
		}
	}
	return false
}

// list reads items between commas. It returns an empty List to decline.
func (s *scanner) list(item func() bool) List {
	start := s.lexer
	if !item() {
		return List{}
	}
	count, afterFirst := 1, s.lexer
	for ; s.skip(','); count++ {
		if s.write.cutEnd != 0 || !item() {
			return List{}
		}
	}
	if count > 1 {
		s.write.cutStart, s.write.cutEnd = afterFirst.at, s.at
		s.write.cutPlaceholders, s.placeholdersThroughCut = s.placeholders-afterFirst.placeholders, s.placeholders
	}
	return s.takeOut(start, count)
}

// takeOut leaves what has been read since start out of the shape.
func (s *scanner) takeOut(start lexer, count int) List {
	const usualShape = 128
	if s.shape == nil {
		s.shape = make([]byte, 0, usualShape)
	}
	s.shape, s.shaped = append(append(s.shape, s.text[s.shaped:start.at]...), '?'), s.at
	return start.rest(count)
}

// constant reads one, which may be a call with constants for its arguments.
func (s *scanner) constant(depth int) kind {
	const maxDepth = 3
	t := s.next()
	if t.kind != call {
		return t.kind
	}
	if s.lastCalled.name != t.text || t.text == "" {
		takes, known := functions[strings.ToLower(t.text)]
		if !known {
			return unknown
		}
		s.lastCalled.name, s.lastCalled.arity = t.text, takes
	}
	takes, count := s.lastCalled.arity, 0
	for more := true; more; more = s.skip(',') {
		if count++; depth == maxDepth {
			return unknown
		} else if found := s.constant(depth + 1); found == unknown || found == byDefault || found == null || found == clock {
			return unknown
		}
	}
	if count < takes.fewest || count > takes.most || !s.skip(')') {
		return unknown
	}
	return call
}

// expression passes over what stays in the shape, as far as a comma, a WHERE, a comment or the statement's end.
func (s *scanner) expression() bool {
	if s.skipClock() {
		return true
	}
	for depth := 0; ; {
		s.take(spaces)
		switch c, rest := s.peek(), s.text[s.at:]; {
		case rest == "" || c == ';' || c == ',' && depth == 0 || strings.HasPrefix(rest, "/*"):
			return depth == 0
		case c == '\'' || c == '"' && !s.ansiQuotes:
			if s.quoted(text).kind == unknown {
				return false
			}
		case s.skipWord("where"):
			s.at -= len("where")
			return depth == 0
		case s.skipWord("select"), s.skipWord("table"), s.skipWord("returning"):
			return false
		case letters[c] || c == '`' || c == '"':
			if !s.name() {
				return false
			}
			if name := rest[:len(rest)-len(s.text[s.at:])]; s.skip('(') {
				depth++
				s.write.Repeatable = s.write.Repeatable && isAmong(repeatable, name)
			} else if isAmong(momentary, name) {
				s.write.Repeatable = false
			}
		case c == '(':
			depth++
			s.at++
		case c == ')':
			depth--
			s.at++
		case strings.IndexByte("+-*/%=<>!&|^,", c) < 0, strings.HasPrefix(rest, "--"), strings.HasPrefix(rest, "//"):
			return false
		default:
			s.at++
		}
	}
}

// skipClock passes over an expression that is only the statement's time, which is read anew at each evaluation.
func (s *scanner) skipClock() bool {
	l := s.lexer
	if !l.skipWord("now") && !l.skipWord("current_timestamp") {
		return false
	}
	if l.skip('(') {
		if l.take(digits); !l.skip(')') {
			return false
		}
	}
	if after := l; !after.skip(',') && !after.skip(';') && !after.skipWord("where") && after.at < len(l.text) {
		return false
	}
	s.lexer = l
	return true
}

// name passes over a word or a quoted name, with one qualifier at most.
func (s *scanner) name() bool {
	s.take(spaces)
	for range 2 {
		if quote := s.peek(); quote == '`' || quote == '"' && s.ansiQuotes {
			name, _, closed := strings.Cut(s.text[s.at+1:], s.text[s.at:s.at+1])
			if !closed || strings.Contains(name, `\`) {
				return false
			}
			s.at += len(name) + len("``")
		} else if s.take(letters) == "" {
			return false
		}
		if s.peek() != '.' {
			return true
		}
		s.at++
	}
	return false
}

// skipComments passes over spaces, and over the comments that are neither hints nor code.
func (s *scanner) skipComments() {
	for {
		s.take(spaces)
		rest, opened := strings.CutPrefix(s.text[s.at:], "/*")
		if !opened || strings.HasPrefix(rest, "!") || strings.HasPrefix(rest, "M!") || strings.HasPrefix(rest, "+") {
			return
		}
		comment, _, closed := strings.Cut(rest, "*/")
		if !closed {
			return
		}
		s.at += len(comment) + len("/**/")
	}
}
