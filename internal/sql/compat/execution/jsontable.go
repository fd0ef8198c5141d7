package execution

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's JSON_TABLE rounds integers, takes any array that a path finds for a list of rows, stores the nearest
// value in place of one that does not fit, and makes rows for nested paths that find nothing.
func JSONTable() hook.Correction {
	return hook.Correction{Name: "jsontable", Iterator: runJSONTable}
}

func runJSONTable(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	table, ok := node.(*plan.JSONTable)
	if !ok {
		return nil, nil
	}
	root, err := newJSONSource(ctx, plan.JSONTableCol{Path: table.RootPath, NestedCols: table.Cols}, new(int))
	if err != nil {
		return nil, err
	}
	data, err := table.DataExpr.Eval(ctx, row)
	if data == nil || err != nil {
		return sql.RowsToRowIter(), err
	}
	if data, err = scalar.ForColumn(ctx, data, table.DataExpr.Type(ctx), types.JSON); err != nil {
		return nil, err
	}
	wrapper, ok := data.(sql.JSONWrapper)
	if !ok {
		return nil, sql.ErrInvalidJSONArgument.New(1, "json_table")
	}
	document, err := wrapper.ToInterface(ctx)
	if err != nil {
		return nil, err
	}
	rows, err := root.appendRows(ctx, nil, make(sql.Row, len(table.Schema(ctx))), document)
	return sql.RowsToRowIter(rows...), err
}

// jsonSource is a column of a JSON_TABLE, or a path whose matches are rows.
type jsonSource struct {
	path jsondoc.Path
	// A column has options, and a place in the row.
	*plan.JSONTableColOpts
	place int
	// A path of rows has columns, and further such paths.
	columns, nested []jsonSource
}

func newJSONSource(ctx *sql.Context, spec plan.JSONTableCol, nextPlace *int) (source jsonSource, err error) {
	source.JSONTableColOpts, source.place = spec.Opts, *nextPlace
	if spec.Opts != nil {
		*nextPlace++
		if spec.Opts.ForOrd {
			return source, nil
		}
	}
	for _, childSpec := range spec.NestedCols {
		child, err := newJSONSource(ctx, childSpec, nextPlace)
		switch {
		case err != nil:
			return source, err
		case childSpec.Opts != nil:
			source.columns = append(source.columns, child)
		default:
			source.nested = append(source.nested, child)
		}
	}
	source.path, err = jsondoc.ParsePath(spec.Path)
	return source, err
}

// appendRows adds the rows for the path's matches. Each begins as a copy of outer, which has the enclosing columns.
func (s jsonSource) appendRows(
	ctx *sql.Context, rows []sql.Row, outer sql.Row, value jsondoc.Value,
) (_ []sql.Row, err error) {
	for i, match := range s.path.Values(value) {
		if err := turns.SmallStep(ctx); err != nil {
			return nil, err
		}
		row, before := slices.Clone(outer), len(rows)
		for _, column := range s.columns {
			if row[column.place], err = column.cell(ctx, match, i+1); err != nil {
				return nil, err
			}
		}
		for _, nested := range s.nested {
			if rows, err = nested.appendRows(ctx, rows, row, match); err != nil {
				return nil, err
			}
		}
		if len(rows) == before {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

const erWrongJSONTableValue = 3666

func (s jsonSource) cell(ctx *sql.Context, value jsondoc.Value, ordinal int) (any, error) {
	if s.ForOrd {
		return ordinal, nil
	}
	found := s.path.Values(value)
	switch {
	case s.Exists:
		return s.fit(ctx, int64(min(len(found), 1)))
	case len(found) == 0 && s.ErrorOnEmpty:
		return nil, fmt.Errorf("missing value for JSON_TABLE column '%s'", s.Name)
	case len(found) == 0:
		return s.fallBack(ctx, s.DefEmptyVal)
	case len(found) == 1:
		value = found[0]
	default:
		value = found
	}
	cell, err := s.fit(ctx, value)
	if err != nil && !s.ErrorOnError {
		return s.fallBack(ctx, s.DefErrorVal)
	}
	return cell, err
}

// fallBack gives a column's DEFAULT, which is the text of a document. The engine also takes a plain text or number.
func (s jsonSource) fallBack(ctx *sql.Context, given sql.Expression) (any, error) {
	value, err := given.Eval(ctx, nil)
	if value == nil || err != nil {
		return nil, err
	}
	text := scalar.Operand{Value: value, Typ: given.Type(ctx)}.Text(ctx)
	if document, err := jsondoc.Parse(text); err == nil {
		return s.fit(ctx, document)
	} else if errors.Is(err, memory.ErrShort) {
		return nil, err
	}
	return s.fit(ctx, text)
}

func (s jsonSource) fit(ctx *sql.Context, value jsondoc.Value) (any, error) {
	if value == nil {
		return nil, nil
	}
	if types.IsJSON(s.Type) {
		return jsondoc.Document{Value: value}, nil
	}
	if number, isDouble := value.(float64); isDouble && types.IsInteger(s.Type) {
		value = math.RoundToEven(number)
	}
	var text string
	switch v := value.(type) {
	case jsondoc.Array, jsondoc.Object:
		return nil, mysql.NewSQLError(erWrongJSONTableValue, "2203F",
			"an array or an object cannot be stored in the JSON_TABLE column '%s'", s.Name)
	case string:
		text = v
	default:
		text = jsondoc.Document{Value: v}.String()
	}
	if truth, isBool := value.(bool); isBool && types.IsNumber(s.Type) {
		text = "0"
		if truth {
			text = "1"
		}
	}
	if _, isText := value.(string); isText && types.IsInteger(s.Type) && strings.ContainsAny(text, ".eE") {
		return nil, sql.ErrInvalidValue.New(text, s.Type)
	}
	if scalar.IsMoment(s.Type) {
		return scalar.ForColumn(ctx, text, types.LongText, s.Type)
	}
	return coerce.ForColumn(ctx, text, types.LongText, s.Type)
}
