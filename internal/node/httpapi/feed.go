package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	defaultLimit = 1000
	// maxScanned bounds the changes that one page looks at, and so its size. An event is never split.
	maxScanned = 50_000
)

func (s *Server) log(r *http.Request) (LogPage, error) {
	q, fromOldest, err := parseLogQuery(r.URL.Query())
	if err != nil {
		return LogPage{}, err
	}
	timeout := time.NewTimer(q.Wait)
	defer timeout.Stop()
	ctx := turns.With(r.Context(), &turns.Task{User: RightsOf(r.Context()).Name, Kind: turns.Feed})
	for {
		_ = turns.Join(ctx) // a request whose client has gone ends below
		changed := s.opts.Node.Changed()
		// The oldest position is not known until the node has filled in its log.
		need := repo.Need{History: q.Rows, HistoryAfter: q.After, Log: fromOldest}
		page, err := s.readPageInRoom(ctx, q, need, fromOldest)
		if pruned, ok := errors.AsType[*reflog.PrunedError](err); ok && s.lacksLog(pruned).Status != http.StatusGone {
			need.Log, need.LogAfter = true, pruned.After
			page, err = s.readPageInRoom(ctx, q, need, fromOldest)
		}
		if pruned, ok := errors.AsType[*reflog.PrunedError](err); ok {
			return page, s.lacksLog(pruned)
		}
		if errors.Is(err, store.ErrCorrupt) { // which the node mends, and another does not have
			return page, refusal(http.StatusServiceUnavailable, "%v", err)
		}
		if err != nil || len(page.Events) > 0 || page.Next < page.Position || q.Wait == 0 {
			return page, err
		}
		memory.Pages.Release(memory.ClientOf(ctx)) // of events that were not selected
		q.After, fromOldest = page.Next, false
		if page.Next == page.Position {
			q.Epoch = &page.Epoch
		}
		select {
		case <-changed:
			continue
		case <-timeout.C:
		case <-r.Context().Done():
		case <-s.draining.Done():
		}
		return page, nil
	}
}

func parseLogQuery(values url.Values) (q LogQuery, fromOldest bool, err error) {
	q = LogQuery{Database: values.Get("database"), Resume: values.Get("resume"), Limit: defaultLimit}
	isEmpty := func(name string) bool { return name == "" }
	q.Refs, q.Tables = slices.DeleteFunc(values["ref"], isEmpty), slices.DeleteFunc(values["table"], isEmpty)
	for i, ref := range q.Refs {
		q.Refs[i] = fullRefName(ref)
	}
	for key := range values {
		text := values.Get(key)
		number, err := strconv.ParseUint(text, 10, 64)
		switch key {
		case "database", "ref", "table", "resume":
			continue
		case "rows":
			if q.Rows, err = strconv.ParseBool(text); err != nil {
				return q, false, refusal(http.StatusBadRequest, "rows: %q is neither true nor false", text)
			}
		case "after":
			q.After = reflog.Position(number)
		case "epoch":
			q.Epoch = &number
		case "limit":
			if number > 0 {
				q.Limit = int(min(number, maxScanned))
			}
		case "wait":
			if q.Wait, err = time.ParseDuration(text); err != nil || q.Wait < 0 || q.Wait > maxWait {
				return q, false, refusal(http.StatusBadRequest,
					"wait: %q is not a duration from 0s to %s", text, maxWait)
			}
		default:
			return q, false, refusal(http.StatusBadRequest,
				"%q is not a parameter; "+
					"there are after, epoch, database, ref, limit, wait, rows, table and resume", key)
		}
		if err != nil {
			return q, false, refusal(http.StatusBadRequest, "%s: %q is not a whole number", key, text)
		}
	}
	switch {
	case !q.Rows && (len(q.Tables) > 0 || q.Resume != ""):
		return q, false, refusal(http.StatusBadRequest, "table and resume need rows=true")
	case q.Resume != "" && !values.Has("after"):
		return q, false, refusal(http.StatusBadRequest, "resume needs after")
	}
	return q, !values.Has("after"), q.checkNames()
}

