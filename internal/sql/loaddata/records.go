package loaddata

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxRecord bounds one line of a file, so that a missing terminator or an open quote cannot fill memory.
const maxRecord = 64 << 20

// format is the FIELDS and LINES clauses. quote and escape have at most one byte.
type format struct {
	fieldEnd, lineStart, lineEnd string
	quote, escape                string
	// endsInBytes says that the last field of a line is no text, so that a CR there is as likely as any other byte.
	endsInBytes bool
	// endsWithoutCR says that a CR before a line's LF cannot be part of its last value, which is a number or the like.
	endsWithoutCR bool
}

func (f format) endsInNewline() bool { return f.lineEnd == "\n" || f.lineEnd == "\r\n" }

func (f format) alwaysTakesEither() bool { return f.lineEnd == "\n" && f.endsWithoutCR }

// records splits a file by MySQL's rules, but for one thing: LF and CRLF stand for each other after a closing quote,
// and in a file of text whose lines do not end as the statement says. CRLF also stands for LF where the CR cannot be data.
type records struct {
	format
	in *bufio.Reader
	// line counts the records begun.
	line int

	// takesEither holds until a line that is not blank is known to end in lineEnd. newline ended the last one.
	takesEither    bool
	newline        string
	hasLookedAhead bool

	size    int
	special [256]bool
	// ordinary reports that the format lets splitLine do most of the work.
	ordinary bool
}

// sheet is the fields of some records, in flat memory.
type sheet struct {
	text   []byte
	fields []field
}

// field is a part of a sheet's text, or NULL.
type field struct {
	start, end int32
	null       bool
}

func (s *sheet) bytes(f field) []byte { return s.text[f.start:f.end] }

// value gives a string or nil. text is the sheet's.
func (f field) value(text string) any {
	if f.null {
		return nil
	}
	return text[f.start:f.end]
}

func newRecords(in io.Reader, f format) (*records, error) {
	if f.fieldEnd == "" || f.lineEnd == "" || max(len(f.fieldEnd), len(f.lineEnd), len(f.lineStart)) > 255 {
		return nil, errors.New("LOAD DATA needs field and line terminators of 1 to 255 bytes")
	}
	if f.escape == f.quote {
		f.escape = "" // doubling the quote is always understood
	}
	r := &records{format: f, in: bufio.NewReaderSize(in, 64<<10)}
	r.takesEither = f.alwaysTakesEither() || f.endsInNewline() && !f.endsInBytes
	for _, mark := range []string{f.fieldEnd, f.lineEnd, f.quote, f.escape, "\r", "\n"} {
		if mark != "" {
			r.special[mark[0]] = true
		}
	}
	r.ordinary = f.endsInNewline() && len(f.fieldEnd) == 1 &&
		!strings.ContainsAny(f.fieldEnd, "\r\n"+f.quote+f.escape) &&
		!strings.ContainsAny(f.quote+f.escape, "\r\n")
	return r, nil
}

// lookAhead lets the lines in the first buffer decide on takesEither, before any is given out. It waits for more of the
// file only while those that have come leave that open.
func (r *records) lookAhead() {
	if r.hasLookedAhead || r.alwaysTakesEither() {
		return
	}
	r.hasLookedAhead = true
	for wanted := 1; r.takesEither; wanted = min(2*r.in.Buffered(), r.in.Size()) {
		_, ended := r.in.Peek(wanted)
		head, _ := r.in.Peek(r.in.Buffered())
		trial := *r
		trial.in = bufio.NewReader(bytes.NewReader(head))
		for err := error(nil); err == nil && trial.takesEither; {
			err = trial.next(&sheet{})
		}
		if r.takesEither = trial.takesEither; ended != nil || len(head) == r.in.Size() {
			return
		}
	}
}

// next appends the fields of a record. It returns io.EOF after the last.
func (r *records) next(s *sheet) error {
	r.lookAhead()
	for r.lineStart != "" && !r.skip(r.lineStart) {
		if _, err := r.in.ReadByte(); err != nil {
			return err
		}
	}
	if _, err := r.in.Peek(1); err != nil {
		return err
	}
	r.line++
	if r.ordinary && r.splitLine(s) {
		return nil
	}
	r.size, r.newline = 0, ""
	for first := len(s.fields); ; {
		start := len(s.text)
		null, last, err := r.field(s)
		if err != nil {
			return fmt.Errorf("line %d of the file: %w", r.line, err)
		}
		s.fields = append(s.fields, field{int32(start), int32(len(s.text)), null})
		if last {
			blank := len(s.fields) == first+1 && len(s.text) == start
			r.takesEither = r.takesEither && (blank || r.newline != r.lineEnd || r.alwaysTakesEither())
			return nil
		}
	}
}

// skipLine passes over a line that is ignored, and counts its carriage returns. As in MySQL, an escape hides the line's
// end, while quotes and LINES STARTING BY mean nothing there.
func (r *records) skipLine() (returns int, _ error) {
	r.lookAhead()
	r.line++
	for !r.skipLineEnd(r.takesEither) {
		r.skip(r.escape)
		b, err := r.in.ReadByte()
		if errors.Is(err, io.EOF) && returns > 1 {
			break
		} else if err != nil {
			return 0, err
		} else if b == '\r' {
			returns++
		}
	}
	return returns, nil
}

