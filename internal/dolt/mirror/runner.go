// Package mirror keeps databases equal to Dolt remotes. It runs in the primary group, which records the source that
// owns each database, so whichever voter leads carries on.
package mirror

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// superviseInterval is how soon a new leader starts copying.
	superviseInterval = 100 * time.Millisecond
	maxRetryDelay     = time.Second
	// downloadLifetime is how long the download of an interrupted copy is kept.
	downloadLifetime = 7 * 24 * time.Hour
)

// Options configure NewRunner.
type Options struct {
	Node      repo.Node
	Mirrors   repo.Mirrors
	Decisions Decisions
	// Voter is this node's name.
	Voter string
	// Cluster is the ID of this cluster.
	Cluster string
	// Nodes returns the leader's picture of the cluster.
	Nodes func(context.Context) (status.Cluster, error)
	// Secret encrypts the sources' passwords. It is the same on every voter.
	Secret []byte
	// Dir holds the downloads of interrupted copies.
	Dir string
	// Configured returns the sources, by database, that the node's settings say to follow. It may be nil.
	Configured func() map[string]string
	// MaxStaleness returns for how long a mirror may be without its source, unless it has a bound of its own.
	MaxStaleness func() time.Duration
	Logger       *slog.Logger
}

// Runner is one voter's part in mirroring.
type Runner struct {
	opts Options

	mu sync.Mutex
	// jobs has the copying that this node does now, at most one for a database.
	jobs map[string]*job
	// spells has, by database, what the last job leaves to the next, for as long as this node leads.
	spells map[string]spell
	// watched is the outcome of the last round of watchSources, by database.
	watched map[string]watched
}

// spell is how a source has served under one record. It outlasts a job, since a command that fails ends one too.
type spell struct {
	record        string
	contact       *contact
	began, synced time.Time
}

// job is a copier at work, with what others need to watch it and to stop it.
type job struct {
	copier
	// byLeader is false for the job of a command.
	byLeader bool
	cancel   context.CancelFunc
	began    time.Time
	ended    chan struct{}

	mu     sync.Mutex
	status Status
}

// NewRunner returns a runner that copies on request, and follows sources while Run runs.
func NewRunner(opts Options) *Runner {
	if opts.Configured == nil {
		opts.Configured = func() map[string]string { return nil }
	}
	return &Runner{opts: opts, jobs: make(map[string]*job), spells: make(map[string]spell)}
}

// Run follows the recorded sources whenever this node leads, until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { r.watchSources(ctx) })
	jobs.Go(func() {
		for ; ctx.Err() == nil; parallel.Sleep(ctx, time.Hour) {
			r.RemoveAbandonedDownloads(downloadLifetime)
		}
	})
	for ; ctx.Err() == nil; parallel.Sleep(ctx, superviseInterval) {
		leading := r.opts.Mirrors.Leading()
		if leading {
			r.recordConfigured(ctx)
		}
		records := r.opts.Mirrors.Mirrors()
		r.mu.Lock()
		for database, j := range r.jobs {
			if j.byLeader && (!leading || records[database] != j.record) {
				j.cancel()
			}
		}
		maps.DeleteFunc(r.spells, func(database string, s spell) bool { return !leading || records[database] != s.record })
		r.mu.Unlock()
		for database, record := range records {
			if c, err := parseOwnership(record); leading && err == nil && c.leaderCopies() {
				if running, j := r.begin(ctx, database, c.source, record, true); j != nil {
					if c.phase == adopting {
						j.caution, j.moved = refuseLosses, c.note == movedNote
					}
					jobs.Go(func() { r.follow(running, j) })
				}
			}
		}
	}
}

func (r *Runner) recordConfigured(ctx context.Context) {
	for database, text := range r.opts.Configured() {
		source, err := parseEncrypted(text, r.opts.Secret) // Statuses reports an error
		if err != nil {
			continue
		}
		record := r.opts.Mirrors.Mirrors()[database]
		owner, _ := parseOwnership(record)
		if owner.source.url.String() == source.url.String() && (owner.lasts() || r.job(database) != nil) {
			continue
		}
		// The setting is nobody's consent to a loss. So it ends no pause, and the first copy from a source must only move
		// forwards.
		if !owner.lasts() {
			owner.phase = adopting
		} else if owner.phase == following && owner.source.String() != source.String() {
			owner.phase, owner.note = adopting, movedNote
		}
		owner.source = source
		if err := r.opts.Mirrors.ReplaceMirror(ctx, database, record, owner.record()); err != nil {
			r.opts.Logger.Debug("cannot record a mirror yet", "database", database, "error", err)
		}
	}
}

