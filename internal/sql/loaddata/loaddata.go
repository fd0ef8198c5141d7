// Package loaddata reads the client's file for LOAD DATA LOCAL. It stands in for go-mysql-server's reader, which keeps
// doubled quotes, byte order marks and carriage returns, splits quoted lines and takes the text "NULL" for NULL.
package loaddata

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	trees "github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Rows are the lines of a file, in the order of the table's columns. Those in Columns have values that fit them.
type Rows struct {
	node    *plan.LoadData
	file    io.Closer
	records *records
	// isLatin1 says that each field is yet to be recoded, if it is a text.
	isLatin1 bool
	// variableType is that of the variables which take fields.
	variableType sql.Type
	// readAsBytes has the lower-case names of the variables whose bytes matter to the SET clause.
	readAsBytes map[string]bool
	// targets says where each field of a line goes.
	targets []target
	// assignments are the SET clause, in its order.
	assignments []assignment
	// unread are the positions that no field fills. The SET clause sees their constant defaults.
	unread []int
	// line is where Next reads, or the last page, by which the next one is sized.
	line sheet
}

// target is a user variable, or else a position in the table's schema.
type target struct {
	variable string
	column   int
	// assigned marks a column that the SET clause then replaces.
	assigned bool
	// shortcut may be nil.
	shortcut shortcut
}

// assignment has an expression over a row in the order of the table's schema.
type assignment struct {
	column int
	value  sql.Expression
}

// Open asks the client for the file. The plan does not keep the order of the statement's lists, so ast is needed too.
func Open(ctx *sql.Context, node *plan.LoadData, ast *sqlparser.Load) (*Rows, error) {
	var decoder transform.Transformer
	switch strings.ToLower(node.Charset) {
	case "", "utf8", "utf8mb3", "utf8mb4", "ascii":
		decoder = unicode.BOMOverride(transform.Nop)
	case "latin1", "binary":
		decoder = transform.Nop
	default:
		return nil, fmt.Errorf("LOAD DATA reads utf8mb4, latin1 and binary, not %s", node.Charset)
	}
	r := &Rows{node: node, isLatin1: strings.EqualFold(node.Charset, "latin1"), readAsBytes: map[string]bool{}}
	if err := r.resolve(ctx, ast); err != nil {
		return nil, err
	}
	file, err := ctx.LoadInfile(node.File)
	if err != nil {
		return nil, err
	}
	r.file = file
	r.records, err = newRecords(transform.NewReader(file, decoder), r.format())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *Rows) format() format {
	last := r.targets[len(r.targets)-1]
	f := format{
		fieldEnd: r.node.FieldsTerminatedBy, lineStart: r.node.LinesStartingBy, lineEnd: r.node.LinesTerminatedBy,
		quote: r.node.FieldsEnclosedBy, escape: r.node.FieldsEscapedBy,
		endsInBytes:   strings.EqualFold(r.node.Charset, "binary") || r.takesBytes(last),
		endsWithoutCR: last.variable == "" && hasNoUseForCR(r.node.DestSch[last.column].Type),
	}
	for _, mark := range []*string{&f.fieldEnd, &f.lineStart, &f.lineEnd} {
		if r.isLatin1 && utf8.ValidString(*mark) {
			*mark = coerce.ToLatin1(*mark)
		}
	}
	return f
}

// hasNoUseForCR picks the types whose values cannot differ by a CR at their end.
func hasNoUseForCR(typ sql.Type) bool {
	return isNumeric(typ) || types.IsYear(typ) || scalar.IsMoment(typ) || types.IsJSON(typ) ||
		coerce.IsMember(typ) && !strings.Contains(typ.String(), "\r")
}

func (r *Rows) takesBytes(t target) bool {
	return t.variable == "" && functions.IsBytes(r.node.DestSch[t.column].Type)
}

