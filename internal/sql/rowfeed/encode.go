package rowfeed

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

func encodeChange(ctx *sql.Context, before, after encoder, changed merge.RowDiff) (row Row, err error) {
	switch {
	case changed.Before == nil:
		row.Kind = "insert"
	case changed.After == nil:
		row.Kind = "delete"
	default:
		row.Kind = "update"
	}
	if changed.Excused != nil {
		row.Unreadable = changed.Excused.Error()
	}
	if changed.Copies > 1 {
		row.Copies = changed.Copies
	}
	if row.Before, err = before.encode(ctx, changed.Before); err != nil {
		return row, err
	}
	row.After, err = after.encode(ctx, changed.After)
	return row, err
}

// encoder writes the rows of one layout as JSON objects, whose members are in the order of the columns.
type encoder []member

type member struct {
	column     *layout.Column
	position   int
	quotedName []byte
}

func newEncoder(l *layout.Layout) (e encoder) {
	if l == nil {
		return nil
	}
	for i := range l.Columns {
		if column := &l.Columns[i]; !column.SystemHidden {
			quoted, _ := json.Marshal(column.Name) // a string always encodes
			e = append(e, member{column, i, quoted})
		}
	}
	return e
}

func (e encoder) encode(ctx *sql.Context, row sql.Row) (json.RawMessage, error) {
	if row == nil {
		return nil, nil
	}
	object := append(make([]byte, 0, 24*len(e)), '{')
	for i, m := range e {
		value, err := encodeValue(ctx, m.column.Codec.Type, row[m.position])
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", m.column.Name, err)
		}
		if i > 0 {
			object = append(object, ',')
		}
		object = append(append(append(object, m.quotedName...), ':'), value...)
	}
	return append(object, '}'), nil
}

// nameOfNonNumber is empty except for the floats that JSON has no number for, which Dolt can store.
func nameOfNonNumber(value any) string {
	f, _ := value.(float64)
	if single, ok := value.(float32); ok {
		f = float64(single)
	}
	switch {
	case math.IsNaN(f):
		return "NaN"
	case math.IsInf(f, 1):
		return "Infinity"
	case math.IsInf(f, -1):
		return "-Infinity"
	}
	return ""
}

// encodeValue gives integers and floats as numbers, bytes and geometries in base64, and the rest as SQL shows it.
// A JSON document is thus a string, which keeps its null apart from SQL's.
func encodeValue(ctx *sql.Context, typ sql.Type, value any) ([]byte, error) {
	if name := nameOfNonNumber(value); name != "" {
		return json.Marshal(name)
	}
	if value == nil || types.IsInteger(typ) || types.IsFloat(typ) || types.IsBit(typ) {
		return json.Marshal(value)
	}
	binary := types.IsGeometry(typ) || types.IsBinaryType(typ) && !types.IsJSON(typ)
	if text, ok := value.(string); ok && !binary {
		return json.Marshal(text)
	}
	shown, err := scalar.WireValue(ctx, typ, nil, value)
	if err != nil {
		return nil, err
	}
	if binary {
		return json.Marshal(append([]byte{}, shown.Raw()...))
	}
	return json.Marshal(shown.ToString())
}
