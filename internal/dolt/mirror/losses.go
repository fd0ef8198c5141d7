package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxListed is how many refs a message names.
const maxListed = 10

// Reasons for which a round waits for an operator. Nothing is changed then.
var (
	ErrWouldLose = errors.New("the copy would undo what the database has here, so nothing was changed")
	ErrRestored  = errors.New("the source seems to have been restored from an older backup")
)

// checkLosses refuses updates that delete a ref, take commits from one, or bring a deleted one back.
func checkLosses(view repo.View, database string, updates []reflog.Update) error {
	// What a dropped database had is no loss to a new one.
	if exists, err := ingest.Exists(view, database); err != nil || !exists {
		return err
	}
	past, err := readPast(view, database)
	if err != nil {
		return err
	}
	losses := slices.DeleteFunc(slices.Clone(updates), func(u reflog.Update) bool {
		return !drops(u) && !past.revives(u)
	})
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("%w. It would:\n  %s\nTo go ahead, run the command again with --yes",
		ErrWouldLose, listSome(describe(losses), "\n  "))
}

// wasCollected reports whether the source seems to have replaced its journal by dolt_gc between the cursors was and at.
// If an old copy of its directory was put back instead, the journal is the same one or an earlier one.
func (c *copier) wasCollected(ctx context.Context, was, at cursor) (bool, error) {
	server, isServer := c.store.(*client)
	if !isServer || at.Last.Offset != 0 && (sameRoot(at.First, was.First) || at.First.Time < was.Last.Time) {
		return false, nil
	}
	return server.hasCollected(ctx)
}

// checkRestored tells a source that went back in time from one whose users delete, force and create again.
//
// The refs alone can be the same in both cases. But a restored source has lost the chunks of what it undid, which
// otherwise stay until a collection. And it has undone the latest changes, since a backup that has one change has all
// before it. A collection right after the latest change was undone looks the same, which wasCollected tells.
func (c *copier) checkRestored(ctx context.Context, view repo.View, next *synced, updates []reflog.Update) error {
	if !slices.ContainsFunc(updates, func(u reflog.Update) bool { return drops(u) || !u.Expect.Exists() }) {
		return nil
	}
	if continues, err := c.continues(ctx, next); continues || err != nil {
		return err
	}
	past, err := readPast(view, c.database)
	if err != nil {
		return err
	}
	undone, err := c.undoneWithoutTrace(ctx, view, past, updates)
	if err != nil || len(undone) == 0 || past.keepsLaterWork(undone, updates) {
		return err
	}
	return fmt.Errorf("%w: it has no trace of what it last gave, and following it would %s",
		ErrRestored, listSome(describe(undone), ", "))
}

// continues reports whether the source is known to have come from the state that the last round saw.
func (c *copier) continues(ctx context.Context, next *synced) (bool, error) {
	if c.synced == nil {
		return false, nil
	}
	if was, now := c.synced.stamp, next.stamp; was.Cluster != "" && was.Cluster == now.Cluster {
		return now.Epoch == was.Epoch || now.Epoch.Continues(was.Epoch.Number, was.Position), nil
	}
	absent, err := c.store.Lacks(ctx, []chunk.Addr{c.synced.root})
	return len(absent) == 0, err
}

// undoneWithoutTrace picks the updates that leave a commit which the source lacks, or bring back a deleted ref with old
// work.
func (c *copier) undoneWithoutTrace(
	ctx context.Context, view repo.View, past past, updates []reflog.Update,
) (undone []reflog.Update, _ error) {
	var left []chunk.Addr
	for _, u := range updates {
		if drops(u) {
			left = append(left, u.Expect.Target)
		}
	}
	absent, err := c.store.Lacks(ctx, left)
	if err != nil {
		return nil, err
	}
	for _, u := range updates {
		suspect := drops(u) && absent[u.Expect.Target]
		// A revival says nothing by itself. It counts when the source has also lost the root that the last round saw.
		if c.synced != nil && past.revives(u) {
			if suspect, err = view.Has(u.Target); err != nil {
				return nil, err
			}
		}
		if suspect {
			undone = append(undone, u)
		}
	}
	return undone, nil
}

// drops reports whether an update deletes a ref or forces it.
func drops(u reflog.Update) bool { return u.Expect.Exists() && (u.Target.IsZero() || u.Force) }

// past has the last change of each ref of a database, as far as the node's log reaches.
type past map[string]lastChange

type lastChange struct {
	position reflog.Position
	kind     reflog.Kind
	// novel marks a change whose outcome no earlier state had: a move forwards, or the first use of a name.
	novel bool
}

func readPast(view repo.View, database string) (past, error) {
	p := make(past)
	for event, err := range view.Events(view.OldestEvent()) {
		if err != nil {
			return nil, err
		}
		for _, c := range event.Changes {
			if c.Ref.Database == database && !c.Ref.IsProperty() {
				_, known := p[c.Ref.Name]
				p[c.Ref.Name] = lastChange{
					event.Position, c.Kind, c.Kind == reflog.Move || c.Kind == reflog.Create && !known,
				}
			}
		}
	}
	return p, nil
}

func (p past) revives(u reflog.Update) bool {
	return !u.Expect.Exists() && p[u.Name].kind == reflog.Delete
}

// keepsLaterWork reports whether the updates leave standing a change that came after all that they undo.
func (p past) keepsLaterWork(undone, updates []reflog.Update) bool {
	var lastUndone reflog.Position
	for _, u := range undone {
		lastUndone = max(lastUndone, p[u.Name].position)
	}
	dropped := make(map[string]bool)
	for _, u := range updates {
		dropped[u.Name] = drops(u)
	}
	for name, last := range p {
		if last.novel && last.position > lastUndone && !dropped[name] {
			return true
		}
	}
	return false
}

// describe puts each loss into words. It names the commit that the ref has now, so that an operator can save it.
func describe(losses []reflog.Update) []string {
	texts := make([]string, len(losses))
	for i, u := range losses {
		name, _ := refname.Short(u.Name)
		what := fmt.Sprintf("branch '%.100s'", name)
		if refname.IsTag(u.Name) {
			what = fmt.Sprintf("tag '%.100s'", name)
		}
		switch {
		case u.Target.IsZero():
			texts[i] = fmt.Sprintf("delete %s (at %s)", what, u.Expect.Target)
		case u.Expect.Exists():
			texts[i] = fmt.Sprintf("force %s from %s to %s", what, u.Expect.Target, u.Target)
		default:
			texts[i] = "bring back the deleted " + what
		}
	}
	return texts
}

func listSome(items []string, separator string) string {
	if len(items) > maxListed {
		items = append(items[:maxListed:maxListed], fmt.Sprintf("and %d more", len(items)-maxListed))
	}
	return strings.Join(items, separator)
}
