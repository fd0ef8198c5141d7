package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
	"github.com/relaychain/relaychain/internal/store"
)

// resumeForm is a change's fingerprint, the progress in a table, and that table's name.
const resumeForm = "%16s.%d.%d.%x"

// fingerprint is the same on every node that has the change. A node that skipped it in a resync has none like it.
func fingerprint(event Event, c Change) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %s %s", event.Position, c.Database, c.Ref, c.Old, c.New))
	return hex.EncodeToString(sum[:8])
}

func formatResume(change string, at rowfeed.Place) string {
	return fmt.Sprintf(resumeForm, change, at.From, at.To, at.Table)
}

func parseResume(token string) (change string, at rowfeed.Place, err error) {
	_, err = fmt.Sscanf(token, resumeForm, &change, &at.From, &at.To, &at.Table)
	if err != nil || formatResume(change, at) != token {
		return "", at, refusal(http.StatusBadRequest, "resume: %.80q is not what an answer gave", token)
	}
	return change, at, nil
}

// addRows gives an event's changes their rows. It drops the changes before resume, and those that do not fit the page.
func (s *Server) addRows(page *rowfeed.Page, event *Event, resume string, head reflog.Head) error {
	var from rowfeed.Place
	if resume != "" {
		change, at, err := parseResume(resume)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(event.Changes, func(c Change) bool { return fingerprint(*event, c) == change })
		if i < 0 {
			return refusal(http.StatusConflict, "resume is not in this node's event after position %d; "+
				"undo the parts that you have of that event, and ask without resume", event.After)
		}
		event.Changes, from = event.Changes[i:], at
	}
	for i := range event.Changes {
		c := &event.Changes[i]
		if !c.hasRows() {
			continue
		}
		tables, rest, err := page.List(c.Old, c.New, from)
		mayBeOnARelay := !event.Resync && event.Position < head.Epoch.Start && head.Setbacks.Check(event.Position) == nil
		if chunk.IsMissing(err) && mayBeOnARelay && s.opts.Node.Status().SeeksHistory {
			return refusal(http.StatusServiceUnavailable, "this node has yet to copy the commit at position %d from a relay", event.Position)
		} else if err != nil {
			return rowsError(*event, *c, head.Epoch, err)
		}
		c.Tables, from = tables, rowfeed.Place{}
		if rest != nil {
			event.Changes, event.Resume = event.Changes[:i+1], formatResume(fingerprint(*event, *c), *rest)
			break
		}
	}
	return nil
}

func (c Change) hasRows() bool {
	return !c.Old.IsZero() && !c.New.IsZero() && strings.HasPrefix(c.Ref, "refs/heads/")
}

// prefetchRows yields as many events as a page can take, and prefetches their rows on a node that lacks them.
func prefetchRows(
	ctx context.Context, view repo.View, page *rowfeed.Page, q LogQuery, events iter.Seq2[reflog.Event, error],
) iter.Seq2[reflog.Event, error] {
	limited := func(yield func(reflog.Event, error) bool) {
		room := q.Limit
		for event, err := range events {
			if _, selected := q.show(event); selected {
				room--
			}
			if !yield(event, err) || room == 0 {
				return
			}
		}
	}
	reads := func(ctx context.Context, event reflog.Event) error {
		shown, _ := q.show(event)
		_, err := chunk.Prefetch(ctx, view, shown.Changes, func(ctx context.Context, c Change) error {
			if !c.hasRows() {
				return nil
			}
			return page.Peek(ctx, c.Old, c.New)
		})
		return err
	}
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range chunk.Prefetching(ctx, view, limited, reads) {
			if errors.Is(err, repo.ErrStale) {
				err = refusal(http.StatusServiceUnavailable, "cannot list rows: %v", err)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func rowsError(event Event, c Change, now reflog.Epoch, err error) error {
	refused := refusal(http.StatusInternalServerError, "cannot list the rows of %s %s at position %d: %v",
		c.Database, c.Ref, event.Position, err)
	switch {
	case event.Resync && chunk.IsMissing(err): // the commits before a resync may be below the floor
		refused.Status, refused.Oldest = http.StatusGone, event.Position
	case event.Position <= now.Start && chunk.IsMissing(err):
		refused.Status = http.StatusConflict
		refused.Message += "; the commit was lost in a promotion, so read the branches afresh"
	case errors.Is(err, repo.ErrGivenUp):
		refused.Status, refused.Oldest = http.StatusGone, event.Position
	case errors.Is(err, repo.ErrStale), errors.Is(err, memory.ErrShort), errors.Is(err, store.ErrCorrupt):
		refused.Status = http.StatusServiceUnavailable
	}
	return refused
}
