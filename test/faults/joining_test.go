package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

func joinBeside(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.visit(n, nil, random, func(string) { during() })
}

// joinBelowDead uses a token that names only the victim.
func joinBelowDead(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.kill(n)
	r.visit(n, []string{n.Name}, random, func(string) { during() })
}

// waitForCutOff cuts off a replica that has joined, so that it leaves the status while it still runs. Once wait has
// succeeded, it must not answer without the position.
func waitForCutOff(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.visit(n, nil, random, func(name string) {
		defer r.run.Outage(name, "partition")()
		heal := r.isolate(name)
		during()
		at := r.advance(10)
		if r.relaychainOn(r.ctx, n, "wait", "--node", n.HTTP, "--timeout", "20s", fmt.Sprint(at)) == nil {
			r.run.Waited(n.Name, at) // otherwise another fault has kept some node behind
		}
		r.run.Read(r.ctx, name, checker.Read{Branch: checker.RootBranch, Count: 1})
		heal()
		r.run.Note(name, "return", checker.Joins,
			r.eventually(func(ctx context.Context) error { return r.showsConfirmed(ctx, name) }))
	})
}

// visit has a replica join with a token, serve the clients while stay runs, and leave by stopping or by dying.
func (r *rig) visit(host *localcluster.Node, upstreams []string, random *rand.Rand, stay func(name string)) {
	web, voters := r.newGuest(host), r.Nodes(status.Primary)
	anyVoter := func() *httpapi.Client { return voters[random.IntN(len(voters))].Client }
	request := httpapi.TokenRequest{Lifetime: time.Hour, Upstreams: upstreams}
	require.NoError(r.t, r.eventually(func(ctx context.Context) error {
		issued, err := anyVoter().Token(ctx, request)
		if err != nil {
			return err
		}
		return r.relaychainOn(ctx, host, "join", "--no-serve", "--dir", web.home, "--name", "web", "--host", web.Host,
			fmt.Sprint("--peer-port=", web.PeerPort), fmt.Sprint("--sql-port=", web.SQLPort),
			fmt.Sprint("--http-port=", web.HTTPPort), "--set", "cpus=2", "--set", "gc_interval=500ms", issued.Token)
	}))
	c, err := config.Read(web.configPath())
	require.NoError(r.t, err)

	r.note(c.Name, "join")
	joined := r.run.Outage(c.Name, "it joins")
	web.serve(c.Name)
	require.NoError(r.t, r.run.Add(localcluster.Listing{Name: c.Name, Role: c.Role, SQL: web.SQL(), HTTP: web.HTTP()}))
	err = r.eventually(func(ctx context.Context) error { return r.showsConfirmed(ctx, c.Name) })
	joined()
	r.run.Note(c.Name, "join", checker.Joins, err)
	stay(c.Name)

	ctx, cancel := context.WithTimeout(r.ctx, *patience)
	defer cancel()
	r.run.Remove(ctx, c.Name)
	if random.IntN(2) == 0 {
		assert.NoError(r.t, web.end(syscall.SIGTERM), "%s did not end cleanly", c.Name)
	} else {
		_ = web.end(syscall.SIGKILL)
	}
	r.run.Note(c.Name, "leave", checker.Joins, r.eventually(func(ctx context.Context) error {
		s, err := anyVoter().Status(ctx)
		isListed := func(m status.Member) bool { return m.Name == c.Name }
		return errors.Join(err, unless(s.Cluster != nil && !slices.ContainsFunc(s.Cluster.Nodes, isListed),
			"it is still in the status"))
	}))
}

func (r *rig) showsConfirmed(ctx context.Context, node string) error {
	got := r.run.Read(ctx, node, checker.Read{Branch: checker.RootBranch, Count: 1, MinPosition: r.run.Confirmed()})
	return unless(got.Outcome == checker.OK, "%s does not serve: %s", node, got.Error)
}
