package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// loadEncoder turns the rows of a file into stored ones. It is safe for concurrent use.
type loadEncoder struct {
	name    string
	layout  *layout.Layout
	storage *edits.Storage
	// sources has, for each column, its position in a row of the file, or -1 if it always has its value in defaults.
	sources  []int
	defaults sql.Row
}

// newLoadEncoder returns nil if some column is computed, as an AUTO_INCREMENT is: rows must then go one by one.
func (t *Table) newLoadEncoder(ctx *sql.Context, source sql.Node) (*loadEncoder, error) {
	project, ok := source.(*plan.Project)
	if !ok {
		return nil, nil
	}
	table, err := t.writable(ctx)
	if err != nil {
		return nil, err
	}
	e := &loadEncoder{name: t.name, layout: table.layout, storage: &t.root.storage}
	for _, column := range project.Projections {
		source, constant := -1, any(nil)
		switch column := column.(type) {
		case *expression.GetField:
			source = column.Index()
		case *sql.ColumnDefaultValue:
			if column == nil {
				break
			}
			if typ := column.Type(ctx); !column.IsLiteral() || !types.IsNumber(typ) && !types.IsText(typ) {
				return nil, nil
			}
			if constant, err = column.Eval(ctx, nil); err != nil {
				return nil, err
			}
		default:
			return nil, nil
		}
		e.sources, e.defaults = append(e.sources, source), append(e.defaults, constant)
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
	coder, values := newCoder(e.layout, e.name, e.storage), e.defaults.Copy()
	encoded := make([]layout.Row, len(rows))
	kept := keeper{block: make([]byte, 0, min(textSize, aheadBytes)+roomForAValue*len(rows)*len(values))}
	var scratch layout.Row
	for i, row := range rows {
		for column, source := range e.sources {
			if source >= 0 {
				values[column] = row[source]
			}
		}
		if coder.Admit(nil, values) != nil {
			continue
		}
		var err error
		if scratch, err = coder.Encode(ctx, values, scratch); err == nil {
			encoded[i] = layout.Row{Key: kept.keep(scratch.Key), Value: kept.keep(scratch.Value)}
		}
	}
	return encoded
}
