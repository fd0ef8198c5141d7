package faults

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var losses = flag.Int("losses", 2, "how often the primaries are lost for good; each loss uses up a follower")

// TestThePrimariesAreLostInAStorm loses all voters while big commits are on their way over slow links, and follows the
// runbook with a random node that keeps everything. Then it does the same to that node.
func TestThePrimariesAreLostInAStorm(t *testing.T) {
	topology := stormTopology(cmp.Or(*relays, 2), cmp.Or(*replicas, 8))
	topology.Settings["min_history"] = "1h" // so that no entry is pruned before the test has read it
	r, random := stormRig(t, topology), rand.New(rand.NewPCG(*seed, 0))
	opts := stormWorkload(r)
	opts.Releases = nil
	log, primary := story{}, r.Nodes()[0]
	for range *losses {
		r.churn(opts)
		log = log.goesOnAt(r, primary)
		r.loseVoters(random)
		keepers := slices.DeleteFunc(r.survivors(), func(n *localcluster.Node) bool {
			member := topology.Nodes[slices.Index(r.Nodes(), n)]
			return cmp.Or(member.Settings["keep"], keepAll) != keepAll
		})
		primary = keepers[random.IntN(len(keepers))]
		log = r.promoteInStorm(primary, log)
	}
	r.churn(opts)
	r.advance(100)
	r.finish()
}

// loseVoters leaves the followers at different positions, most of them showing commits that they do not have.
func (r *rig) loseVoters(random *rand.Rand) {
	for _, n := range r.survivors() {
		if n.Role != status.Primary {
			delay := time.Duration(random.IntN(2)*random.IntN(200)) * time.Millisecond
			slow := faultnet.Conditions{
				Delay: delay, BytesPerSecond: 128 << 10 << random.IntN(4), Queue: 50 * time.Millisecond,
			}
			defer r.spoil(n.Name, nil, Harm{In: slow})()
		}
	}
	time.Sleep(2*time.Second + time.Duration(random.IntN(3000))*time.Millisecond)
	report, err := r.run.Abandon(func() {
		for _, voter := range r.survivors() {
			if voter.Role == status.Primary {
				r.spoil(voter.Name, nil, Harm{Cut: true}) // what is on its way is lost too
				r.destroy(voter)
			}
		}
	})
	require.NoError(r.t, err)
	r.t.Log(report)
	require.Zero(r.t, report.Violations(), "violations")
}

// promoteInStorm checks that the new epoch only takes refs back, and that no node but those that had more needs a wipe.
func (r *rig) promoteInStorm(heir *localcluster.Node, log story) story {
	time.Sleep(time.Second) // the last entries arrive
	before, reached := log.goesOnAt(r, heir), map[*localcluster.Node]reflog.Position{}
	for _, n := range r.survivors() {
		reached[n] = r.status(n).Position
	}
	require.NoError(r.t, heir.Stop())
	output, err := r.relaychain("promote", "--config", heir.Config, "--dir", string(r.Dir()), "--yes", "--force")
	r.t.Logf("%s at position %d:\n%s", heir.Name, before.end(), output)
	require.NoError(r.t, err)
	heir.Role = status.Primary
	r.up(heir)

	after, lived := before.goesOnAt(r, heir), before.lives()
	require.Greater(r.t, len(after), len(before), "the heir went backwards")
	for ref, life := range after.lives() {
		require.Contains(r.t, lived[ref], life[len(life)-1], "%s was not at that commit in its present life", ref)
	}
	for _, n := range r.survivors() {
		if n == heir {
			continue
		}
		if n.Role == status.Relay {
			require.NoError(r.t, n.Follow(heir.Name))
		}
		if reached[n] > reached[heir] {
			r.t.Log(n.Name, "had more, and is wiped")
			require.NoError(r.t, n.Wipe())
			require.NoError(r.t, n.Start())
		}
	}
	for _, n := range r.survivors() {
		r.await(n.Name+" shows the new epoch", func(ctx context.Context) error { return after.shownBy(ctx, r, n) })
	}
	return after
}

// story is the change feed from the start, one event for each entry.
type story []httpapi.Event

func (s story) end() reflog.Position {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Position
}

// goesOnAt returns the story as far as a node has it.
func (s story) goesOnAt(r *rig, n *localcluster.Node) story {
	node := r.status(n)
	s = slices.DeleteFunc(slices.Clone(s), func(e httpapi.Event) bool { return e.Position > node.Position })
	require.NoError(r.t,
		n.Client.ReadLog(r.ctx, httpapi.LogQuery{After: s.end()}, func(e httpapi.Event) error {
			end := s.end()
			s = append(s, e)
			isNext := e.Position == end+1 || uint64(e.Position) == node.Epoch // an epoch begins at its own number
			return unless(e.After == end && !e.Resync && isNext, "entry %d is followed by %d", end, e.Position)
		}), n.Name)
	return s
}

// lives has the commits that each live ref has been at since it was last created, by its database and name.
func (s story) lives() map[[2]string][]chunk.Addr {
	lives := map[[2]string][]chunk.Addr{}
	for _, e := range s {
		for _, c := range e.Changes {
			ref := [2]string{c.Database, c.Ref}
			lives[ref] = append(lives[ref], c.New)
			if c.Kind == "delete" {
				delete(lives, ref)
			}
		}
	}
	return lives
}

// shownBy returns nil if a node has each branch at the story's last commit, and can read all its rows.
func (s story) shownBy(ctx context.Context, r *rig, n *localcluster.Node) error {
	db := r.sql(n, "")
	defer db.Close()
	if _, err := db.ExecContext(ctx, "SET @@relaychain_min_position = ?", uint64(s.end())); err != nil {
		return err
	}
	tables := map[string]string{"freight": "goods", "bank": "accounts", "guarded": "notes"}
	seen := map[chunk.Addr]bool{}
	for ref, life := range s.lives() {
		head, branch := life[len(life)-1], ref[0]+"/"+strings.TrimPrefix(ref[1], "refs/heads/")
		if seen[head] {
			continue
		}
		seen[head] = true
		table := cmp.Or(tables[ref[0][strings.LastIndex(ref[0], "_")+1:]], "cells")
		var hash string
		err := db.QueryRowContext(ctx, "SELECT commit_hash FROM `"+branch+"`.dolt_log LIMIT 1").Scan(&hash)
		if err == nil {
			_, err = db.ExecContext(ctx, "SELECT * FROM `"+branch+"`."+table)
		}
		if err = errors.Join(err, unless(hash == head.String(), "it is at %s, not %s", hash, head)); err != nil {
			return fmt.Errorf("%s: %w", branch, err)
		}
	}
	return nil
}
