package httpapi

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Log returns one page of the change feed.
func (c *Client) Log(ctx context.Context, q LogQuery) (LogPage, error) {
	values := url.Values{
		"after": {fmt.Sprint(q.After)}, "database": {q.Database}, "ref": q.Refs,
		"limit": {strconv.Itoa(q.Limit)}, "wait": {q.Wait.String()},
	}
	if q.Rows {
		values["rows"], values["table"], values["resume"] = []string{"true"}, q.Tables, []string{q.Resume}
	}
	if q.Epoch != nil {
		values.Set("epoch", fmt.Sprint(*q.Epoch))
	}
	return Get[LogPage](ctx, c, "/v1/log?"+values.Encode())
}

// LogStart returns the position that lies so many entries before the head, or else the oldest that the node can give.
func (c *Client) LogStart(ctx context.Context, entries uint64, withRows bool) (reflog.Position, error) {
	probe := LogQuery{After: math.MaxUint64, Rows: withRows}
	extent, err := c.Log(ctx, probe)
	start := extent.Holes.Back(extent.Position, min(entries, extent.Holes.Count(0, extent.Position)))
	if err != nil || start >= extent.Oldest {
		return start, err
	}
	// A request without after waits for the log that a new node has yet to fill in.
	if _, err := Get[LogPage](ctx, c, "/v1/log?limit=1"); err != nil {
		return 0, err
	}
	extent, err = c.Log(ctx, probe)
	return max(start, extent.Oldest), err
}

// ReadLog hands each event after q.After to handle, up to the head that the node has when the call
// begins or a little more.
func (c *Client) ReadLog(ctx context.Context, q LogQuery, handle func(Event) error) error {
	for end := reflog.Position(math.MaxUint64); q.After < end; {
		page, err := c.Log(ctx, q)
		if err != nil {
			return err
		}
		if err := q.consume(page, handle); err != nil {
			return err
		}
		end = min(end, page.Position)
	}
	return nil
}

// consume moves q past page.
func (q *LogQuery) consume(page LogPage, handle func(Event) error) error {
	for _, event := range page.Events {
		if err := handle(event); err != nil {
			return err
		}
	}
	if page.Next <= page.Position { // a node that is still behind us says nothing of our epoch
		q.After, q.Epoch, q.Resume = page.Next, &page.Epoch, page.Resume
	}
	return nil
}

// Follow hands each event after q.After to handle, once and in order, until ctx ends or the node refuses for good.
// While the node is away or stale it tries again, and tells retrying, which may be nil.
func (c *Client) Follow(ctx context.Context, q LogQuery, handle func(Event) error, retrying func(error)) error {
	q.Wait = maxWait / 2
	for ctx.Err() == nil {
		page, err := c.Log(ctx, q)
		if err != nil {
			if !Temporary(err) {
				return err
			}
			if retrying != nil && ctx.Err() == nil {
				retrying(err)
			}
			parallel.Sleep(ctx, 250*time.Millisecond)
			continue
		}
		if err := q.consume(page, handle); err != nil {
			return err
		}
	}
	return ctx.Err()
}
