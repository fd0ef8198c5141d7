package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Most of a read of many scattered keys goes to loading one leaf after another. So idle cores read its spans beforehand.
const (
	fewestForeread, mostForeread = 32, 1024
	// A span with more entries is left to its turn.
	forereadEntries = 8
)

// foreread has the rows of a read's coming spans.
type foreread struct {
	// owner tells the read from its copies, which have other spans.
	owner *Rows
	// spans are followed by so many others in the read.
	spans     []forereadSpan
	following int
}

type forereadSpan struct {
	// rows are all that the span has left, if it is whole.
	rows    []layout.Row
	isWhole bool
}

// nextRow gives the row of the first span's next entry, or the zero Row. It drops the span once that is finished.
func (r *Rows) nextRow(ctx *sql.Context) (row layout.Row, _ error) {
	if known := r.forereadSpan(ctx); known != nil && known.isWhole {
		if len(known.rows) > 0 {
			row, known.rows = known.rows[0], known.rows[1:]
		}
		if len(known.rows) == 0 {
			r.finishSpan()
		}
		return row, nil
	}
	if box := r.Spans[0].box; box != nil && !r.covering {
		return r.nextCandidate(ctx, box)
	}
	entry, err := r.nextEntry(ctx, &r.Spans[0])
	if err != nil || !entry.Exists() {
		return layout.Row{}, err
	}
	return r.rowOf(ctx, entry)
}

// forereadSpan gives nil if the first span has not been read beforehand.
func (r *Rows) forereadSpan(ctx *sql.Context) *forereadSpan {
	if f := r.foreread; f != nil && f.owner == r && len(r.Spans) > f.following {
		return &f.spans[len(f.spans)+f.following-len(r.Spans)]
	}
	if len(r.Spans) < fewestForeread || r.cursor != nil || r.storage.Source.Scratch != nil || r.Index.Spatial {
		return nil
	}
	read := make([]forereadSpan, min(len(r.Spans), mostForeread))
	r.foreread = &foreread{r, read, len(r.Spans) - len(read)}
	if turns.HasSpareProcessors() {
		// A span that fails is not whole, and so fails again in its turn.
		_ = parallel.InShares(len(read), fewestForeread/4, func(first, end int) (err error) {
			scout := *r
			scout.rowKey = nil
			for i := first; i < end && err == nil && !r.isCold(); i++ {
				read[i], err = scout.readWhole(ctx, r.Spans[i])
			}
			return err
		})
	}
	return &read[0]
}

// readWhole moves a scout over a span, if that is short.
func (r *Rows) readWhole(ctx *sql.Context, s Span) (read forereadSpan, _ error) {
	if s.spelt > 0 || len(s.spellings) > 0 {
		return read, nil
	}
	r.Spans, r.cursor = []Span{s}, nil
	for range forereadEntries {
		row, err := r.nextRow(ctx)
		if err != nil {
			return forereadSpan{}, err
		} else if row.Exists() {
			read.rows = append(read.rows, row)
		}
		if read.isWhole = len(r.Spans) == 0; read.isWhole {
			return read, nil
		}
	}
	return forereadSpan{}, nil
}
