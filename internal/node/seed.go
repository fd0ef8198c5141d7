package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/store"
)

func (i *instance) seed(
	ctx context.Context, request httpapi.SeedRequest, progress func(httpapi.Progress),
) (httpapi.Seeded, error) {
	if err := config.CheckLocalPath(request.Dir); err != nil {
		return httpapi.Seeded{}, err
	}
	dir := filepath.Clean(request.Dir)
	inside, _ := filepath.Rel(withoutLinks(i.Config().Data), withoutLinks(dir))
	if !filepath.IsAbs(dir) || filepath.IsLocal(inside) {
		return httpapi.Seeded{}, fmt.Errorf("%q must be an absolute path outside the node's own data directory",
			request.Dir)
	}
	if err := store.RequireEmpty(dir); err != nil {
		return httpapi.Seeded{}, err
	}
	return i.seedInto(ctx, dir, request.Moment, progress)
}

// exporter makes its seeds in the data directory, where they can be hard links. It removes any that a crash has left.
func (i *instance) exporter() httpapi.Exporter {
	dir := filepath.Join(i.Config().Data, "exports")
	if err := os.RemoveAll(dir); err != nil {
		i.logger.Warn("cannot remove the seeds of earlier exports", "error", err)
	}
	newDir := func() (string, error) {
		if i.store.CheckFiles() != nil { // the directory may be gone, or another's
			return os.MkdirTemp("", "relaychain-export")
		}
		_ = os.Mkdir(dir, 0o750) // if it is still absent, the next step says so
		return os.MkdirTemp(dir, "")
	}
	return httpapi.Exporter{Cluster: i.ClusterID(), NewDir: newDir, Seed: i.seedInto}
}

// seedInto gives the copy the check that verify and restore give it. One that fails it is kept, since it may be the best
// that there is.
func (i *instance) seedInto(
	ctx context.Context, dir string, at httpapi.Moment, progress func(httpapi.Progress),
) (httpapi.Seeded, error) {
	provenAt := i.provenAt(ctx)
	seeded, err := i.copyInto(ctx, dir, at)
	if err != nil {
		return seeded, err
	}
	seed, err := i.store.OpenSeed(dir)
	if err != nil {
		return seeded, fmt.Errorf("the copy is damaged, so verify its node: %w", err)
	}
	verified, err := seed.VerifyBackup(ctx, httpapi.Counting(progress))
	if err == nil {
		err = promotion.NoteOldDecisions(ctx, seed, i.store, i.group == nil && !isUpgraded(i.store), mirror.PauseInherited)
	}
	if err == nil {
		err = seed.NoteComplete(ctx, i.lastShown(seeded.Position, at, provenAt))
	}
	if err != nil {
		return seeded, errors.Join(err, seed.Discard())
	}
	seeded.Judge(verified)
	return seeded, seed.Close()
}

// provenAt is the latest time at which the node is known to have been current, or zero. Its own clock may be fast, so
// the primaries must agree.
func (i *instance) provenAt(ctx context.Context) time.Time {
	const patience = 2 * time.Second
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if i.Status().State != status.Ready {
		return time.Time{}
	}
	asked := time.Now()
	landing, err := i.replicator.AwaitLanding(brief)
	if err != nil {
		return time.Time{}
	}
	latest, err := i.Read(brief, repo.Need{Latest: true})
	if err != nil {
		return time.Time{}
	}
	latest.Release()
	return time.UnixMicro(min(asked.UnixMicro(), landing.UnixMicro))
}

// lastShown is the latest time by which no read is known to have shown more than the position of a seed.
func (i *instance) lastShown(position reflog.Position, at httpapi.Moment, provenAt time.Time) time.Time {
	if at.Position == 0 && !at.Time.IsZero() {
		return at.Time
	}
	view := i.store.View()
	defer view.Release()
	for next, err := range view.Events(position) {
		if err != nil || next.Resync {
			return time.Time{}
		}
		return next.Time.Add(-next.Margin.Earlier - time.Microsecond)
	}
	return provenAt
}

func (i *instance) copyInto(ctx context.Context, dir string, at httpapi.Moment) (httpapi.Seeded, error) {
	if at != (httpapi.Moment{}) {
		head, err := i.seedAt(ctx, dir, at)
		return httpapi.Seeded{Dir: dir, Mark: head.Mark}, err
	}
	seed, outdated := i.store.Seed, ""
	switch self := i.Status(); {
	case self.State == status.Stopped: // it will get no more, and may have the only copy of the rest
		seed, outdated = i.store.SeedAsItIs, self.Name+" has stopped, and gets no more of the log"
	case self.State == status.Copying || self.Whole == 0 && self.State != status.Ready:
		// A copy of unfinished data would open without error, and could be mistaken for a backup.
		return httpapi.Seeded{}, fmt.Errorf("%w: %s is still copying", store.ErrNotWhole, self.Name)
	case i.group != nil:
		if _, err := i.group.Prove(ctx); err != nil {
			outdated = err.Error()
		}
	case self.State != status.Ready:
		outdated = self.Name + " has no recent proof that it is current"
	}
	head, err := seed(ctx, dir)
	return httpapi.Seeded{Dir: dir, Mark: head.Mark, Outdated: outdated}, err
}

// seedAt makes a backup of an earlier moment.
func (i *instance) seedAt(ctx context.Context, dir string, at httpapi.Moment) (_ reflog.Head, err error) {
	if at.Position == 0 {
		if err := i.awaitEntriesUpTo(ctx, at.Time); err != nil {
			return reflog.Head{}, fmt.Errorf("this node may lack changes up to that time; its log ends at position "+
				"%d, which you can name instead: %w", i.store.Head().Position, err)
		}
	}
	view := i.store.View()
	defer view.Release()
	if at.Position == 0 {
		if at.Position, err = repo.PositionAt(ctx, view, at.Time); err != nil {
			return reflog.Head{}, err
		}
	}
	return view.SeedAt(ctx, dir, at.Position)
}

// awaitEntriesUpTo returns once the node has every entry that is dated up to a time. It needs the primaries only if its
// log has no later one.
func (i *instance) awaitEntriesUpTo(ctx context.Context, when time.Time) error {
	view, landed := i.store.View(), when.Add(repo.LandingTime)
	passed := view.TimeAt(view.Head().Position).After(landed) && i.store.Oldest() < view.Head().Position
	view.Release()
	switch {
	case passed:
		return nil
	case when.After(time.Now()):
		return errors.New("the time is in the future, by this node's clock")
	case !parallel.Sleep(ctx, time.Until(landed)):
		return ctx.Err()
	}
	latest, err := i.Read(ctx, repo.Need{Latest: true, TakenBy: landed})
	if err == nil {
		latest.Release()
	}
	return err
}

// withoutLinks resolves the part of a path that exists.
func withoutLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(withoutLinks(parent), filepath.Base(path))
	}
	return path
}
