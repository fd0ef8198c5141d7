package table

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// What a read-ahead holds: a few batches, each ended by its rows or by their text.
const (
	aheadBatches = 4
	aheadRows    = 512
	aheadBytes   = 1 << 20
)

// ahead runs an iterator, which must not touch the session, on a goroutine of its own.
type ahead struct {
	source  sql.RowIter
	batches chan rowBatch
	stop    context.CancelFunc
	current rowBatch
}

// rowBatch is some rows, and then perhaps the error that ended them.
type rowBatch struct {
	rows []sql.Row
	err  error
}

func readAhead(ctx *sql.Context, source sql.RowIter) *ahead {
	ctx, stop := ctx.NewSubContext()
	a := &ahead{source: source, batches: make(chan rowBatch, aheadBatches), stop: stop}
	go func() {
		defer close(a.batches)
		for batch := (rowBatch{}); batch.err == nil && ctx.Err() == nil; {
			batch = a.read(ctx)
			select {
			case a.batches <- batch:
			case <-ctx.Done():
			}
		}
	}()
	return a
}

func (a *ahead) read(ctx *sql.Context) (batch rowBatch) {
	defer func() { // on the statement's own goroutine, a panic in the engine would fail only the statement
		if cause := recover(); cause != nil {
			batch.err = fmt.Errorf("reading rows: %v", cause)
		}
	}()
	batch.rows = make([]sql.Row, 0, aheadRows)
	for size := 0; len(batch.rows) < aheadRows && size < aheadBytes; {
		row, err := a.source.Next(ctx)
		if err != nil {
			return rowBatch{batch.rows, err}
		}
		batch.rows = append(batch.rows, row)
		size += roughSize(row)
	}
	return batch
}

func roughSize(row sql.Row) (size int) {
	const documentOrShape = 4 << 10
	for _, value := range row {
		switch value := value.(type) {
		case string:
			size += len(value)
		case []byte:
			size += len(value)
		case sql.JSONWrapper, types.GeometryValue:
			size += documentOrShape
		}
	}
	return size
}

func (a *ahead) Next(ctx *sql.Context) (sql.Row, error) {
	for len(a.current.rows) == 0 {
		if a.current.err != nil {
			return nil, a.current.err
		}
		var open bool
		if a.current, open = <-a.batches; !open {
			return nil, cmp.Or(ctx.Err(), context.Canceled)
		}
	}
	row := a.current.rows[0]
	a.current.rows = a.current.rows[1:]
	return row, nil
}

func (a *ahead) Close(ctx *sql.Context) error {
	a.stop()
	for range a.batches { //nolint:revive // waits for the goroutine
	}
	return a.source.Close(ctx)
}
