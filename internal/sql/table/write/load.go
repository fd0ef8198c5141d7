package write

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/loaddata"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// fromFile runs LOAD DATA. LOCAL implies IGNORE, which here skips rows for their keys, and excuses nothing else.
func (in *insertion) fromFile(ctx *sql.Context, node *plan.LoadData) error {
	in.coder.Ignores = false
	rows, err := in.executor.Build(ctx, node, in.outer)
	if err != nil {
		return err
	}
	file := rows.(*loaddata.Rows)
	given := make([]bool, len(in.coder.Layout.Columns))
	for _, column := range file.Columns() {
		given[column] = true
	}
	if in.isPlain(file, given) {
		return in.loadAhead(ctx, file, given)
	}
	return table.DrainRows(ctx, file, func(values sql.Row) error { // in step with the file, so that an error can name its line
		return file.AtLine(in.load(ctx, values, given))
	})
}

// load takes values that fit their columns.
func (in *insertion) load(ctx *sql.Context, values sql.Row, given []bool) error {
	row := coding.NewRow{Values: values, Given: slices.Clone(given)}
	if key := in.coder.Layout.AutoIncrement; key >= 0 && values[key] == nil {
		row.Given[key] = false
	}
	if err := in.coder.Fill(ctx, row, in.number); err != nil {
		return err
	}
	if err := in.coder.TestChecks(ctx, values); err != nil {
		return err
	}
	return in.skipped(ctx, in.store(ctx, row, nil))
}

// isPlain picks the loads in which a row fits its table once each of its fields fits its column.
func (in *insertion) isPlain(file *loaddata.Rows, given []bool) bool {
	l := in.coder.Layout
	for i, column := range l.Columns {
		isRequired := column.Default == "" && !column.Nullable && !column.AutoIncrement
		if column.Generated || types.IsGeometry(column.Codec.Type) ||
			!given[i] && (isRequired || strings.HasPrefix(column.Default, "(")) {
			return false
		}
	}
	return file.HasPages() && len(l.Message.Checks) == 0
}

// loadAhead has a plain file parsed and converted on other goroutines. If it can, it has the rows encoded there too.
func (in *insertion) loadAhead(ctx *sql.Context, file *loaddata.Rows, given []bool) error {
	encoder, err := in.newLoadEncoder(ctx, given)
	if err != nil {
		_ = file.Close(ctx)
		return err
	}
	rows := readAhead(ctx, file, encoder)
	return table.DrainRows(ctx, rows, func(values sql.Row) error {
		if err := in.load(ctx, values, given); err != nil || encoder == nil {
			return err
		}
		return in.loadEncoded(ctx, rows)
	})
}

// loadEncoded takes rows from the file for as long as they come encoded and no other is in their way.
func (in *insertion) loadEncoded(ctx *sql.Context, file *ahead) error {
	var row layout.Row
	for row = file.peekEncoded(); row.Exists(); row = file.peekEncoded() {
		if err := in.editor.Writer.InsertEncoded(ctx, row); table.IsDuplicate(err) {
			break
		} else if err != nil {
			return err
		}
		file.skip()
		in.result.RowsAffected++
	}
	return nil
}