// splitLine is a shortcut for a record that is one line in the buffer, and has no escapes or doubled quotes.
// It leaves any other alone.
func (r *records) splitLine(s *sheet) bool {
	buffered, _ := r.in.Peek(r.in.Buffered())
	length := bytes.IndexByte(buffered, '\n')
	if length < 0 {
		_, _ = r.in.Peek(len(buffered) + 1) // which reads what has come since
		buffered, _ = r.in.Peek(r.in.Buffered())
		if length = bytes.IndexByte(buffered, '\n'); length < 0 {
			return false
		}
	}
	line, newline := buffered[:length], "\n"
	if bytes.HasSuffix(line, []byte{'\r'}) && (r.takesEither || r.lineEnd != newline) {
		line, newline = line[:length-1], "\r\n"
	}
	if !r.alwaysTakesEither() && r.takesEither == (newline == r.lineEnd) {
		return false // the line decides on takesEither, or does not end here
	}
	if r.escape != "" && bytes.IndexByte(line, r.escape[0]) >= 0 {
		return false
	}
	fields, separator := s.fields, r.fieldEnd[0]
	for at := 0; at <= len(line); {
		rest, start := line[at:], int32(len(s.text)+at)
		if r.quote != "" && len(rest) > 0 && rest[0] == r.quote[0] {
			size := bytes.IndexByte(rest[1:], r.quote[0])
			if size < 0 || size+2 < len(rest) && rest[size+2] != separator {
				return false
			}
			fields, at = append(fields, field{start: start + 1, end: start + 1 + int32(size)}), at+size+3
			continue
		}
		size := bytes.IndexByte(rest, separator)
		if size < 0 {
			size = len(rest)
		}
		fields, at = append(fields, field{start, start + int32(size), r.isNullWord(rest[:size])}), at+size+1
	}
	s.text, s.fields = append(s.text, line...), fields
	_, _ = r.in.Discard(length + 1)
	return true
}

// isNullWord is for a field without quotes.
func (r *records) isNullWord(text []byte) bool { return r.quote != "" && string(text) == "NULL" }

// field appends the text of one field.
func (r *records) field(s *sheet) (null, last bool, err error) {
	start := len(s.text)
	quoted := r.skip(r.quote)
	for open := quoted; ; {
		if r.size += 1 + r.copyOrdinary(s); r.size > maxRecord {
			return false, false, fmt.Errorf("it is longer than %d bytes", maxRecord)
		}
		closing := open && r.skip(r.quote)
		if closing && r.skip(r.quote) {
			s.text = append(s.text, r.quote[0])
			continue
		}
		if closing || !open {
			if ended, last := r.skipEnd(closing); ended {
				r.size += 16 // so that the limit also bounds the number of fields
				text := s.text[start:]
				return null && len(text) == 1 || !quoted && r.isNullWord(text), last, nil
			}
		}
		if closing {
			s.text = append(s.text, r.quote[0])
			continue
		}
		escaped := r.skip(r.escape)
		b, err := r.in.ReadByte()
		switch {
		case errors.Is(err, io.EOF) && open:
			return false, false, errors.New("a quoted field is never closed")
		case errors.Is(err, io.EOF):
			b = r.escape[0]
		case err != nil:
			return false, false, err
		case escaped:
			b, null = unescape(b), b == 'N'
		}
		s.text = append(s.text, b)
	}
}

// copyOrdinary takes the buffered bytes that cannot begin a mark.
func (r *records) copyOrdinary(s *sheet) int {
	buffered, _ := r.in.Peek(r.in.Buffered())
	n := 0
	for n < len(buffered) && !r.special[buffered[n]] {
		n++
	}
	s.text = append(s.text, buffered[:n]...)
	_, _ = r.in.Discard(n)
	return n
}

func (r *records) skipLineEnd(takesEither bool) bool {
	if !takesEither {
		return r.skip(r.lineEnd)
	}
	for _, newline := range [...]string{"\n", "\r\n"} {
		if r.skip(newline) {
			r.newline = newline
			return true
		}
	}
	return false
}

func (r *records) skipEnd(afterQuote bool) (ended, last bool) {
	if r.skipLineEnd(r.takesEither || afterQuote && r.endsInNewline()) {
		return true, true
	}
	if r.skip(r.fieldEnd) {
		return true, false
	}
	return r.atEnd(), true
}

func (r *records) atEnd() bool {
	_, err := r.in.Peek(1)
	return errors.Is(err, io.EOF)
}

// skip passes over mark if it comes next. A failed read shows again at the next ReadByte.
func (r *records) skip(mark string) bool {
	if ahead, _ := r.in.Peek(len(mark)); mark == "" || string(ahead) != mark {
		return false
	}
	_, _ = r.in.Discard(len(mark))
	return true
}

func unescape(b byte) byte {
	switch b {
	case '0':
		return 0
	case 'b':
		return '\b'
	case 'n':
		return '\n'
	case 'r':
		return '\r'
	case 't':
		return '\t'
	case 'Z':
		return 26
	}
	return b
}