func (s *Server) readPage(ctx context.Context, q LogQuery, need repo.Need, fromOldest bool, room *pageRoom) (LogPage, error) {
	whole, rights, err := s.readUnfiltered(ctx, need)
	if err != nil {
		return LogPage{}, err
	}
	defer whole.Release()
	view := rights.Filter(whole)
	if err := q.checkRights(rights); err != nil {
		return LogPage{}, err
	}
	head := view.Head()
	page := LogPage{
		Events: []Event{}, Next: q.After, Epoch: head.Epoch.Number, Position: head.Position,
		Oldest: view.OldestEvent(), Holes: head.Holes(), Unproven: view.Unproven(),
	}
	page.Resume = q.Resume
	if fromOldest {
		page.Next = page.Oldest
	}
	if err := checkHistory(q, head); err != nil || page.Next >= head.Position {
		return page, err
	}
	events := rights.Filter(admittingView{whole, room}).Events(page.Next)
	var rows *rowfeed.Page
	if q.Rows {
		if rows, err = s.rows.NewPage(ctx, view, q.Tables); err != nil {
			return page, err
		}
		defer rows.Close()
		events = prefetchRows(ctx, view, rows, q, events)
	}
	// A page stays in memory for as long as its consumer takes to read it.
	if err := memory.Check(memory.Large); err != nil {
		return page, refusal(http.StatusServiceUnavailable, "%v", err)
	}
	var scanned, eventBytes, rowBytes int
	start := page.Next
	for event, err := range events {
		if _, lacksRoom := errors.AsType[*largeEvent](err); lacksRoom && page.Next != start {
			break
		}
		if err = cmp.Or(err, turns.Step(ctx)); err != nil {
			return page, err
		}
		shown, selected := q.show(event)
		// The entry that added the user cannot have come in the middle of that user's reading.
		shown.RightsChanged = event.Position != rights.Account && slices.ContainsFunc(event.Changes, rights.ChangedBy)
		if q.Rows {
			if err := s.addRows(rows, &shown, page.Resume, head); err != nil {
				return page, err
			}
			rowBytes = rows.Bytes()
		}
		if selected || shown.RightsChanged {
			if eventBytes += shown.size(); !room.grow(eventBytes + rowBytes) {
				if len(page.Events) == 0 {
					return page, refusal(http.StatusServiceUnavailable, "%v", memory.ErrShort)
				}
				break
			}
			page.Events = append(page.Events, shown)
		}
		if page.Resume = shown.Resume; page.Resume != "" {
			break
		}
		page.Next = event.Position
		scanned += len(event.Changes)
		if scanned >= maxScanned || len(page.Events) >= q.Limit || q.Rows && rows.Full() {
			break
		}
	}
	return page, nil
}

// lacksLog tells a position that is gone from one that the node has yet to fill in, after a snapshot. A primary is ready
// only once it has all of the log that the voters in touch can give.
func (s *Server) lacksLog(pruned *reflog.PrunedError) *Error {
	node := s.opts.Node.Status()
	soughtInVain := node.Role == status.Primary && node.State == status.Ready && !node.SeeksHistory && pruned.After < node.Oldest
	if pruned.After >= max(node.Floor, node.Lost) && !soughtInVain {
		return refusal(http.StatusServiceUnavailable, "this node has yet to fill in its log from position %d to %d",
			pruned.After, pruned.Oldest)
	}
	return &Error{Status: http.StatusGone, Message: pruned.Error(), Oldest: pruned.Oldest}
}

// checkHistory refuses to continue from a position that may belong to another history than the node's.
func checkHistory(q LogQuery, head reflog.Head) error {
	now := head.Epoch
	switch lost := head.CheckKept(q.After); {
	case lost != nil && (q.Epoch == nil || *q.Epoch <= now.Number):
		return refusal(http.StatusConflict, "%v; read the branches afresh", lost)
	case q.Epoch == nil || head.Includes(*q.Epoch, q.After):
		return nil
	case *q.Epoch > now.Number:
		return refusal(http.StatusServiceUnavailable, "this node is still in epoch %d, not %d", now.Number, *q.Epoch)
	}
	return refusal(http.StatusConflict, "a promotion began epoch %d at position %d, "+
		"so changes that you read up to position %d of epoch %d may be undone; read the branches afresh",
		now.Number, now.Start, q.After, *q.Epoch)
}

// show returns what q selects of an event. A resync is always shown, and a gap whichever ref is selected, as they
// may hide changes that cancelled out.
func (q LogQuery) show(event reflog.Event) (Event, bool) {
	shown := Event{
		After: event.After, Position: event.Position, Resync: event.Resync, Time: event.Time.UTC(), User: event.User,
		Changes: []Change{},
	}
	for _, c := range event.Changes {
		if q.Database != "" && !strings.EqualFold(q.Database, c.Ref.Database) {
			continue
		}
		if c.MarksGap() {
			shown.Gaps = append(shown.Gaps, c.Ref.Database)
		}
		if !c.Ref.IsProperty() && (len(q.Refs) == 0 || slices.Contains(q.Refs, c.Ref.Name)) {
			shown.Changes = append(shown.Changes, Change{
				Database: c.Ref.Database, Ref: c.Ref.Name, Incarnation: c.Incarnation, Kind: event.KindOf(c),
				Old: c.Old, New: c.New,
			})
		}
	}
	return shown, len(shown.Changes) > 0 || len(shown.Gaps) > 0 || event.Resync || q.Database == "" && len(q.Refs) == 0
}
