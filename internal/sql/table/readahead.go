package table

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/sql/fit"
	"github.com/relaychain/relaychain/internal/sql/loaddata"
)

// aheadBytes bounds the text of the pages that are being converted or waiting. A larger page goes alone.
const aheadBytes = 8 << 20

// ahead is the batchSource of a file. One goroutine splits the file into pages, and each page is converted on another.
type ahead struct {
	file    *loaddata.Rows
	encoder *rowEncoder
	// pages has a channel for each page, in which its rows will come.
	pages   chan chan convertedPage
	room    *semaphore.Weighted
	ctx     *sql.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	// inUse is the room of the batch that was given last.
	inUse int64
}

type convertedPage struct {
	rowBatch
	// aside is nil if the page was not converted.
	aside *fit.Aside
	// room is what the page has taken of its reader's.
	room int64
}

// readAhead also encodes the rows, unless encoder is nil.
func readAhead(ctx *sql.Context, file *loaddata.Rows, encoder *rowEncoder) *ahead {
	a := &ahead{
		file: file, encoder: encoder,
		pages: make(chan chan convertedPage, 2*parallel.BulkWays()), room: semaphore.NewWeighted(aheadBytes),
	}
	a.ctx, a.stop = ctx.NewSubContext()
	a.running.Go(a.split)
	return a
}

func (a *ahead) split() {
	defer close(a.pages)
	for more := true; more && a.ctx.Err() == nil; {
		result := make(chan convertedPage, 1)
		a.pages <- result
		more = a.startPage(result)
	}
}

// startPage sees to it that result gets a page, and reports whether more pages follow.
func (a *ahead) startPage(result chan<- convertedPage) (more bool) {
	defer reportPanic(result)
	page, last := a.file.NextPage()
	room := int64(min(page.Size(), aheadBytes))
	if err := a.room.Acquire(a.ctx, room); err != nil {
		result <- convertedPage{rowBatch: rowBatch{err: err}}
		return false
	}
	a.running.Go(func() {
		defer reportPanic(result)
		ctx, aside := fit.StepAside(a.ctx)
		rows, err := page.Rows(ctx)
		batch := a.encoder.encode(ctx, rows, page.Size())
		batch.lines, batch.err = page.Lines(), err
		result <- convertedPage{batch, aside, room}
	})
	return !last
}

// reportPanic makes a panic in the engine fail only the statement, as it would on the statement's own goroutine.
func reportPanic(result chan<- convertedPage) {
	if cause := recover(); cause != nil {
		result <- convertedPage{rowBatch: rowBatch{err: fmt.Errorf("reading rows: %v", cause)}}
	}
}

func (a *ahead) nextBatch(ctx *sql.Context) rowBatch {
	a.room.Release(a.inUse)
	result, open := <-a.pages
	if !open {
		return rowBatch{err: cmp.Or(a.ctx.Err(), context.Canceled)}
	}
	page := <-result
	a.inUse = page.room
	if page.aside != nil {
		if err := page.aside.Deliver(ctx); err != nil {
			return rowBatch{err: err}
		}
	}
	return page.rowBatch
}

func (a *ahead) Close(ctx *sql.Context) error {
	a.stop()
	for range a.pages { //nolint:revive // lets split end
	}
	a.running.Wait()
	return a.file.Close(ctx)
}
