package write

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/sql/loaddata"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// ahead gives the rows of a file in order. One goroutine splits the file into pages, and each page is converted on
// another. None of them may change the session.
type ahead struct {
	file    *loaddata.Rows
	encoder *loadEncoder
	// batches has a channel for each page, in which its rows will come.
	batches chan chan rowBatch
	room    *semaphore.Weighted
	ctx     *sql.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	current rowBatch
	// at is the next row of current.
	at int
}

// rowBatch is some rows, and then perhaps the error that ended them.
type rowBatch struct {
	rows []sql.Row
	// encoded is nil, or has each row as it is stored. The zero Row stands for one that could not be encoded.
	encoded []layout.Row
	err     error
	// room is what the batch has taken of its reader's.
	room int64
}

// readAhead also encodes the rows, unless encoder is nil.
func readAhead(ctx *sql.Context, file *loaddata.Rows, encoder *loadEncoder) *ahead {
	a := &ahead{
		file: file, encoder: encoder,
		batches: make(chan chan rowBatch, 2*parallel.BulkWays()), room: semaphore.NewWeighted(table.AheadBytes),
	}
	a.ctx, a.stop = ctx.NewSubContext()
	a.running.Go(a.split)
	return a
}

func (a *ahead) split() {
	defer close(a.batches)
	for more := true; more && a.ctx.Err() == nil; {
		result := make(chan rowBatch, 1)
		a.batches <- result
		more = a.startPage(result)
	}
}

// startPage sees to it that result gets a batch, and reports whether more pages follow.
func (a *ahead) startPage(result chan<- rowBatch) (more bool) {
	defer reportPanic(result)
	page, last := a.file.NextPage()
	room := int64(min(page.Size(), table.AheadBytes))
	if err := a.room.Acquire(a.ctx, room); err != nil {
		result <- rowBatch{err: err}
		return false
	}
	a.running.Go(func() {
		defer reportPanic(result)
		rows, err := page.Rows(a.ctx)
		result <- rowBatch{rows, a.encoder.encode(a.ctx, rows, page.Size()), err, room}
	})
	return !last
}

// reportPanic makes a panic in the engine fail only the statement, as it would on the statement's own goroutine.
func reportPanic(result chan<- rowBatch) {
	if cause := recover(); cause != nil {
		result <- rowBatch{err: fmt.Errorf("reading rows: %v", cause)}
	}
}

// hasRow waits for the next row. If there is none, the current batch has an error.
func (a *ahead) hasRow() bool {
	for a.at == len(a.current.rows) && a.current.err == nil {
		a.room.Release(a.current.room)
		if result, open := <-a.batches; open {
			a.current, a.at = <-result, 0
		} else {
			a.current, a.at = rowBatch{err: cmp.Or(a.ctx.Err(), context.Canceled)}, 0
		}
	}
	return a.at < len(a.current.rows)
}

// peekEncoded gives the row that Next would, or the zero Row if that has not been encoded.
func (a *ahead) peekEncoded() layout.Row {
	if !a.hasRow() || a.current.encoded == nil {
		return layout.Row{}
	}
	return a.current.encoded[a.at]
}

func (a *ahead) skip() { a.at++ }

func (a *ahead) Next(*sql.Context) (sql.Row, error) {
	if !a.hasRow() {
		return nil, a.current.err
	}
	a.skip()
	return a.current.rows[a.at-1], nil
}

func (a *ahead) Close(ctx *sql.Context) error {
	a.stop()
	for range a.batches { //nolint:revive // lets split end
	}
	a.running.Wait()
	return a.file.Close(ctx)
}
