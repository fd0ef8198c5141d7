package loaddata

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// maxRecord bounds one line of a file, so that a missing terminator or an open quote cannot fill memory.
const maxRecord = 64 << 20

// format is the FIELDS and LINES clauses. quote and escape have at most one byte.
type format struct {
	fieldEnd, lineStart, lineEnd string
	quote, escape                string
}

// records splits a file by MySQL's rules, but for one thing: when lines end in LF or CRLF, either will do.
type records struct {
	format
	in *bufio.Reader
	// line counts the records begun.
	line int

	text    []byte
	size    int
	special [256]bool
}

func newRecords(in io.Reader, f format) (*records, error) {
	if f.fieldEnd == "" || f.lineEnd == "" || max(len(f.fieldEnd), len(f.lineEnd), len(f.lineStart)) > 255 {
		return nil, errors.New("LOAD DATA needs field and line terminators of 1 to 255 bytes")
	}
	if f.lineEnd == "\r\n" {
		f.lineEnd = "\n"
	}
	if f.escape == f.quote {
		f.escape = "" // doubling the quote is always understood
	}
	r := &records{format: f, in: bufio.NewReaderSize(in, 64<<10)}
	for _, mark := range []string{f.fieldEnd, f.lineEnd, f.quote, f.escape, "\r"} {
		if mark != "" {
			r.special[mark[0]] = true
		}
	}
	return r, nil
}

// next appends the fields of a record, each a string or nil. It returns io.EOF after the last.
func (r *records) next(fields []any) ([]any, error) {
	for r.lineStart != "" && !r.skip(r.lineStart) {
		if _, err := r.in.ReadByte(); err != nil {
			return nil, err
		}
	}
	if _, err := r.in.Peek(1); err != nil {
		return nil, err
	}
	r.line++
	r.size = 0
	for {
		value, last, err := r.field()
		if err != nil {
			return nil, fmt.Errorf("line %d of the file: %w", r.line, err)
		}
		if fields = append(fields, value); last {
			return fields, nil
		}
	}
}

func (r *records) field() (value any, last bool, err error) {
	r.text = r.text[:0]
	quoted := r.skip(r.quote)
	open, null := quoted, false
	for {
		if r.size += 1 + r.copyOrdinary(); r.size > maxRecord {
			return nil, false, fmt.Errorf("it is longer than %d bytes", maxRecord)
		}
		closing := open && r.skip(r.quote)
		if closing && r.skip(r.quote) {
			r.text = append(r.text, r.quote[0])
			continue
		}
		if closing || !open {
			if ended, last := r.skipEnd(); ended {
				r.size += 16 // so that the limit also bounds the number of fields
				if null && len(r.text) == 1 || !quoted && r.quote != "" && string(r.text) == "NULL" {
					return nil, last, nil
				}
				return string(r.text), last, nil
			}
		}
		if closing {
			r.text = append(r.text, r.quote[0])
			continue
		}
		escaped := r.skip(r.escape)
		b, err := r.in.ReadByte()
		switch {
		case errors.Is(err, io.EOF) && open:
			return nil, false, errors.New("a quoted field is never closed")
		case errors.Is(err, io.EOF):
			b = r.escape[0]
		case err != nil:
			return nil, false, err
		case escaped:
			b, null = unescape(b), b == 'N'
		}
		r.text = append(r.text, b)
	}
}

// copyOrdinary takes the buffered bytes that cannot begin a mark.
func (r *records) copyOrdinary() int {
	buffered, _ := r.in.Peek(r.in.Buffered())
	n := 0
	for n < len(buffered) && !r.special[buffered[n]] {
		n++
	}
	r.text = append(r.text, buffered[:n]...)
	_, _ = r.in.Discard(n)
	return n
}

func (r *records) skipEnd() (ended, last bool) {
	if r.skip(r.lineEnd) || r.lineEnd == "\n" && r.skip("\r\n") {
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
