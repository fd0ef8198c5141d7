package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Users can delete, force and create their way to any earlier state, so the refs do not tell them from a restore. A
// mirror asks first what the source shows of having passed through the cursor, and then judges each change by that.
// The evidence is in the log or at the source, so every leader judges alike, except that a collection excuses a loss
// only to the leader that was connected throughout.

// ErrRestored pauses a mirror, before anything is changed.
var ErrRestored = errors.New("the source seems to have been restored from an older backup")

// firstCommitRef is made with each database of Dolt's. No user can delete it, and collections and backups keep it, but a
// clone lacks it, and so does a store that was filled by pushes. So a source that has lost it is another store.
const firstCommitRef = "refs/internal/create"

// lineage is what a source shows of having come from the state at the cursor.
type lineage int

const (
	// later is proven by the source's journal or log.
	later lineage = iota
	// hasRoot means that the source has the cursor's root. So has a copy from before it, if that root had recurred.
	hasRoot
	// unknown means that the evidence may be gone, as after a collection that the mirror has watched.
	unknown
	// unwatched means that the source has collected while the mirror was not connected to that store, as after a restore.
	unwatched
	// broken means that the source has lost the cursor's state, and not by a collection.
	broken
)

func (c *copier) lineageOf(ctx context.Context, next *synced, was, at cursor) (lineage, error) {
	if was.Cluster != "" && was.Cluster == at.Cluster {
		switch isPromoted := was.Mark.Epoch.Number < at.Mark.Epoch.Number; {
		case at.continues(was) && isPromoted && next.stamp.Setbacks.Check(was.Mark.Position) != nil:
			return c.lineageInSetback(ctx, was.Mark.Position, at)
		case at.continues(was):
			return later, nil
		case isPromoted && at.head().Excludes(was.Mark):
			return broken, nil
		}
		return unknown, nil // the stamp of an earlier release tells only of the last promotion
	}
	if was.root().IsZero() {
		return unknown, nil
	}
	if at.wiped {
		return broken, nil
	}
	server, isServer := c.store.(*client)
	if isServer && was.hasPlace() {
		err := journal.NewTail(&journalFile{client: server}, was.Last.Place).Check(ctx)
		if !errors.Is(err, journal.ErrReplaced) {
			return later, err
		}
	}
	if at.hasPlace() && !was.mayPrecede(at.First) || was.Original && !at.Original {
		return broken, nil
	}
	if !was.hasPlace() {
		switch lacks, err := c.lacks(ctx, was.root()); {
		case err != nil:
			return unknown, err
		case !lacks && next.stamp.Version != 0: // a stamped root never recurs
			return later, nil
		case !lacks:
			return hasRoot, nil
		}
	}
	if !isServer {
		return broken, nil
	}
	if collected, err := server.hasCollected(ctx); !collected || err != nil {
		return broken, err
	}
	if watched, err := server.hasWatched(); !watched || err != nil {
		return unwatched, err
	}
	return unknown, nil
}

// lineageInSetback asks the feed what the promotions after a position undid, since that may be only another database's.
func (c *copier) lineageInSetback(ctx context.Context, position reflog.Position, at cursor) (lineage, error) {
	node, isServer := c.store.(*client)
	if !isServer {
		return broken, nil
	}
	for _, hole := range at.head().Holes() {
		if hole.Next <= position {
			continue
		}
		page, err := node.readFeed(ctx, &hole.After)
		if code, _ := errors.AsType[httpStatus](err); code == http.StatusGone || code == http.StatusNotFound {
			return broken, nil
		} else if err != nil || len(page.Events) > 0 && page.Events[0].Position == hole.Next && len(page.Events[0].Changes) > 0 {
			return broken, err
		}
	}
	return later, nil
}

func (c *copier) lacks(ctx context.Context, addr chunk.Addr) (bool, error) {
	absent, err := c.store.Lacks(ctx, []chunk.Addr{addr})
	return absent[addr], err
}

