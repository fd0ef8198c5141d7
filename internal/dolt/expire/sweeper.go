// Package expire deletes the branches that have been idle for as long as a rule of the cluster says.
//
// A ref has no time, and the log may be pruned sooner than a branch expires. So each voter follows the log beside the
// writers, and keeps for itself when each selected branch last moved. Whatever it loses of that makes a deletion later.
package expire

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// maxBatch bounds the deletes of one entry, which a commit may have to wait for.
	maxBatch = 256
	// With nothing to delete, the sweeper rests restRatio times as long as it has worked, within these bounds.
	restRatio    = 100
	shortestRest = 2 * time.Second
	longestRest  = 15 * time.Second
	// batchRest is the least pause between two entries.
	batchRest = 10 * time.Millisecond
	// The book is saved this often, unless that would take more than one part in saveRatio of a core.
	saveInterval = time.Minute
	saveRatio    = 500
)

// Options are those of a voter.
type Options struct {
	Node repo.Node
	Ages func() repo.Ages
	// Mirrors gives the databases whose branches belong to a source.
	Mirrors func() map[string]string
	// File keeps the times across a restart.
	File   string
	Logger *slog.Logger
}

// Sweeper keeps the times on every voter, and deletes on the one that leads.
type Sweeper struct {
	opts     Options
	policies access.Policies
	book     book
	// nextSave is zero until the book has been saved.
	nextSave time.Time
}

// NewSweeper returns one that does nothing until it is run.
func NewSweeper(opts Options) *Sweeper { return &Sweeper{opts: opts} }

// Run returns when ctx has ended. It polls, since a wait for a position would be woken by every commit.
func (s *Sweeper) Run(ctx context.Context) {
	var err error
	if s.book, err = loadBook(s.opts.File); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.opts.Logger.Warn("cannot read since when branches are idle, so they may expire later", "error", err)
	}
	defer s.save()
	for rest := shortestRest; parallel.Sleep(ctx, rest); {
		began := time.Now()
		more, err := s.sweep(ctx)
		if rest = min(max(restRatio*time.Since(began), shortestRest), longestRest); more {
			rest = min(max(time.Since(began), batchRest), longestRest)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, repo.ErrStale) { // the status has that cause
			s.opts.Logger.Warn("cannot expire idle branches yet", "error", err)
			rest = longestRest
		}
		if time.Now().After(s.nextSave) {
			s.save()
		}
	}
}

func (s *Sweeper) save() {
	if s.book.readAt.IsZero() {
		return
	}
	began := time.Now()
	if err := s.book.save(s.opts.File); err != nil {
		s.opts.Logger.Warn("cannot save since when branches are idle", "error", err)
	}
	s.nextSave = time.Now().Add(max(saveInterval, saveRatio*time.Since(began)))
}

// sweep makes at most one entry, so that each rests on the latest rules and moves.
func (s *Sweeper) sweep(ctx context.Context) (more bool, _ error) {
	if idle, err := s.hasNoWork(ctx); idle || err != nil {
		return false, err
	}
	view, err := s.opts.Node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return false, err
	}
	defer view.Release()
	policy, err := s.policies.At(view)
	if err != nil {
		return false, err
	}
	if len(policy.Expiries) == 0 {
		s.book, s.nextSave = book{}, time.Time{}
		if err := os.Remove(s.opts.File); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		return false, nil
	}
	if err := s.book.advance(ctx, view, s.opts.Ages(), policy); err != nil || !s.opts.Node.Sequencer().Leading() {
		return false, err
	}
	mirrors := s.opts.Mirrors()
	for pattern, l := range s.book.Ledgers {
		rule, _ := policy.Expiry(pattern)
		for database, branches := range l.Idle {
			if _, isMirror := mirrors[database]; isMirror {
				continue
			}
			deletes, err := due(ctx, view, policy, database, branches, s.book.Now-rule.Idle)
			if err != nil {
				return false, err
			} else if len(deletes) > 0 {
				return s.submit(ctx, view, rule, &reflog.Proposal{Database: database, Updates: deletes})
			}
		}
	}
	return false, nil
}

// hasNoWork asks no other voter, so a cluster without rules pays the look-up of one ref.
func (s *Sweeper) hasNoWork(ctx context.Context) (bool, error) {
	view, err := s.opts.Node.Sequencer().Applied(ctx, 0)
	if err != nil {
		return false, err
	}
	defer view.Release()
	policy, err := s.policies.At(view)
	return err == nil && len(policy.Expiries) == 0 && s.book.Ledgers == nil, err
}

// due returns deletes of branches that have been idle since a time. Each fails if its branch has changed since the view.
func due(
	ctx context.Context, view repo.View, policy *access.Policy, database string, branches map[string]time.Duration,
	cutoff time.Duration,
) (deletes []reflog.Update, _ error) {
	spared, err := defaultbranch.Find(ctx, view, database)
	if err != nil {
		return nil, err
	}
	for name, since := range branches {
		ref := reflog.Ref{Database: database, Name: name}
		if since > cutoff || name == spared.Name || policy.RequireUnprotected(ref, "") != nil {
			continue
		}
		state, err := view.Ref(ref)
		if err != nil {
			return nil, err
		}
		if deletes = append(deletes, reflog.Update{Name: name, Expect: state}); len(deletes) == maxBatch {
			break
		}
	}
	return deletes, nil
}

// submit does not count it as a failure that a branch was written, protected or made the default meanwhile.
func (s *Sweeper) submit(
	ctx context.Context, view repo.View, rule access.Expiry, p *reflog.Proposal,
) (landed bool, _ error) {
	count := len(p.Updates)
	if err := defaultbranch.Keep(ctx, view, nil, p); err != nil { // it stages nothing for deletes
		return false, err
	}
	_, _ = rand.Read(p.Request[:])
	position, err := s.opts.Node.Submit(ctx, p, nil)
	if _, overtaken := errors.AsType[*reflog.ConflictError](err); overtaken || errors.Is(err, access.ErrDenied) {
		return false, nil
	} else if err == nil {
		s.opts.Logger.Info("deleted idle branches",
			"database", p.Database, "branches", count, "pattern", rule.Pattern, "position", position)
	}
	return err == nil, err
}
