package loaddata

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

// A page ends after so many lines, or once it has so much text.
const (
	pageLines = 1024
	pageBytes = 128 << 10
)

// Page is some lines that have been split into fields. Converting those takes far longer, and can be left to other
// goroutines if ConvertsAside holds.
type Page struct {
	file  *Rows
	sheet sheet
	// lines are the numbers of its lines in the file.
	lines []int
	// err follows the lines. It is io.EOF at the end of the file.
	err error
}

// ConvertsAside reports whether pages may be converted at once, each on a fit.Aside.
func (r *Rows) ConvertsAside(ctx *sql.Context) bool {
	needsItsTurn := func(_ *sql.Context, e sql.Expression) bool {
		switch e := e.(type) {
		case *expression.Literal, *expression.GetField, *expression.UserVar:
			return false
		case sql.FunctionExpression:
			return fit.Reader(e.FunctionName()) == nil
		}
		return true
	}
	return !slices.ContainsFunc(r.assignments, func(a assignment) bool {
		return transform.InspectExpr(ctx, a.value, needsItsTurn)
	})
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

// Lines has the number of each row's line in the file.
func (p *Page) Lines() []int { return p.lines }

// Rows gives what Next would have: some rows, and then perhaps an error or io.EOF.
func (p *Page) Rows(ctx *sql.Context) ([]sql.Row, error) {
	r, text := p.file, encodings.BytesToString(p.sheet.text) // which nothing changes any more
	width, fields := len(r.columns), len(r.targets)
	whole := make(sql.Row, len(r.node.DestSch))
	rows, values := make([]sql.Row, len(p.lines)), make(sql.Row, len(p.lines)*width)
	for i, line := range p.lines {
		rows[i] = values[i*width:][:width:width]
		if err := r.assign(ctx, text, p.sheet.fields[i*fields:][:fields], whole, rows[i]); err != nil {
			return rows[:i], errAtLine(line, err)
		}
	}
	return rows, p.err
}
