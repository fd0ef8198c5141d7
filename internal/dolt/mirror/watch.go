package mirror

import (
	"context"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// watched is what a leader remembers of a mirror beyond one job.
type watched struct {
	synced    time.Time
	pausedFor time.Duration
	// lost is for how long the source has been of no use.
	lost time.Duration
	// unattendedFor is the time for which the voter of a single copy has been out of touch.
	unattendedFor time.Duration
}

// watchSources keeps the marks true while this node leads, and ends abandoned copies, until ctx ends.
func (r *Runner) watchSources(ctx context.Context) {
	for parallel.Sleep(ctx, superviseInterval) {
		now := make(map[string]watched)
		for database, record := range r.opts.Mirrors.Mirrors() {
			if owner, _ := parseOwnership(record); owner.phase != once && !r.opts.Mirrors.Leading() {
				continue
			}
			w, err := r.watch(ctx, database, record, r.watched[database])
			if err != nil {
				r.opts.Logger.Debug("cannot record the state of a mirror yet", "database", database, "error", err)
			}
			now[database] = w
		}
		r.mu.Lock()
		r.watched = now
		r.mu.Unlock()
	}
}

// watch leaves a mark as it is until this leader has evidence of its own.
func (r *Runner) watch(ctx context.Context, database, record string, w watched) (watched, error) {
	var lost time.Duration
	var current bool
	bound := r.boundOf(database)
	if owner, _ := parseOwnership(record); owner.phase == once {
		return r.watchCopy(ctx, database, record, owner, w)
	} else if owner.phase == paused {
		w.pausedFor += superviseInterval
		lost = w.pausedFor
	} else if j := r.job(database); j != nil && j.record == record {
		w.pausedFor, lost = 0, j.contact.tick(superviseInterval)
		if synced := j.update(func(*Status) {}).Synced; !synced.IsZero() {
			w.synced, current = synced, time.Since(synced) <= bound
		}
	}
	lost, err := r.trackOutage(ctx, database, lost, w.synced)
	if w.lost = lost; lost <= bound && !current {
		return w, err
	}
	return w, r.opts.Mirrors.MarkMirror(ctx, database, record, lost > bound, w.synced)
}

// copyPatience is for how long a single copy keeps its database while its voter is out of touch.
const copyPatience = 5 * time.Second

// watchCopy gives a database back to its writers once the command that was copying it has died with its voter. If it
// has not died after all, it fails, since it needs the record for its entry.
func (r *Runner) watchCopy(ctx context.Context, database, record string, owner ownership, w watched) (watched, error) {
	voter, _, named := strings.Cut(owner.note, " ")
	var abandoned bool
	switch {
	case named && voter == r.opts.Voter:
		abandoned = r.job(database) == nil
	case named && r.opts.Mirrors.Leading() && !r.opts.Mirrors.InTouch(voter):
		w.unattendedFor += superviseInterval
		abandoned = w.unattendedFor > copyPatience
	default:
		w.unattendedFor = 0
	}
	if !abandoned {
		return w, nil
	}
	return w, r.opts.Mirrors.ReplaceMirror(ctx, database, record, "")
}