// begin registers a job, and returns it with its context. The job is nil if the database has one already.
func (r *Runner) begin(
	ctx context.Context, database string, source Source, record string, byLeader bool,
) (context.Context, *job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.jobs[database] != nil {
		return ctx, nil
	}
	last := r.spells[database]
	if last.contact == nil || last.record != record {
		last = spell{contact: new(contact), began: time.Now()}
	}
	j := &job{byLeader: byLeader, began: last.began, ended: make(chan struct{})}
	j.status = Status{Database: database, Source: source.String(), State: Copying, Synced: last.synced}
	j.copier = copier{
		node: r.opts.Node, cluster: r.opts.Cluster, database: database, source: source, record: record, lasting: byLeader,
		secret: r.opts.Secret, downloadDir: r.downloadDir(database), refMaps: make(refMaps), contact: last.contact,
		fetches:  fetches{cluster: r.opts.Nodes, synced: last.synced},
		progress: func(done, known uint64) { j.update(func(s *Status) { s.ChunksDone, s.ChunksKnown = done, known }) },
	}
	ctx, j.cancel = context.WithCancel(ctx)
	r.jobs[database] = j
	return ctx, j
}

func (r *Runner) end(j *job) {
	j.cancel()
	j.close()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.jobs, j.database)
	r.spells[j.database] = spell{j.record, j.contact, j.began, j.update(func(*Status) {}).Synced}
	close(j.ended)
}

func (r *Runner) downloadDir(database string) string {
	sum := sha256.Sum256([]byte(database))
	return filepath.Join(r.opts.Dir, hex.EncodeToString(sum[:8]))
}

// RemoveAbandonedDownloads frees the downloads of copies that were given up, or that another voter finished, if they
// are over an age.
func (r *Runner) RemoveAbandonedDownloads(age time.Duration) {
	inUse := make(map[string]bool)
	r.mu.Lock()
	for _, j := range r.jobs {
		inUse[j.downloadDir] = true
	}
	r.mu.Unlock()
	entries, _ := os.ReadDir(r.opts.Dir) // usually there is none
	for _, entry := range entries {
		dir := filepath.Join(r.opts.Dir, entry.Name())
		if info, err := entry.Info(); err == nil && !inUse[dir] && time.Since(info.ModTime()) > age {
			if err := os.RemoveAll(dir); err != nil {
				r.opts.Logger.Warn("cannot remove the download of an interrupted copy", "error", err)
			}
		}
	}
}

func (j *job) update(change func(*Status)) Status {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.status)
	return j.status
}

// pause records why a mirror must not go on, so that it stays paused through restarts and changes of leader.
func (r *Runner) pause(ctx context.Context, j *job, reason error) error {
	waiting := ownership{source: j.source, phase: paused, note: fmt.Sprintf("%.2000s", reason)}
	return r.release(ctx, j, waiting.record())
}

// follow runs round after round, until ctx ends or the mirror has to pause.
func (r *Runner) follow(ctx context.Context, j *job) {
	defer r.end(j)
	logger := r.opts.Logger.With("database", j.database)
	var retryDelay time.Duration
	var lastRoot chunk.Addr
	lastChange := time.Now()
	for {
		began, read := time.Now(), j.bookmark.place.Offset
		round, err := j.round(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			j.contact.ended(err)
		}
		if err == nil && j.caution == refuseLosses {
			if err = r.release(ctx, j, ownership{source: j.source, phase: following}.record()); err == nil {
				return // the new record has a job of its own
			}
		}
		pauses := errors.Is(err, ErrRestored) || errors.Is(err, ErrWouldLose) || errors.Is(err, ErrEcho)
		if pauses && r.pause(ctx, j, err) == nil {
			logger.Warn("a mirror has paused, and waits for an operator", "reason", err)
			return
		}
		if err != nil {
			if retryDelay == 0 {
				logger.Warn("a mirror is failing, and will keep trying", "error", err)
			}
			j.update(func(s *Status) { s.State, s.Error = Failing, err.Error() })
			retryDelay = backoff.Range{Shortest: statePolls.quickest, Longest: maxRetryDelay}.After(retryDelay)
			parallel.Sleep(ctx, retryDelay)
			continue
		}
		before := j.update(func(*Status) {}).Synced
		synced := j.syncedAt(began, before)
		if j.contact.isFailing() && round.Changes == 0 && synced.Equal(before) && j.bookmark.place.Offset <= read {
			continue // it has got no further than before the failure
		}
		if retryDelay > 0 {
			logger.Info("a mirror has caught up again", "position", round.Position)
		}
		j.contact.ended(nil)
		j.fetches.noteRound(ctx, synced, round.Position)
		retryDelay = 0
		j.update(func(s *Status) {
			*s = Status{Database: s.Database, Source: s.Source, State: Following, Position: round.Position}
			s.Synced, s.Exact, s.Gap = synced, round.Exact, j.gap
			if round.Withheld != "" {
				s.State, s.Error = Failing, round.Withheld
			}
		})
		if round.Changes > 0 || j.synced.root != lastRoot || j.behind() {
			lastRoot, lastChange = j.synced.root, time.Now()
		}
		j.awaitPoll(ctx, round, began, time.Since(lastChange))
	}
}