// checkRestored refuses the updates that lead to next, if a restore of the source would explain any loss among them.
func (c *copier) checkRestored(
	ctx context.Context, view repo.View, next *synced, was, at cursor, updates []reflog.Update,
) (err error) {
	if !slices.ContainsFunc(updates, func(u reflog.Update) bool { return drops(u) || !u.Expect.Exists() }) {
		return nil
	}
	e := evidence{copier: c, view: view, next: next, was: was, at: at, updates: updates}
	if e.lineage, err = c.lineageOf(ctx, next, was, at); e.lineage == later || err != nil {
		return err
	}
	if e.past, err = readPast(view, c.database); err != nil {
		return err
	}
	if e.deletions, err = readDeletions(ctx, view, c.database); err != nil {
		return err
	}
	if e.lineage == broken {
		if e.cloned, err = clonedBranches(ctx, next.refs); err != nil {
			return err
		}
	}
	e.kept = e.past.latestKept(updates, next.withheld)
	var undone []reflog.Update
	for _, u := range updates {
		if undoes, err := e.undoes(ctx, u); err != nil {
			return err
		} else if undoes {
			undone = append(undone, u)
		}
	}
	if len(undone) == 0 {
		return nil
	}
	why := "nothing shows that it went on from what it last gave"
	if e.lineage == unwatched {
		why = "it has collected while the mirror was not connected to its present store, so " + why
	}
	return fmt.Errorf("%w: %s, and following it would %s", ErrRestored, why, listSome(describe(undone, e.past), ", "))
}

// evidence is what one state of the source is judged by.
type evidence struct {
	*copier
	view      repo.View
	next      *synced
	was, at   cursor
	updates   []reflog.Update
	lineage   lineage
	past      past
	deletions deletions
	// kept is past.latestKept.
	kept reflog.Position
	// cloned is clonedBranches if the lineage is broken. A source that has collected may have those refs from its own pushes.
	cloned map[string]bool
}

// clonedBranches gives the branches that a source has remote-tracking refs for, if it has only one of its own, as a clone does.
func clonedBranches(ctx context.Context, refs tree.Tree) (map[string]bool, error) {
	tracked, own := make(map[string]bool), 0
	for entry, err := range refs.All(ctx) {
		if err != nil {
			return nil, err
		}
		if ofRemote, tracks := strings.CutPrefix(string(entry.Key), trackingPrefix); tracks {
			_, name, _ := strings.Cut(ofRemote, "/")
			tracked[refname.Branch(name)] = true
		} else if strings.HasPrefix(string(entry.Key), refname.BranchPrefix) {
			own++
		}
		if own > 1 {
			return nil, nil
		}
	}
	return tracked, nil
}

// undoes reports whether an update is a loss that a restore would explain.
func (e evidence) undoes(ctx context.Context, u reflog.Update) (bool, error) {
	switch {
	case !drops(u) && !e.past.mayRevive(u):
		return false, nil
	// A source that has had a journal would show a collection, so this is another copy. It need not be an earlier one: a
	// clone has the latest commit, and only one branch.
	case e.lineage == broken && (e.was.Last.Time != 0 || e.at.wiped), u.Target.IsZero() && e.cloned[u.Name]:
		return true, nil
	// Its users may have made again what still stands. A name of which the log knows nothing is judged by its dates.
	case e.lineage == unwatched && (drops(u) || e.past.revives(u)):
		merged, err := e.deletesMerged(ctx, u)
		return !merged, err
	// A restore undoes the latest changes, and so none from before one that still stands.
	case e.past.changedAt(u.Name) < e.kept:
		return false, nil
	case e.lineage == broken:
		return true, nil
	case u.Target.IsZero():
		return false, nil // bots delete what they last wrote, and a delete brings nothing back
	case e.lineage == hasRoot:
		if precedes, err := e.mayPrecedeDelete(ctx, u); !precedes || err != nil {
			return false, err
		}
	}
	if back, err := e.goesBack(ctx, u); !back || err != nil {
		return false, err
	}
	// The cursor's time is that of the source's last change only while it has a place in the journal.
	written, err := e.branchWritten(ctx, u.Name)
	return !e.was.hasPlace() || !written.After(time.Unix(int64(e.was.Last.Time), 0)), err
}

