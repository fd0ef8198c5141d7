package loaddata

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// A page ends after so many lines, or once it has so much text.
const (
	pageLines = 1024
	pageBytes = 128 << 10
)

// Page is some lines that have been split into fields. Converting those takes far longer, and can be left to other
// goroutines if the statement has no variables and no SET clause.
type Page struct {
	file  *Rows
	sheet sheet
	// lines are the numbers of its lines in the file.
	lines []int
	// err follows the lines. It is io.EOF at the end of the file.
	err error
}

// NextPage takes the place of several calls of Next. No page may be asked for after the last.
func (r *Rows) NextPage() (_ *Page, last bool) {
	p := &Page{file: r, lines: make([]int, 0, pageLines)}
	p.sheet = sheet{make([]byte, 0, len(r.line.text)*9/8), make([]field, 0, len(r.line.fields)*9/8)}
	for len(p.lines) < pageLines && len(p.sheet.text) < pageBytes {
		if p.err = r.readLine(&p.sheet); p.err != nil {
			break
		}
		p.lines = append(p.lines, r.records.line)
	}
	r.line = p.sheet
	return p, p.err != nil
}

// Size is the number of bytes in the page's fields.
func (p *Page) Size() int { return len(p.sheet.text) }

// Rows gives what Next would have: some rows, and then perhaps an error or io.EOF.
func (p *Page) Rows(ctx *sql.Context) ([]sql.Row, error) {
	r, text := p.file, string(p.sheet.text)
	width, fields := len(r.node.DestSch), len(r.targets)
	rows, values := make([]sql.Row, len(p.lines)), make(sql.Row, len(p.lines)*width)
	for i, line := range p.lines {
		rows[i] = values[i*width:][:width:width]
		if err := r.assign(ctx, text, p.sheet.fields[i*fields:][:fields], rows[i]); err != nil {
			return rows[:i], errAtLine(line, err)
		}
	}
	return rows, p.err
}
