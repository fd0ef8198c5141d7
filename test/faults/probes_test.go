package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// write makes a change that must succeed, and returns its position.
func (r *rig) write(voter string, w checker.Write) checker.Position {
	r.t.Helper()
	var got checker.Write
	r.await(voter+" takes a write", func(ctx context.Context) error {
		got = r.run.Write(ctx, voter, w)
		return unless(got.Outcome != checker.Refused, "%+v", got)
	})
	require.NotZero(r.t, got.Position, "%+v", got)
	return got.Position
}

// branch makes a branch with a commit of its own, and returns that.
func (r *rig) branch(voter, name string) (hash string) {
	r.t.Helper()
	r.write(voter, checker.Write{Op: checker.Create, Branch: name, Target: r.run.Root()})
	return r.read(voter, name, r.write(voter, checker.Write{Op: checker.Commit, Branch: name})).Hash
}

// read waits until a node answers for a whole branch at a position or later.
func (r *rig) read(node, branch string, at checker.Position) (got checker.Read) {
	r.t.Helper()
	r.await(fmt.Sprintf("%s answers at position %d", node, at), func(ctx context.Context) error {
		got = r.run.Read(ctx, node, checker.Read{Branch: branch, Count: checker.Cells, MinPosition: at})
		return unless(got.Outcome == checker.OK || got.Outcome == checker.Missing, "%+v", got)
	})
	return got
}

// reach waits until nodes answer at a position or later.
func (r *rig) reach(at checker.Position, nodes ...*localcluster.Node) time.Duration {
	r.t.Helper()
	began := time.Now()
	for _, n := range nodes {
		r.read(n.Name, checker.RootBranch, at)
	}
	return time.Since(began).Round(time.Millisecond)
}

// advance waits until the churn has made more changes, and returns the position of the last.
func (r *rig) advance(changes checker.Position) checker.Position {
	r.t.Helper()
	goal := r.run.Confirmed() + changes
	r.await("writes are confirmed", func(context.Context) error {
		return unless(r.run.Confirmed() >= goal, "at %d of %d", r.run.Confirmed(), goal)
	})
	return goal
}

// pester asks nodes for a branch without a break. The judge then sees if one showed the wrong thing for a single query.
func (r *rig) pester(branch string, nodes ...string) (stop func()) {
	return r.meanwhile(func(ctx context.Context) {
		for _, node := range nodes {
			r.run.Read(ctx, node, checker.Read{Branch: branch, Count: 1})
		}
	})
}

// awaitStatus waits until a node's account of itself meets a condition, and returns it.
func (r *rig) awaitStatus(n *localcluster.Node, what string, holds func(status.Node) bool) (s status.Node) {
	r.t.Helper()
	r.await(n.Name+" "+what, func(ctx context.Context) (err error) {
		s, err = n.Client.Node(ctx)
		return errors.Join(err, unless(err != nil || holds(s), "%+v", s))
	})
	return s
}

func (r *rig) status(n *localcluster.Node) status.Node {
	r.t.Helper()
	return r.awaitStatus(n, "gives its status", func(status.Node) bool { return true })
}

// awaitCluster waits until the leader's picture, as a node gets it, meets a condition.
func (r *rig) awaitCluster(n *localcluster.Node, what string, holds func(*status.Cluster) bool) (c *status.Cluster) {
	r.t.Helper()
	r.await(what, func(ctx context.Context) error {
		s, err := n.Client.Status(ctx)
		c = s.Cluster
		return errors.Join(err, unless(c != nil && holds(c), "%+v %+v", s.Findings, c))
	})
	return c
}

// awaitPruned waits until nodes have dropped the log up to a position.
func (r *rig) awaitPruned(upTo checker.Position, nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		r.awaitStatus(n, fmt.Sprint("has pruned its log up to ", upTo), func(s status.Node) bool {
			return checker.Position(s.Oldest) >= upTo
		})
	}
}

func (r *rig) collect(nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		for _, request := range []httpapi.CollectRequest{{}, {Full: true}} {
			_, err := n.Client.Collect(r.ctx, request)
			require.NoError(r.t, err, "collect on %s", n.Name)
		}
	}
}

// keepCollecting runs one pass after another on each node, so that whatever else happens, happens during a pass.
func (r *rig) keepCollecting(nodes ...*localcluster.Node) (stop func()) {
	var stops []func()
	for _, n := range nodes {
		passes := 0
		stops = append(stops, r.meanwhile(func(ctx context.Context) {
			passes++
			_, _ = n.Client.Collect(ctx, httpapi.CollectRequest{Full: passes%2 == 0}) // the node may be down
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func hasProblem(s status.Node, kind status.ProblemKind) bool {
	return slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Kind == kind })
}

func mentions(text string, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// awaitFinding waits until /v1/status at a node reports a problem with these names in it.
func (r *rig) awaitFinding(n *localcluster.Node, kind status.ProblemKind, names ...string) {
	r.t.Helper()
	r.await(fmt.Sprintf("%s reports %s of %v", n.Name, kind, names), func(ctx context.Context) error {
		s, err := n.Client.Status(ctx)
		found := slices.ContainsFunc(s.Findings, func(f httpapi.Finding) bool {
			return f.Kind == kind && mentions(f.Node+" "+f.Detail, names)
		})
		return errors.Join(err, unless(found, "%+v", s.Findings))
	})
}

// awaitLogged waits until one line in one of the logs has all the words.
func (r *rig) awaitLogged(logs []string, words ...string) {
	r.t.Helper()
	r.await(fmt.Sprintf("%v is logged", words), func(context.Context) error {
		var all []byte
		for _, path := range logs {
			text, _ := os.ReadFile(path)
			all = append(all, text...)
		}
		return unless(slices.ContainsFunc(strings.Split(string(all), "\n"), func(line string) bool {
			return mentions(line, words)
		}), "%s", all)
	})
}

// requireRefusal checks that a node answers no read, in SQL or in its feed, and does not call itself ready.
func (r *rig) requireRefusal(n *localcluster.Node) {
	r.t.Helper()
	db := r.sql(n, "")
	defer db.Close()
	var hash string
	err := db.QueryRowContext(r.ctx, "SELECT hash FROM "+r.run.Database()+".dolt_branches LIMIT 1").Scan(&hash)
	require.ErrorContains(r.t, err, "Error 1297", "%s showed %q", n.Name, hash)
	require.Error(r.t, n.Client.Ready(r.ctx), n.Name)
	_, err = n.Client.Log(r.ctx, httpapi.LogQuery{After: r.status(n).Position})
	require.True(r.t, err != nil && httpapi.Temporary(err), "the feed of %s answered: %v", n.Name, err)
}

// roles waits until every voter of the group has a vote, and returns the leader and the others.
func (r *rig) roles() (leader *localcluster.Node, others []*localcluster.Node) {
	r.t.Helper()
	group := slices.DeleteFunc(r.Nodes(status.Primary), func(n *localcluster.Node) bool {
		return slices.Contains(r.gone, n.Name)
	})
	r.up(group...)
	c := r.awaitCluster(group[0], "all voters have a vote", func(c *status.Cluster) bool {
		return !slices.ContainsFunc(group, func(n *localcluster.Node) bool { return !votes(c, n.Name) })
	})
	return r.Node(c.Leader), slices.DeleteFunc(group, func(n *localcluster.Node) bool { return n.Name == c.Leader })
}

func votes(c *status.Cluster, name string) bool {
	return slices.ContainsFunc(c.Nodes, func(m status.Member) bool {
		return m.Name == name && (m.Suffrage == "leader" || m.Suffrage == "voter")
	})
}
