package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// releaseTimeout bounds the giving back of a database after its copy was interrupted.
const releaseTimeout = 10 * time.Second

// maxCopyTries bounds how often a command begins again because the leader has changed the mirror's record.
const maxCopyTries = 3

// maxCollections bounds how often a command goes on after what may have been a collection, and may as well be damage.
const maxCollections = 5

// errUnclaimed ends a try that has done nothing yet.
var errUnclaimed = fmt.Errorf("cannot claim the database: %w", decision.ErrMirrorChanged)

// Request asks for a copy.
type Request struct {
	Database string `json:"database"`
	Source   string `json:"source,omitempty"`
	// Follow keeps the database equal to the source after the first copy, until Stop.
	Follow bool `json:"follow,omitempty"`
	// Yes lets the copy delete, force and bring back refs of a database that it does not follow yet, or has paused.
	Yes bool `json:"yes,omitempty"`
}

// Result is the outcome of a Request.
type Result struct {
	Database  string `json:"database"`
	Source    string `json:"source"`
	Following bool   `json:"following"`
	Round
	Duration time.Duration `json:"duration_ns"`
}

// Copy makes a database equal to a source, which owns it meanwhile. It runs on this voter, whether or not that leads.
// If it fails, the database is as it was, and the same request takes up the download where it stopped.
func (r *Runner) Copy(ctx context.Context, request Request, progress func(done, known uint64)) (Result, error) {
	for try := 1; ; try++ {
		result, err := r.copy(ctx, request, progress)
		if !errors.Is(err, decision.ErrMirrorChanged) && !errors.Is(err, repo.ErrMirrored) || try == maxCopyTries {
			return result, err
		}
		owner, _ := parseOwnership(r.opts.Mirrors.Mirrors()[request.Database])
		if !owner.lasts() && !errors.Is(err, errUnclaimed) {
			return Result{}, fmt.Errorf("the copy of %s was stopped or taken over while it ran", request.Database)
		}
	}
}

func (r *Runner) copy(ctx context.Context, request Request, progress func(done, known uint64)) (Result, error) {
	source, err := parseEncrypted(request.Source, r.opts.Secret)
	if err = errors.Join(err, refname.CheckDatabase(request.Database)); err != nil {
		return Result{}, err
	}
	database, started := request.Database, time.Now()
	before := r.opts.Mirrors.Mirrors()[database]
	owner, _ := parseOwnership(before)
	if before != "" && (owner.source.String() != source.String() || owner.lasts() && !request.Follow) {
		return Result{}, fmt.Errorf("%s is a mirror of %s already: stop that first, "+
			"with `relaychain mirror --stop %[1]s`", database, owner.source)
	}
	if err := r.refuseConfigured(database); err != nil && owner.phase != paused {
		return Result{}, err
	}
	// A mirror that lasts keeps its record until the command has succeeded, so that it outlives this node. The leader
	// may go on copying meanwhile: the cursor lets only one of the two make each entry.
	found, held := before, before
	if !owner.lasts() {
		before, held = "", ownership{source: source, phase: once, note: r.opts.Voter + " " + rand.Text()}.record()
	}
	running, j, err := r.takeOver(ctx, database, source, held)
	if err != nil {
		return Result{}, err
	}
	defer r.end(j)
	j.lasting = request.Follow
	if request.Yes {
		j.caution = refuseNothing
	} else if owner.phase != following {
		j.caution = refuseLosses
	}
	j.repeats = owner.phase == following
	report := j.progress
	j.progress = func(done, known uint64) { report(done, known); progress(done, known) }

	var round Round
	if held != before {
		if err = r.opts.Mirrors.ReplaceMirror(running, database, found, held); errors.Is(err, decision.ErrMirrorChanged) {
			return Result{}, errUnclaimed
		}
	}
	if err == nil {
		round, err = j.catchUp(running)
	}
	after := before
	if err == nil && request.Follow {
		j.contact.ended(nil)
		next := ownership{source: source, phase: following}
		if request.Yes && owner.leaderCopies() {
			next.note = fmt.Sprint("agreed at position ", round.Position)
		}
		after = next.record()
	} else if errors.Is(err, ErrWouldLose) {
		err = fmt.Errorf("%w\nTo go ahead, run the command again with --yes", err)
	}
	// A record that another has replaced needs no giving back.
	if unreleased := r.release(ctx, j, after); !errors.Is(unreleased, decision.ErrMirrorChanged) ||
		err == nil && request.Follow {
		err = errors.Join(err, unreleased)
	}
	if err == nil && request.Follow {
		err = r.opts.Mirrors.MarkMirror(ctx, database, after, false, time.Time{})
	}
	if err != nil {
		return Result{}, err
	}
	return Result{
		Database: database, Source: source.String(), Following: request.Follow, Round: round,
		Duration: time.Since(started),
	}, nil
}

