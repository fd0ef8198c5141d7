package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
)

// TestTwoPromotionsLeaveConfirmedWritesBehind promotes, under the storm's load, a leader that was cut off while the
// others went on. Then it does the same with a relay. A replica that saw the first lost writes stays away until the log
// has been pruned past them. Clients keep their positions throughout, and are told of no epoch.
func TestTwoPromotionsLeaveConfirmedWritesBehind(t *testing.T) {
	r := stormRig(t, shape(config.Overrides{"discover": "true", "max_staleness": "10s", "hold": "2s"},
		voters(threeVoters...), relay("hub", threeVoters...),
		replica("loyal", "hub"), replica("ahead", threeVoters...)))
	hub, loyal, ahead := r.Node("hub"), r.Node("loyal"), r.Node("ahead")
	opts := stormWorkload(r)
	opts.Releases = nil
	r.churn(opts)
	first, others := r.roles()
	a := r.atlas(others[0])
	a.exec("CALL dolt_branch('doomed')")
	kept := r.leaveMarks(a, "kept")
	r.awaitSound(kept[len(kept)-1].position, r.Nodes()...)

	// The leader goes on taking writes for a moment, at the positions at which the others confirm theirs.
	r.cutOff([]*localcluster.Node{first, hub, loyal}, append(others, ahead))
	r.writesResume(others[0])
	lost := r.leaveMarks(a, "lost")
	r.reach(a.exec("CALL dolt_branch('-D', 'doomed')"), ahead)
	defer r.insist(ahead, "doomed", "lost-0")()
	r.abandon(others...)
	require.NoError(t, ahead.Stop())
	r.gone = append(r.gone, ahead.Name)
	r.crown(first, opts, hub)
	a = &atlas{r, r.sql(first, "atlas")}
	kept = append(kept, r.leaveMarks(a, "kept-again")...)
	r.checkMarks(kept, lost)

	r.awaitSound(kept[len(kept)-1].position, hub)
	r.cutOff([]*localcluster.Node{first}, []*localcluster.Node{hub, loyal})
	lost = append(lost, r.leaveMarks(a, "lost-again")...)
	r.abandon(first)
	if r.status(loyal).Position > r.status(hub).Position { // a second feed can take it past its relay
		require.NoError(t, loyal.Wipe())
		require.NoError(t, loyal.Start())
	}
	r.crown(hub, opts)
	r.checkMarks(kept, lost)

	r.awaitPruned(r.advance(1), hub)
	require.NoError(t, ahead.Follow(hub.Name))
	require.NoError(t, ahead.Start())
	s := r.awaitStatus(ahead, "has met the new epoch", func(s status.Node) bool {
		return s.State == status.Stopped || s.State == status.Ready
	})
	assert.Equal(t, status.Stopped, s.State, "a node that had more has dropped it")
	r.finish()
}

// mark is a confirmed write: a new branch of the atlas.
type mark struct {
	branch   string
	position checker.Position
}

func (r *rig) leaveMarks(a *atlas, prefix string) (marks []mark) {
	for i := range 3 {
		branch := fmt.Sprint(prefix, "-", i)
		marks = append(marks, mark{branch, a.exec("CALL dolt_branch(?)", branch)})
	}
	return marks
}

// cutOff parts the cluster for the rest of the record.
func (r *rig) cutOff(side, rest []*localcluster.Node) {
	var names []string
	for _, n := range rest {
		names = append(names, n.Name)
	}
	for _, n := range side {
		r.run.OutageOfKind(n.Name, checker.Outage{Cause: "partition", ForGood: true})()
		r.isolate(n.Name, names...)
	}
}

// abandon loses voters for good, judges the record up to then, and heals the links of the survivors.
func (r *rig) abandon(voters ...*localcluster.Node) {
	report, err := r.run.Abandon(func() {
		for _, voter := range voters {
			r.destroy(voter)
			r.spoil(voter.Name, nil, Harm{Cut: true}) // what is on its way is lost too
		}
	})
	require.NoError(r.t, err)
	r.t.Log(report)
	assert.Zero(r.t, report.Violations(), "violations")
}

// crown promotes a node, and starts a new record once its followers have found it.
func (r *rig) crown(heir *localcluster.Node, opts workload.Options, followers ...*localcluster.Node) {
	require.NoError(r.t, heir.Stop())
	output, err := r.relaychain("promote", "--config", heir.Config, "--dir", string(r.Dir()), "--yes", "--force")
	require.NoError(r.t, err, output)
	heir.Role = status.Primary
	for _, n := range r.survivors() {
		r.harm(LinkFault{Node: n.Name})
	}
	for _, n := range followers {
		require.NoError(r.t, n.Follow(heir.Name))
	}
	r.up(heir)
	r.awaitWritable(heir, "reign-of-"+heir.Name)
	r.awaitBranch("reign-of-"+heir.Name, r.survivors()...)
	r.churn(opts)
}

// checkMarks gives every node each position as a bare minimum, and as a place in the change feed. The record's set-up
// has by now made more entries than were lost.
func (r *rig) checkMarks(kept, lost []mark) {
	var checking sync.WaitGroup
	for _, n := range r.survivors() {
		for _, m := range slices.Concat(kept, lost) {
			db := r.sql(n, "")
			shows := func(ctx context.Context) error {
				if _, err := db.ExecContext(ctx, "SET @@relaychain_min_position = ?", m.position); err != nil {
					return err
				}
				found, err := has(ctx, db, m.branch)
				return errors.Join(err, unless(err != nil || found, "it answered without %s", m.branch))
			}
			checking.Go(func() {
				if slices.Contains(kept, m) {
					r.run.Note(n.Name, "a position that was kept", checker.MinPosition, r.eventually(shows))
					return
				}
				err := shows(r.ctx)
				r.run.Note(n.Name, "a position that was lost", checker.MinPosition,
					unless(err != nil && mentions(err.Error(), []string{"Error 1297"}), "at %d: %v", m.position, err))
				_, err = n.Client.Log(r.ctx, httpapi.LogQuery{After: reflog.Position(m.position), Limit: 1})
				refusal, ok := errors.AsType[*httpapi.Error](err)
				r.run.Note(n.Name, "the feed after a lost position", checker.ExactlyOnceFeed,
					unless(ok && refusal.Status == http.StatusConflict, "after %d: %v", m.position, err))
			})
		}
	}
	checking.Wait()
}
