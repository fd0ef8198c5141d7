// Package loaddata reads the client's file for LOAD DATA LOCAL. It stands in for go-mysql-server's reader, which keeps
// doubled quotes, byte order marks and carriage returns, splits quoted lines and takes the text "NULL" for NULL.
package loaddata

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/relaychain/relaychain/internal/sqldb/bounds"
	"github.com/relaychain/relaychain/internal/sqldb/compat"
)

// Rows are the values for an INSERT, in the order of the statement's column list.
type Rows struct {
	node    *plan.LoadData
	file    io.Closer
	records *records
	// columns are positions in the table's schema.
	columns []int
	// width is the number of fields in a line, or 0 if the statement does not tell.
	width  int
	fields []any
}

// Open asks the client for the file.
func Open(ctx *sql.Context, node *plan.LoadData) (*Rows, error) {
	var decoder transform.Transformer
	switch strings.ToLower(node.Charset) {
	case "", "utf8", "utf8mb3", "utf8mb4", "ascii":
		decoder = unicode.BOMOverride(transform.Nop)
	case "latin1":
		decoder = charmap.Windows1252.NewDecoder()
	case "binary":
		decoder = transform.Nop
	default:
		return nil, fmt.Errorf("LOAD DATA reads utf8mb4, latin1 and binary, not %s", node.Charset)
	}
	r := &Rows{node: node}
	for _, name := range node.ColNames {
		r.columns = append(r.columns, node.DestSch.IndexOfColName(name))
	}
	if len(node.ColNames) == 0 {
		for i := range node.DestSch {
			r.columns = append(r.columns, i)
		}
	}
	if node.SetExprs == nil {
		for _, variable := range node.UserVars {
			if variable != nil {
				r.width++
			}
		}
		r.width += len(r.columns)
	}
	file, err := ctx.LoadInfile(node.File)
	if err != nil {
		return nil, err
	}
	r.file = file
	r.records, err = newRecords(transform.NewReader(file, decoder), format{
		fieldEnd: node.FieldsTerminatedBy, lineStart: node.LinesStartingBy, lineEnd: node.LinesTerminatedBy,
		quote: node.FieldsEnclosedBy, escape: node.FieldsEscapedBy,
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// Next implements sql.RowIter.
func (r *Rows) Next(ctx *sql.Context) (_ sql.Row, err error) {
	for {
		if r.fields, err = r.records.next(r.fields[:0]); err != nil {
			return nil, err
		}
		if r.records.line == 1 && r.records.atEnd() && strings.Count(fmt.Sprint(r.fields...), "\r") > 1 && r.node.IgnoreNum > 0 {
			return nil, errors.New(`the whole file is one ignored line; if its lines end in CR, say LINES TERMINATED BY '\r'`)
		}
		blank := len(r.fields) == 1 && r.fields[0] == "" && r.width != 1
		if int64(r.records.line) > r.node.IgnoreNum && !blank {
			break
		}
	}
	// MySQL would fill in or drop fields, and so load a whole file with the wrong separator.
	if r.width != 0 && len(r.fields) != r.width {
		return nil, fmt.Errorf("line %d of the file has %d fields, not %d; check FIELDS TERMINATED BY, ENCLOSED BY and the list of columns",
			r.records.line, len(r.fields), r.width)
	}
	row, err := r.assign(ctx)
	if err != nil {
		return nil, fmt.Errorf("line %d of the file: %w", r.records.line, err)
	}
	return row, nil
}

// assign gives the fields to variables and columns, and then applies the SET clause.
func (r *Rows) assign(ctx *sql.Context) (sql.Row, error) {
	read := make(sql.Row, len(r.node.DestSch))
	filled := 0
	for i, variable := range r.node.UserVars {
		var field any
		if i < len(r.fields) {
			field = r.fields[i]
		}
		if variable != nil {
			name := variable.(*expression.SetField).LeftChild.(*expression.UserVar).Name
			if err := ctx.SetUserVariable(ctx, name, field, types.ApproximateTypeFromValue(field)); err != nil {
				return nil, err
			}
		} else if filled < len(r.columns) && i < len(r.fields) {
			read[filled] = field
			filled++
		}
	}
	row := read
	if r.node.SetExprs != nil {
		row = read.Copy()
	}
	for i, position := range r.columns {
		var err error
		switch column := r.node.DestSch[position]; {
		case r.node.SetExprs != nil && r.node.SetExprs[position] != nil:
			row[i], err = r.node.SetExprs[position].Eval(ctx, read)
		case i >= filled:
			row[i], err = column.Default.Eval(ctx, row)
		default:
			row[i], err = convert(ctx, column, row[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return row, nil
}

func isNumeric(t sql.Type) bool { return types.IsNumber(t) && !types.IsBit(t) }

// convert refuses a value that does not fit. LOCAL implies IGNORE, under which the INSERT would store another one.
func convert(ctx *sql.Context, column *sql.Column, field any) (any, error) {
	text, present := field.(string)
	if !present || text == "" && !types.IsText(column.Type) || isNumeric(column.Type) && strings.TrimSpace(text) == "" {
		if !column.Nullable && !column.AutoIncrement {
			return nil, fmt.Errorf("column %s has no value, and cannot be NULL", column.Name)
		}
		return nil, nil
	}
	if types.IsTextOnly(column.Type) && !utf8.ValidString(text) {
		return nil, fmt.Errorf("column %s: %.40q is not UTF-8; name the file's encoding with CHARACTER SET", column.Name, text)
	}
	// The engine takes a sign alone, which spreadsheets write for "none", as 0.
	if isNumeric(column.Type) && !strings.ContainsAny(text, "0123456789") {
		return nil, fmt.Errorf("column %s: %.40q is not a number", column.Name, text)
	}
	if types.IsGeometry(column.Type) {
		if err := bounds.CheckShape(field); err != nil {
			return nil, fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	field, err := compat.ForColumn(ctx, field, types.LongText, column.Type)
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	value, fit, err := column.Type.Convert(ctx, field)
	if err == nil && fit != sql.InRange {
		err = sql.ErrValueOutOfRange.New(text, column.Type)
	}
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return value, nil
}

// Close implements sql.RowIter. It waits until the client has sent all of the file.
func (r *Rows) Close(*sql.Context) error { return r.file.Close() }
