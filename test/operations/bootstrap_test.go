package operations_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

// unformed is a cluster whose nodes were started on empty volumes.
type unformed struct {
	*localcluster.Cluster
	t         *testing.T
	primaries []*localcluster.Node
}

func onEmptyVolumes(t *testing.T, primaries, replicas int) unformed {
	c := localtest.Open(t, localcluster.Options{Topology: config.Standard(primaries, 0, replicas)})
	u := unformed{c, t, c.Nodes(status.Primary)}
	u.replaceVolumes(c.Nodes()...)
	return u
}

func (u unformed) run(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		require.NoError(u.t, n.Start())
	}
	for _, n := range nodes {
		eventually(u.t, func(c *assert.CollectT) {
			_, err := n.Client.Node(u.t.Context())
			assert.NoError(c, err)
		})
	}
}

// replaceVolumes starts nodes as on new machines.
func (u unformed) replaceVolumes(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		require.NoError(u.t, n.Wipe())
		require.NoError(u.t, os.RemoveAll(n.Config+".reached"))
		n.ForgetBoot()
	}
	u.run(nodes...)
}

func (u unformed) bootstrap(code int, flags ...string) string {
	u.t.Helper()
	return exits(u.t, code, append([]string{"bootstrap", "--dir", string(u.Dir())}, flags...)...)
}

func (u unformed) request(n *localcluster.Node) httpapi.BootstrapRequest {
	request := httpapi.BootstrapRequest{Name: n.Name}
	for _, p := range u.primaries {
		request.Voters = append(request.Voters, primary.Voter{Name: p.Name, Address: p.Peer})
	}
	return request
}

// found does what a run has done to one primary before it is interrupted.
func (u unformed) found(n *localcluster.Node, request httpapi.BootstrapRequest) {
	request.Act = true
	eventually(u.t, func(c *assert.CollectT) {
		beginning, err := n.Client.Bootstrap(u.t.Context(), request)
		require.NoError(c, err)
		assert.True(c, beginning.Founded)
	})
}

// refuses checks that the command gives a reason, and makes no founder.
func (u unformed) refuses(reason string, flags ...string) {
	u.t.Helper()
	foundings, wasRecorded := u.foundings(), u.Dir().WasBootstrapped()
	output := u.bootstrap(1, flags...)
	require.Contains(u.t, output, reason)
	require.Contains(u.t, output, "nothing was changed")
	require.Equal(u.t, foundings, u.foundings())
	require.Equal(u.t, wasRecorded, u.Dir().WasBootstrapped())
}

// foundings counts how often a primary has been made a founder.
func (u unformed) foundings() (count int) {
	for _, n := range u.primaries {
		log, err := os.ReadFile(n.Log)
		require.NoError(u.t, err)
		count += strings.Count(string(log), "bootstrapped:")
	}
	return count
}

func (u unformed) requireOneGroup() {
	addPlaces(u.t, u.primaries[0], 1, 1)
	addPlaces(u.t, u.primaries[len(u.primaries)-1], 2, 2)
	awaitPlaces(u.t, "1,2", u.Nodes()...)
	awaitHealthy(u.t, u.primaries[0])
}

func TestBootstrapFormsTheFirstGroupOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			u := onEmptyVolumes(t, size, 1)
			awaitFinding(t, u.primaries[0], status.NoQuorum, "relaychain bootstrap")
			u.Node("replica-1").Kill()
			group := asJSON[operate.Bootstrapped](t, 0, "bootstrap", "--dir", string(u.Dir()))
			require.Equal(t, operate.Bootstrapped{Voters: u.request(u.primaries[0]).Voters, Unreached: []string{"replica-1"}}, group)
			u.refuses("primary-1: it is in a group already")

			u.run(u.Node("replica-1"))
			u.requireOneGroup()
			require.Equal(t, size/2+1, u.foundings(), "a founder must be needed for the first election")
			u.refuses("primary-1: it has data")
			for _, n := range u.primaries { // as an order of another run that arrives late
				late := u.request(n)
				late.Act = true
				beginning, err := n.Client.Bootstrap(t.Context(), late)
				require.NoError(t, err)
				require.NotEmpty(t, beginning.Past)
			}
			for _, n := range u.primaries {
				n.Kill()
			}
			start(t, u.Cluster)
			awaitPlaces(t, "1,2", u.Nodes()...)
		})
	}
}

func TestBootstrapsAtOnceFormOneGroup(t *testing.T) {
	t.Parallel()
	u := onEmptyVolumes(t, 3, 1)
	codes := make([]int, 4)
	var admins sync.WaitGroup
	for i := range codes {
		admins.Go(func() { codes[i] = runWith(t, "", "bootstrap", "--dir", string(u.Dir())).code })
	}
	admins.Wait()
	require.Contains(t, codes, 0)
	u.requireOneGroup()
	require.Equal(t, 2, u.foundings())
}