// catchUp ends once the database has all that the source had before, since a busy source always has more.
func (c *copier) catchUp(ctx context.Context) (total Round, _ error) {
	for collections := 0; ; {
		began := time.Now()
		round, err := c.round(ctx)
		if mayBeCollection(err) && collections < maxCollections {
			collections++
			continue
		} else if err != nil {
			return total, err
		}
		round.Changes, round.Chunks = round.Changes+total.Changes, round.Chunks+total.Chunks
		if total = round; !c.syncedAt(began, time.Time{}).IsZero() {
			return total, nil
		}
	}
}

// mayBeCollection reports whether a round failed as one does when the source replaces its files: they are gone, other
// bytes lie in a chunk's place, or the root that was being copied is no longer kept. The next round looks afresh.
func mayBeCollection(err error) bool {
	return isRefusal(err) || chunk.IsMissing(err) || errors.Is(err, journal.ErrReplaced) ||
		errors.Is(err, errFileChanged) || errors.Is(err, serial.ErrMalformed)
}

// takeOver begins a command's job. It first stops any job that is following the database's source.
func (r *Runner) takeOver(
	ctx context.Context, database string, source Source, record string,
) (context.Context, *job, error) {
	for {
		if running, j := r.begin(ctx, database, source, record, false); j != nil {
			return running, j, nil
		}
		if other := r.job(database); other != nil && !other.byLeader {
			return nil, nil, fmt.Errorf("%s is being copied already", database)
		} else if err := other.stop(ctx); err != nil {
			return nil, nil, err
		}
	}
}

// release replaces a job's record with another, or fails with decision.ErrMirrorChanged.
func (r *Runner) release(ctx context.Context, j *job, record string) error {
	database := j.database
	if record == j.record {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	err := r.opts.Mirrors.ReplaceMirror(ctx, database, j.record, record)
	if err != nil && !errors.Is(err, decision.ErrMirrorChanged) {
		return fmt.Errorf("%s still belongs to the copy, so run the command again, or with --stop: %w", database, err)
	}
	return err
}

// Stop gives a database back to the cluster's own writers, as it is.
func (r *Runner) Stop(ctx context.Context, database string) error {
	if err := r.refuseConfigured(database); err != nil {
		return err
	}
	_, statErr := os.Stat(r.downloadDir(database))
	if r.opts.Mirrors.Mirrors()[database] == "" && statErr != nil {
		// Origins outlast their mirror if an earlier Stop was cut short, or if a promotion ended it.
		if had, err := forgetOrigins(ctx, r.opts.Node, database); had || err != nil {
			return err
		}
		return fmt.Errorf("%.80q is not a mirror", database)
	}
	if err := r.opts.Mirrors.SetMirror(ctx, database, ""); err != nil {
		return err
	}
	if err := r.job(database).stop(ctx); err != nil {
		return err
	}
	_, err := forgetOrigins(ctx, r.opts.Node, database)
	return errors.Join(err, os.RemoveAll(r.downloadDir(database)))
}

func (r *Runner) refuseConfigured(database string) error {
	if _, configured := r.opts.Configured()[database]; configured {
		return fmt.Errorf("%s is in this node's mirrors setting: remove it there first, on every primary", database)
	}
	return nil
}

func (r *Runner) job(database string) *job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.jobs[database]
}

// stop cancels a job, which may be nil, and waits for it to end.
func (j *job) stop(ctx context.Context) error {
	if j == nil {
		return nil
	}
	j.cancel()
	return parallel.Await(ctx, j.ended)
}
