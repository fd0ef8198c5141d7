package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A root has no incarnations, so two states of another cluster do not show that a ref was deleted and created again
// between them. That cluster's change feed does.

// feedPage is the part of an answer of /v1/log that a mirror reads.
type feedPage struct {
	Next   reflog.Position `json:"next"`
	Events []struct {
		Position reflog.Position `json:"position"`
		Changes  []struct {
			Ref  string `json:"ref"`
			Kind string `json:"kind"`
		} `json:"changes"`
	} `json:"events"`
}

// interval is what the feed says of the source's database between two positions.
type interval struct {
	// changed is also true if the feed no longer tells.
	changed bool
	deleted map[string]bool
}

// skipped reads the source's feed from the cursor was to the cursor at, if both are of one database's history.
func (c *copier) skipped(ctx context.Context, view repo.View, next *synced, was, at cursor) (seen interval, _ error) {
	node, isServer := c.store.(*client)
	// An operator's consent must also get a mirror past a feed that cannot be read.
	if !isServer || c.caution == refuseNothing || !at.continues(was) {
		return seen, nil
	}
	if same, err := c.wasCopiedFrom(ctx, view, next.stamp); !same || err != nil {
		return seen, err
	}
	after := was.Mark.Position
	// The cursor stays while the database is quiet, and the last round has read the feed up to its own state.
	if c.synced != nil && at.continues(stateCursor(c.synced)) {
		after = max(after, c.synced.stamp.Position)
	}
	seen.deleted = make(map[string]bool)
	for after < at.Mark.Position {
		page, err := node.readFeed(ctx, &after)
		if errors.Is(err, httpStatus(http.StatusGone)) { // as the cursor of a quiet database often is
			seen.changed = true
			page, err = node.readFeed(ctx, nil)
		}
		switch code, _ := errors.AsType[httpStatus](err); {
		case code == http.StatusNotFound: // a proxy may pass only Dolt's protocol
			return seen, nil
		case code == http.StatusGone:
			return seen, nil
		case err != nil:
			return seen, err
		case page.Next <= after:
			return seen, fmt.Errorf("%w: its feed ends at position %d", errBehind, page.Next)
		}
		for _, event := range page.Events {
			if event.Position > at.Mark.Position {
				break
			}
			seen.changed = true
			for _, change := range event.Changes {
				if change.Kind == reflog.Delete.String() {
					seen.deleted[change.Ref] = true
				}
			}
		}
		after = page.Next
	}
	return seen, nil
}

// readFeed begins with the oldest event if after is nil.
func (c *client) readFeed(ctx context.Context, after *reflog.Position) (page feedPage, _ error) {
	query := url.Values{"database": {c.path}}
	if after != nil {
		query.Set("after", fmt.Sprint(uint64(*after)))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.origin+"/v1/log?"+query.Encode(), nil)
	if err != nil {
		return page, err
	}
	if c.authorization != "" {
		request.Header.Set("Authorization", c.authorization)
	}
	return withRetries(ctx, func() (page feedPage, err error) {
		_, err = c.receive(request, func(body io.Reader) error { return json.NewDecoder(body).Decode(&page) })
		return page, err
	})
}

// checkHidden refuses the deletes that the feed does not tell of, if the source may have begun to hide refs from the mirror.
func (c *copier) checkHidden(moves []ingest.Move, next *synced, was, at cursor, deleted map[string]bool) error {
	if c.caution == refuseNothing || at.Cluster != was.Cluster || at.Grants == "" || at.Grants == was.Grants {
		return nil
	}
	var hidden []string
	for _, move := range moves {
		if move.To.IsZero() && !deleted[move.Ref] {
			hidden = append(hidden, describeRef(move.Ref))
		}
	}
	for _, u := range putOffDeletes(next.withheld) {
		// A delete that the last round withheld lies before the part of the feed that was read.
		old := c.synced != nil && slices.ContainsFunc(c.synced.withheld, func(h withheld) bool { return h.ref == u.Name })
		if !old && !deleted[u.Name] {
			hidden = append(hidden, describeRef(u.Name))
		}
	}
	if len(hidden) == 0 {
		return nil
	}
	return fmt.Errorf("%w: its user's grants at the source have changed, and the user may no longer read %s, "+
		"or see whether it was deleted", ErrWouldLose, listSome(hidden, ", "))
}

// renew has a write give a new incarnation to each ref that exists here and in next, but was deleted in between.
func (c *copier) renew(
	ctx context.Context, view repo.View, write *ingest.Write, next *synced, deleted map[string]bool,
) error {
	write.Moves = slices.DeleteFunc(write.Moves, func(m ingest.Move) bool {
		return deleted[m.Ref] && !m.From.IsZero() && !m.To.IsZero()
	})
	for name := range deleted {
		ours, ourErr := view.Ref(reflog.Ref{Database: c.database, Name: name})
		target, err := next.refs.Addr(ctx, name)
		if err = cmp.Or(ourErr, err); err != nil {
			return err
		}
		if ours.Exists() && !target.IsZero() {
			write.Moves = append(write.Moves, ingest.Move{Ref: name, From: ours.Target, To: target, Renew: true})
		}
	}
	slices.SortFunc(write.Moves, func(a, b ingest.Move) int { return strings.Compare(a.Ref, b.Ref) })
	return nil
}