func TestAnInterruptedBootstrapGoesOn(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(u unformed, founder *localcluster.Node){
		"after the first founder": func(unformed, *localcluster.Node) {},
		"after the record":        func(u unformed, _ *localcluster.Node) { require.NoError(u.t, u.Dir().RecordBootstrap()) },
		"by a stop of the founder": func(u unformed, founder *localcluster.Node) {
			require.NoError(u.t, founder.Stop())
		},
		"before the founder has its Raft log": func(u unformed, founder *localcluster.Node) {
			founder.Kill()
			require.NoError(u.t, os.RemoveAll(wal.DirIn(founder.Data)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := onEmptyVolumes(t, 3, 0)
			founder := u.primaries[0]
			u.found(founder, u.request(founder))
			interrupt(u, founder)
			u.run(founder)
			u.bootstrap(0)
			u.requireOneGroup()
		})
	}
}

func TestBootstrapDoesNotRestartAClusterThatLostItsDisks(t *testing.T) {
	t.Parallel()
	u := onEmptyVolumes(t, 3, 1)
	replica := u.Node("replica-1")
	u.bootstrap(0)
	u.requireOneGroup()
	require.NoError(t, replica.Stop())
	require.NoError(t, os.Remove(u.Dir().BootstrapRecord())) // so that each sign is tried alone

	for _, n := range u.primaries {
		require.NoError(t, n.Stop())
	}
	u.replaceVolumes(u.primaries[:2]...)
	u.refuses("primary-3: Post")
	survivor := u.primaries[2]
	u.run(survivor)
	u.refuses("primary-3: it has data")

	survivor.Kill()
	copyOfData := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Rename(survivor.Data, copyOfData))
	survivor.ForgetBoot()
	u.run(survivor)
	u.refuses("primary-3: it recalls a group")
	require.NoError(t, os.WriteFile(survivor.Config+".reached", []byte("{"), 0o600))
	u.refuses("primary-3: it has a record of an earlier group")
	u.replaceVolumes(survivor)
	require.NoError(t, os.Rename(copyOfData, filepath.Join(survivor.Data, "damaged")))
	u.refuses("primary-3: it has damaged data")

	u.replaceVolumes(survivor)
	u.run(replica)
	u.refuses("replica-1: it has data")
	require.NoError(t, replica.Pause())
	u.refuses("replica-1: it is in reach, and may have data")
	replica.Kill()

	// With no sign left, the admin has their way. The follower then stops the new group, and keeps its data.
	u.bootstrap(0)
	u.run(replica)
	awaitFinding(t, u.primaries[0], status.Contradicted, "")
	kept, err := replica.Client.Node(t.Context())
	require.NoError(t, err)
	require.NotZero(t, kept.Position)

	replica.Kill()
	u.replaceVolumes(u.primaries...)
	u.refuses("was bootstrapped before")
}

func TestBootstrapHeedsAReplicaThatJoinedByAToken(t *testing.T) {
	t.Parallel()
	u := onEmptyVolumes(t, 1, 0)
	u.bootstrap(0)
	addPlaces(t, u.primaries[0], 1, 1)
	web := join(t, filepath.Join(t.TempDir(), "web"), withHeldPorts(t, tokenOf(t, u.primaries[0]).Token)...)
	awaitPlaces(t, "1", web.Node)
	require.NoError(t, os.Remove(u.Dir().BootstrapRecord()))
	u.replaceVolumes(u.primaries...)
	eventually(t, func(c *assert.CollectT) {
		beginning, err := u.primaries[0].Client.Bootstrap(t.Context(), u.request(u.primaries[0]))
		require.NoError(c, err)
		assert.NotEmpty(c, beginning.Past)
	})
	u.refuses("called by " + web.Name)
}

func TestBootstrapRefusesBadInput(t *testing.T) {
	t.Parallel()
	u := onEmptyVolumes(t, 3, 1)
	first, last := u.primaries[0], u.primaries[2]
	require.Contains(t, exits(t, 1, "bootstrap", "--dir", filepath.Dir(first.Config)+"-absent"), "not a directory that")
	require.Contains(t, exits(t, 1, "bootstrap", "--dir", filepath.Dir(first.Config)), "has no node")
	u.refuses("access denied", "--password", "wrong")

	_, err := last.Client.Bootstrap(t.Context(), u.request(first))
	require.ErrorContains(t, err, "the node at that address is primary-3")
	_, err = u.Node("replica-1").Client.Bootstrap(t.Context(), u.request(first))
	require.ErrorContains(t, err, "is a replica")
	garbled := u.request(first)
	garbled.Act, garbled.Voters[1].Address = true, "nowhere"
	_, err = first.Client.Bootstrap(t.Context(), garbled)
	require.ErrorContains(t, err, "must be HOST:PORT")

	setVoter := func(edit func(voters map[string]string)) {
		last.Kill()
		require.NoError(t, last.Edit(func(cfg *config.Node) error { edit(cfg.Voters); return nil }))
		u.run(last)
	}
	setVoter(func(voters map[string]string) { delete(voters, first.Name) })
	u.refuses("primary-3: its `voters` are [primary-2 primary-3]")
	setVoter(func(voters map[string]string) { voters[first.Name] = first.Peer })

	require.NoError(t, u.Dir().RecordEpoch(7))
	u.refuses("a promotion was made")

	rival := u.request(first)
	rival.Voters[1].Address = last.Peer
	u.found(first, rival)
	require.Contains(t, u.bootstrap(1), "primary-1: it was made a founder with other voters or addresses")
}
