package primary

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// If the machines of all voters were rolled back whole, only a follower can show it. So a group that starts from cold
// offers its route, and answers nobody until every follower has reported or a running one would have.
//
// Such a rollback needs a reboot, or else a voter's memory shows it. So if most of the voters have no memory, the time
// does not suffice. The group then waits for most of its witnesses, or for an admin's word.
const (
	// hearingPatience is enough for a follower to dial again, and then for its next report.
	hearingPatience = 2 * protocol.ReportInterval
	hearingPoll     = 10 * time.Millisecond
	// startedName is a file among the Raft log's, so a promotion takes it away with those.
	startedName = "STARTED"
)

// Unvouched is the problem of a voter whose group is waiting for its witnesses.
const Unvouched status.ProblemKind = "unvouched"

// hearing is a voter's part in that.
type hearing struct {
	// hasRun says that the voter's disk had seen an election when it started.
	hasRun bool
	// remembers says that the voter would know if its disk had gone back, or that the hearing is over.
	remembers atomic.Bool
	// vouched is the admin's word.
	vouched atomic.Bool
	// doubt says for whom the group waits, if that may take longer than hearingPatience. It is nil otherwise.
	doubt atomic.Pointer[string]
}

func (g *Group) startedPath() string { return filepath.Join(raftDir(g.opts.Dir), startedName) }

// isFirstStart reports whether the voter cannot have a memory yet, since its group has just been founded or promoted, or
// has run only under a release that kept none.
func (g *Group) isFirstStart() bool {
	_, err := g.opts.FS.Stat(g.startedPath())
	return errors.Is(err, fs.ErrNotExist)
}

func (g *Group) noteStart() error {
	if !g.isFirstStart() {
		return nil
	}
	g.rememberProgress(g.standing().Checkpoint)
	file, err := g.opts.FS.Create(g.startedPath())
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// hearFollowers closes g.heard.
func (g *Group) hearFollowers(ctx context.Context) {
	for _, changed := g.Route(); !g.standing().current; _, changed = g.Route() {
		select {
		case <-changed:
		case <-time.After(checkInterval): // a voter whose link to the leader is cut offers no route
		case <-ctx.Done():
			return
		}
	}
	if err := g.noteStart(); err != nil {
		g.complain("cannot record that this voter has started", err)
	}
	for began := time.Now(); g.awaitsFollowers(time.Since(began) >= hearingPatience); {
		if !parallel.Sleep(ctx, hearingPoll) {
			return
		}
	}
	g.hearing.doubt.Store(nil)
	g.hearing.remembers.Store(true)
	g.rememberProgress(g.standing().Checkpoint)
	close(g.heard)
	g.sendBulletin()
}

// awaitsFollowers goes by the leader, which gets all reports. One that has been running for longer awaits nobody.
func (g *Group) awaitsFollowers(timeIsUp bool) bool {
	if !g.hearing.hasRun && len(g.roster().Members) == 0 && g.store.Head().Position == 0 { // the cluster's first start
		return false
	}
	var heardAll bool
	var missing []string
	leads := g.leading(func(t *term) {
		// A roster that is empty may be from before the first follower joined.
		heardAll = len(t.roster.Members) > 0 && t.tracker.HeardAll(t.roster)
		missing = t.tracker.MissingWitnesses(t.roster)
	}) == nil
	if !leads {
		news, _ := g.routing.news()
		heardAll, missing = !news.at.IsZero() && !news.Hearing, news.Missing
	}
	switch {
	case heardAll || g.hearing.vouched.Load():
		return false
	case timeIsUp && (leads && missing == nil || g.rooms.halfRemember(g.standing().Voters())):
		return false
	case timeIsUp || g.hearing.doubt.Load() != nil:
		g.hearing.doubt.Store(new(whyWaiting(missing)))
	}
	return true
}

// halfRemember reports whether every majority has a voter that remembers.
func (r *rooms) halfRemember(voters []string) bool {
	count := 0
	for _, name := range voters {
		if found, known := r.of(name); known && found.Remembers {
			count++
		}
	}
	return 2*count >= len(voters)
}

func whyWaiting(missing []string) string {
	const mostNamed = 10
	whom := "its followers"
	if len(missing) > 0 {
		whom = "reports from " + strings.Join(missing[:min(len(missing), mostNamed)], ", ")
	}
	return fmt.Sprintf("the primaries' machines have restarted, and may have been put back to old disks, so the group "+
		"waits for %s. If those cannot come and no disk was restored, run `relaychain voter vouch`", whom)
}

func (g *Group) hasHeard() bool { return parallel.IsClosed(g.heard) }

// Vouch ends the hearing, on an admin's word that the voters' disks have not gone back.
func (g *Group) Vouch(ctx context.Context) error {
	if _, err := vouchCall.ask(ctx, g, struct{}{}); err != nil {
		return err
	}
	g.hearing.vouched.Store(true)
	return g.barrier(ctx)
}

func (g *Group) takeVouch(ctx context.Context, _ struct{}) (struct{}, error) {
	if err := g.checkCurrent(ctx); err != nil {
		return struct{}{}, err
	}
	if !g.hasHeard() && !g.hearing.vouched.Swap(true) {
		g.opts.Logger.Warn("an admin has vouched for the primaries' disks")
	}
	return struct{}{}, nil
}
