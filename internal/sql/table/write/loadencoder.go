package write

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// loadEncoder turns the rows of a file into stored ones. It is safe for concurrent use.
type loadEncoder struct {
	name    string
	layout  *layout.Layout
	storage *edits.Storage
	// defaults has the values of the columns that the file lacks.
	given    []bool
	defaults sql.Row
}

// newLoadEncoder returns nil if rows must go one by one, as for an AUTO_INCREMENT or a foreign key.
func (in *insertion) newLoadEncoder(ctx *sql.Context, given []bool) (_ *loadEncoder, err error) {
	t, l := in.editor.Table, in.coder.Layout
	if l.AutoIncrement >= 0 || in.replaces || t.MayNeedParents(ctx) {
		return nil, nil
	}
	if err := in.editor.Open(ctx); err != nil {
		return nil, err
	}
	e := &loadEncoder{name: t.Name(), layout: l, storage: &t.Root.Storage, given: given,
		defaults: make(sql.Row, len(given))}
	for i, column := range l.Columns {
		if given[i] || column.Default == "" {
			continue
		}
		if typ := column.Codec.Type; !types.IsNumber(typ) && !types.IsText(typ) {
			return nil, nil
		}
		if e.defaults[i], err = in.coder.Default(ctx, i, nil); err != nil {
			return nil, err
		}
	}
	return e, nil
}

// encode gives the zero Row for a row that fails. The statement meets that failure again when it is the row's turn.
// A nil encoder gives nothing. textSize is about how many bytes the rows have.
func (e *loadEncoder) encode(ctx *sql.Context, rows []sql.Row, textSize int) []layout.Row {
	const roomForAValue = 4
	if e == nil {
		return nil
	}
	coder, values := coding.NewCoder(e.layout, e.name, e.storage), e.defaults.Copy()
	encoded := make([]layout.Row, len(rows))
	kept := table.Keeper{Block: make([]byte, 0, min(textSize, table.AheadBytes)+roomForAValue*len(rows)*len(values))}
	var scratch layout.Row
	for i, row := range rows {
		for column, given := range e.given {
			if given {
				values[column] = row[column]
			}
		}
		var err error
		if scratch, err = coder.Encode(ctx, values, scratch); err == nil {
			encoded[i] = layout.Row{Key: kept.Keep(scratch.Key), Value: kept.Keep(scratch.Value)}
		}
	}
	return encoded
}
