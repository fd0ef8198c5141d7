package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// batchSource gives the batches of an import, in order.
type batchSource interface {
	nextBatch(ctx *sql.Context) rowBatch
	sql.Closer
}

// rowBatch is some rows, and then perhaps the error that ended them.
type rowBatch struct {
	rows []sql.Row
	// encoded is nil, or has each row as it is stored. The zero Row stands for one that could not be encoded.
	encoded []layout.Row
	// block is nil, or the memory of encoded, which is used again after the batch.
	block *[]byte
	// lines are those of the rows, if they come from a file.
	lines []int
	err   error
}

// batchedRows is the sql.RowIter of a batchSource.
type batchedRows struct {
	source  batchSource
	current rowBatch
	// at is the next row of current.
	at int
	// ended is set once Next has returned an error, or io.EOF.
	ended bool
}

// hasRow waits for the next row. If there is none, the current batch has an error.
func (b *batchedRows) hasRow(ctx *sql.Context) bool {
	for b.at == len(b.current.rows) && b.current.err == nil {
		if b.current.block != nil {
			blocks.Put(b.current.block)
		}
		b.current, b.at = b.source.nextBatch(ctx), 0
	}
	return b.at < len(b.current.rows)
}

// peekEncoded gives the row that Next would, or the zero Row if that has not been encoded.
func (b *batchedRows) peekEncoded(ctx *sql.Context) layout.Row {
	if !b.hasRow(ctx) || b.current.encoded == nil {
		return layout.Row{}
	}
	return b.current.encoded[b.at]
}

func (b *batchedRows) skip() { b.at++ }

func (b *batchedRows) Next(ctx *sql.Context) (sql.Row, error) {
	if b.ended = !b.hasRow(ctx); b.ended {
		return nil, b.current.err
	}
	b.skip()
	return b.current.rows[b.at-1], nil
}

// line is like that of loaddata.Rows.
func (b *batchedRows) line() int {
	if b.ended {
		return 0
	}
	return b.current.lines[b.at-1]
}

func (b *batchedRows) Close(ctx *sql.Context) error { return b.source.Close(ctx) }