func (r *Rows) resolve(ctx *sql.Context, ast *sqlparser.Load) (err error) {
	schema := r.node.DestSch
	var defaulted []int
	for _, set := range ast.SetExprs {
		column := schema.IndexOfColName(set.Name.Name.String())
		if column < 0 || slices.ContainsFunc(r.assignments, func(a assignment) bool { return a.column == column }) {
			return fmt.Errorf("LOAD DATA can SET each column of its table once, which rules out %s", set.Name.Name)
		}
		if schema[column].Generated != nil {
			return sql.ErrGeneratedColumnValue.New(schema[column].Name, schema[column].Source)
		}
		if own, isDefault := set.Expr.(*sqlparser.Default); isDefault && own.ColName == "" {
			defaulted = append(defaulted, column) // which a column gets if it is given no value
			continue
		}
		value, err := r.heedBytes(ctx, schema[column], r.node.SetExprs[column])
		if err == nil {
			value, err = inSchemaOrder(ctx, value, schema)
		}
		if err != nil {
			return err
		}
		r.assignments = append(r.assignments, assignment{column, value})
	}
	addColumn := func(column int) {
		r.targets = append(r.targets, target{
			column: column, assigned: r.node.SetExprs != nil && r.node.SetExprs[column] != nil,
			shortcut: shortcutFor(schema[column].Type),
		})
	}
	for i, name := range ast.Columns {
		if variable, ok := r.node.UserVars[i].(*expression.SetField); ok {
			r.targets = append(r.targets, target{variable: variable.LeftChild.(*expression.UserVar).Name})
			if r.variableType, err = functions.LoadedType(ctx, r.node.Charset); err != nil {
				return err
			}
		} else {
			addColumn(schema.IndexOfColName(name.String()))
		}
	}
	if len(ast.Columns) == 0 {
		for column := range schema {
			addColumn(column)
		}
	}
	for column := range schema {
		isRead := func(t target) bool { return t.variable == "" && t.column == column }
		if slices.Contains(defaulted, column) && slices.ContainsFunc(r.targets, isRead) {
			return hook.Unsupported("LOAD DATA cannot both read %s and SET it to DEFAULT; send its field to a variable",
				schema[column].Name)
		}
		if len(r.assignments) > 0 && !slices.ContainsFunc(r.targets, isRead) {
			r.unread = append(r.unread, column)
		}
	}
	return nil
}

// Columns gives the positions that the statement has values for. A field for a generated column is passed over.
func (r *Rows) Columns() (columns []int) {
	for _, t := range r.targets {
		if t.variable == "" && r.node.DestSch[t.column].Generated == nil {
			columns = append(columns, t.column)
		}
	}
	for _, set := range r.assignments {
		columns = append(columns, set.column)
	}
	return columns
}

// HasPages reports whether NextPage may be used.
func (r *Rows) HasPages() bool {
	return len(r.assignments) == 0 && !slices.ContainsFunc(r.targets, func(t target) bool { return t.variable != "" })
}

func inSchemaOrder(ctx *sql.Context, value sql.Expression, schema sql.Schema) (sql.Expression, error) {
	value, _, err := trees.Expr(ctx, value,
		func(_ *sql.Context, e sql.Expression) (sql.Expression, trees.TreeIdentity, error) {
			switch e := e.(type) {
			case *expression.GetField:
				return e.WithIndex(schema.IndexOfColName(e.Name())), trees.NewTree, nil
			case *plan.Subquery:
				return nil, trees.SameTree, errors.New("the SET clause of LOAD DATA cannot have a subquery")
			}
			return e, trees.SameTree, nil
		})
	if err == nil {
		value, err = derive.Expression(ctx, value, nil)
	}
	if err != nil {
		return nil, err
	}
	return execution.AsItRuns(ctx, value)
}

// Next implements sql.RowIter.
func (r *Rows) Next(ctx *sql.Context) (sql.Row, error) {
	r.line = sheet{r.line.text[:0], r.line.fields[:0]}
	if err := r.readLine(&r.line); err != nil {
		return nil, err
	}
	row := make(sql.Row, len(r.node.DestSch))
	if err := r.assign(ctx, string(r.line.text), r.line.fields, row); err != nil {
		return nil, r.AtLine(err)
	}
	return row, nil
}

// readLine appends the next line that is to be loaded, which has a field for each target.
func (r *Rows) readLine(s *sheet) error {
	for int64(r.records.line) < r.node.IgnoreNum {
		returns, err := r.records.skipLine()
		if err != nil {
			return err
		}
		if r.records.line == 1 && returns > 1 && r.records.atEnd() {
			return errors.New(
				`the whole file is one ignored line; if its lines end in CR, say LINES TERMINATED BY '\r'`)
		}
	}
	for textBefore, fieldsBefore := len(s.text), len(s.fields); ; {
		if err := r.records.next(s); err != nil {
			return err
		}
		fields := s.fields[fieldsBefore:]
		blank := len(fields) == 1 && !fields[0].null && len(s.bytes(fields[0])) == 0 && len(r.targets) != 1
		switch {
		case blank:
			s.text, s.fields = s.text[:textBefore], s.fields[:fieldsBefore]
		case len(fields) != len(r.targets):
			// MySQL would fill in or drop fields, and so load a whole file with the wrong separator.
			return fmt.Errorf(
				"line %d of the file has %d fields, not %d; check FIELDS TERMINATED BY, ENCLOSED BY and the list of "+
					"columns",
				r.records.line, len(fields), len(r.targets))
		default:
			return nil
		}
	}
}