// deletesMerged reports whether an update deletes a branch whose commit another reaches that moves forwards with it.
func (e evidence) deletesMerged(ctx context.Context, u reflog.Update) (bool, error) {
	if !u.Target.IsZero() || refname.IsTag(u.Name) {
		return false, nil
	}
	deleted, err := commit.Load(ctx, e.view, u.Expect.Target)
	if err != nil {
		return false, err
	}
	chunks := chunk.Either(e.view, oneByOne{e.store})
	for _, other := range e.updates {
		if !other.Expect.Exists() || drops(other) || !strings.HasPrefix(other.Name, refname.BranchPrefix) {
			continue
		}
		if earlier := e.past.refs[other.Name]; earlier != nil && earlier.targets[other.Target] {
			continue // a restore can undo a reset
		}
		head, err := commit.Load(ctx, chunks, other.Target)
		if err != nil {
			return false, err
		}
		if reaches, err := commit.IsAncestor(ctx, tree.Source{Chunks: chunks}, deleted, head); reaches || err != nil {
			return reaches, err
		}
	}
	return false, nil
}

// mayPrecedeDelete reports whether a source that has the cursor's root can still be a copy from before the delete of a
// ref that it brings back. The delete must have led back to the root from before that ref, and the source must lack
// whatever the ref had gained by then.
func (e evidence) mayPrecedeDelete(ctx context.Context, u reflog.Update) (bool, error) {
	var last chunk.Addr
	switch {
	case u.Expect.Exists():
		return false, nil
	case e.past.revives(u):
		deleted := e.past.refs[u.Name].last
		if deleted.Incarnation < e.kept {
			return false, nil
		}
		last = deleted.Old
	default:
		if last = e.deletions.Last[nameDigest(u.Name)]; last.IsZero() {
			return e.deletions.Unlisted, nil
		}
	}
	if last == u.Target {
		return true, nil
	}
	return e.lacks(ctx, last)
}

// goesBack reports whether an update's target may be one that its name has had before.
func (e evidence) goesBack(ctx context.Context, u reflog.Update) (bool, error) {
	ref := e.past.refs[u.Name]
	switch {
	case ref == nil:
		return e.mayPrecedeLog(ctx, u)
	case ref.targets[u.Target]:
		return true, nil
	case ref.exact || refname.IsTag(u.Name):
		return false, nil
	}
	return leadsTo(ctx, e.view, u.Target, cmp.Or(ref.last.New, ref.last.Old))
}

// mayPrecedeLog reports whether neither an update's target nor its branch is dated after the pruned part of the log.
func (e evidence) mayPrecedeLog(ctx context.Context, u reflog.Update) (bool, error) {
	written, err := e.branchWritten(ctx, u.Name)
	if err != nil {
		return false, err
	}
	var made time.Time
	if refname.IsTag(u.Name) {
		tag, err := commit.LoadTag(ctx, oneByOne{e.store}, u.Target)
		if err != nil {
			return false, err
		}
		made = tag.Written
	} else {
		head, err := commit.Load(ctx, oneByOne{e.store}, u.Target)
		if err != nil {
			return false, err
		}
		made = head.Committer.Time
	}
	pruned := e.view.PrunedUntil()
	return pruned.IsZero() || !made.After(pruned) && !written.After(pruned), nil
}

// branchWritten is when Dolt last wrote a branch's working set, in whole seconds, or zero if it has none. Dolt does
// that when a user creates or forces the branch, while a backup keeps the earlier time.
func (e evidence) branchWritten(ctx context.Context, ref string) (time.Time, error) {
	name, isBranch := strings.CutPrefix(ref, refname.BranchPrefix)
	if !isBranch {
		return time.Time{}, nil
	}
	addr, err := e.next.refs.Addr(ctx, workingSetPrefix+name)
	if addr.IsZero() || err != nil {
		return time.Time{}, err
	}
	data, err := oneByOne{e.store}.Get(ctx, addr)
	if err != nil {
		return time.Time{}, err
	}
	return serial.WorkingSetTime(data)
}

const workingSetPrefix = "workingSets/heads/"
