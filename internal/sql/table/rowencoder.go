package table

import (
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/fit"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// rowEncoder turns the rows of an import, whose values fit their columns, into stored ones. It is safe for concurrent
// use.
type rowEncoder struct {
	name    string
	layout  *layout.Layout
	storage *edits.Storage
	// written has, for each column, the plan's expression over a row of the import, or nil if the column always has its
	// value in defaults.
	written  []sql.Expression
	defaults sql.Row
}

// newRowEncoder returns nil if each row gets a value that depends on its turn, as from a counter or UUID().
func (t *Table) newRowEncoder(ctx *sql.Context, source sql.Node) (*rowEncoder, error) {
	project, ok := source.(*plan.Project)
	if !ok {
		return nil, nil
	}
	table, err := t.writable(ctx)
	if err != nil {
		return nil, err
	}
	e := &rowEncoder{
		name: t.name, layout: table.layout, storage: &t.root.storage,
		written: make([]sql.Expression, len(project.Projections)), defaults: make(sql.Row, len(project.Projections)),
	}
	for i, written := range project.Projections {
		written = compat.Uncut(written)
		counter, isCounter := written.(*expression.AutoIncrement)
		if isCounter {
			written = counter.Child
		}
		switch value, isDefault := written.(*sql.ColumnDefaultValue); {
		case !isDefault:
			e.written[i] = written
		case isCounter || !fit.IsSteady(value):
			return nil, nil
		default:
			if e.defaults[i], err = fit.Steady(ctx, value); err != nil {
				return nil, nil //nolint:nilerr // the first row meets the error again
			}
		}
	}
	return e, nil
}

// blocks has the memory of encoded batches that are used up. It is still in a cache, and need not be cleared.
var blocks = sync.Pool{New: func() any { return new([]byte) }}

// encode gives a batch with the zero Row for a row that fails or needs a value from the counter. The statement sees to
// that when it is the row's turn. A nil encoder encodes nothing. textSize is about how many bytes the rows have.
func (e *rowEncoder) encode(ctx *sql.Context, rows []sql.Row, textSize int) rowBatch {
	const roomForAValue, largestBlock = 4, 256 << 10
	if e == nil {
		return rowBatch{rows: rows}
	}
	coder, values := newCoder(e.layout, e.name, e.storage), e.defaults.Copy()
	encoded, block := make([]layout.Row, len(rows)), blocks.Get().(*[]byte)
	*block = slices.Grow(*block, min(textSize+roomForAValue*len(rows)*len(values), largestBlock))
	kept := keeper{block: *block}
	var scratch layout.Row
	for i, row := range rows {
		err := e.fill(ctx, values, row)
		if err != nil || coder.Admit(nil, values) != nil {
			continue
		}
		scratch, err = coder.Encode(ctx, values, scratch)
		if err == nil && (e.layout.AutoIncrement < 0 || nextAfter(e.layout, scratch) > 1) {
			encoded[i] = layout.Row{Key: kept.keep(scratch.Key), Value: kept.keep(scratch.Value)}
		}
	}
	return rowBatch{rows: rows, encoded: encoded, block: block}
}

func (e *rowEncoder) fill(ctx *sql.Context, values, row sql.Row) (err error) {
	for i, written := range e.written {
		if written == nil {
			continue
		}
		if values[i], err = written.Eval(ctx, row); err != nil {
			return err
		}
		if values[i] == float64(0) || values[i] == float32(0) {
			values[i] = e.layout.Columns[i].Codec.Type.Zero() // as the plan would drop the sign
		}
	}
	return nil
}