// AtLine names the line that Next gave last in an error, which may be nil.
func (r *Rows) AtLine(err error) error {
	if err == nil {
		return nil
	}
	return errAtLine(r.records.line, err)
}

func errAtLine(line int, err error) error { return fmt.Errorf("line %d of the file: %w", line, err) }

// assign gives the fields of a line to variables and to the columns of whole, and applies the SET clause.
func (r *Rows) assign(ctx *sql.Context, text string, fields []field, whole sql.Row) (err error) {
	schema := r.node.DestSch
	for i, target := range r.targets {
		if err := r.take(ctx, target, text, fields[i], whole); err != nil {
			return err
		}
	}
	for _, position := range r.unread {
		whole[position] = nil
		if initial := schema[position].Default; initial != nil && initial.IsLiteral() {
			if whole[position], err = scalar.FittedDefault(initial).Eval(ctx, nil); err != nil {
				return err
			}
		}
	}
	for _, set := range r.assignments {
		value, err := set.value.Eval(ctx, whole)
		if err != nil {
			return err
		}
		from := scalar.SourceType(ctx, set.value)
		if whole[set.column], err = convert(ctx, schema[set.column], value, from); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rows) take(ctx *sql.Context, target target, text string, f field, whole sql.Row) (err error) {
	if r.isLatin1 && !r.takesBytes(target) {
		if text, err = r.recode(target, text[f.start:f.end]); err != nil {
			return err
		}
		f.start, f.end = 0, int32(len(text))
	}
	if target.variable != "" {
		return ctx.SetUserVariable(ctx, target.variable, f.value(text), r.variableType)
	}
	if r.node.DestSch[target.column].Generated != nil {
		return nil
	}
	if column := r.node.DestSch[target.column]; r.isReadInCharsetOf(column) && !f.null && f.end > f.start {
		whole[target.column], err = convert(ctx, column, []byte(text[f.start:f.end]), types.MediumBlob)
		if err == nil || !target.assigned {
			return err
		}
	}
	if target.shortcut != nil && !f.null {
		if whole[target.column] = target.shortcut(text[f.start:f.end]); whole[target.column] != nil {
			return nil
		}
	}
	whole[target.column], err = convert(ctx, r.node.DestSch[target.column], f.value(text), types.LongText)
	if err != nil && target.assigned {
		whole[target.column], err = f.value(text), nil // the SET clause may make it fit
	}
	return err
}

func isNumeric(t sql.Type) bool { return types.IsNumber(t) && !types.IsBit(t) }

// convert fits a value to its column, with the rules for text that comes from a file.
func convert(ctx *sql.Context, column *sql.Column, value any, from sql.Type) (any, error) {
	text, isText := value.(string)
	if data, isBytes := value.([]byte); isBytes {
		text, isText = string(data), from != types.LongBlob
	}
	if isText && (text == "" && !types.IsText(column.Type) || isNumeric(column.Type) && strings.TrimSpace(text) == "") {
		value = nil
	}
	if types.IsTextOnly(column.Type) && !coerce.IsBinary(from) && !utf8.ValidString(text) {
		return nil, fmt.Errorf("column %s: %.40q is not UTF-8; name the file's encoding with CHARACTER SET",
			column.Name, text)
	}
	if value == nil && !column.Nullable && !column.AutoIncrement {
		return nil, fmt.Errorf("column %s has no value, and cannot be NULL", column.Name)
	}
	destination := scalar.Destination{Name: column.Name, Type: column.Type, Bounds: coerce.BoundsOf(column), Row: 1}
	stored, err := destination.Fit(ctx, value, from)
	if sql.ErrInvalidValue.Is(err) {
		return nil, mysql.NewSQLError(mysql.ERTruncatedWrongValueForField, mysql.SSUnknownSQLState,
			"column %s: %.40q is not a number", column.Name, fmt.Sprint(value))
	}
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return stored, nil
}

// Close implements sql.RowIter. It waits until the client has sent all of the file.
func (r *Rows) Close(*sql.Context) error { return r.file.Close() }
