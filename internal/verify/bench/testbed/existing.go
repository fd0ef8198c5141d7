package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Existing is a cluster that is known only by its cluster.json, and may be on other machines.
type Existing struct {
	manifest func() localcluster.Manifest
	login    httpapi.Login

	mu      sync.Mutex
	clients map[string]*httpapi.Client
}

// OpenExisting reads a cluster.json. Of each node it needs the name, the role and both addresses.
func OpenExisting(path string, login httpapi.Login) (*Existing, error) {
	manifest, err := localcluster.ReadManifest(path)
	if err != nil {
		return nil, err
	}
	e := &Existing{login: login, clients: map[string]*httpapi.Client{}}
	e.manifest = func() localcluster.Manifest { return manifest }
	if len(e.nodes(status.Primary)) == 0 {
		return nil, errors.New(path + " lists no primary")
	}
	return e, nil
}

func (e *Existing) nodes(role status.Role) []localcluster.Listing {
	return slices.DeleteFunc(slices.Clone(e.manifest().Nodes), func(n localcluster.Listing) bool {
		return n.Role != role
	})
}

// Target implements Bed. SQL uses TLS whenever HTTP does.
func (e *Existing) Target(ctx context.Context) (target drive.Target, err error) {
	for _, n := range e.nodes(status.Primary) {
		if target, err = e.targetFrom(ctx, n); err == nil {
			break
		}
	}
	return target, err
}

func (e *Existing) targetFrom(ctx context.Context, informant localcluster.Listing) (drive.Target, error) {
	client, err := httpapi.NewClient(informant.HTTP, e.login)
	if err != nil {
		return drive.Target{}, err
	}
	defer client.Close()
	cluster, err := leadersView(ctx, client)
	if err != nil {
		return drive.Target{}, err
	}
	login := drive.Login{User: cmp.Or(e.login.User, "root"), Password: e.login.Password, TLS: client.TLS()}
	target := drive.Target{Login: login, WaitWhole: e.WaitWhole, Dial: e.login.Dial}
	for _, n := range e.nodes(status.Primary) {
		place := len(target.Primaries)
		if n.Name == cluster.Leader {
			place = 0
		}
		target.Primaries = slices.Insert(target.Primaries, place, drive.Server{Name: n.Name, Address: n.SQL})
	}
	for _, n := range e.nodes(status.Replica) {
		target.Replicas = append(target.Replicas, drive.Server{Name: n.Name, Address: n.SQL})
	}
	return target, nil
}

// leadersView waits a while for there to be a leader.
func leadersView(ctx context.Context, client *httpapi.Client) (*status.Cluster, error) {
	for deadline := time.Now().Add(10 * time.Second); ; {
		answer, err := client.Status(ctx)
		if err != nil || answer.Cluster != nil {
			return answer.Cluster, err
		}
		if time.Now().After(deadline) || !parallel.Sleep(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("%s reaches no leader: %v", answer.Node.Name, answer.Findings)
		}
	}
}

// Populate implements Bed. The nodes got the data as it was written.
func (*Existing) Populate(context.Context) error { return nil }

// Processes implements Bed.
func (e *Existing) Processes() (processes []Process) {
	for _, n := range e.manifest().Nodes {
		if host, _, _ := net.SplitHostPort(n.SQL); n.PID != 0 && config.IsLoopback(host) {
			processes = append(processes, Process{n.Name, n.Role, n.PID})
		}
	}
	return processes
}

// Traffic implements Bed, by each follower's own count.
func (e *Existing) Traffic(ctx context.Context) (Traffic, error) {
	traffic := Traffic{}
	var mu sync.Mutex
	followers := slices.Concat(e.nodes(status.Relay), e.nodes(status.Replica))
	return traffic, Each(ctx, followers, func(ctx context.Context, n localcluster.Listing) error {
		node, err := e.Progress(ctx, n.Name)
		mu.Lock()
		defer mu.Unlock()
		if err == nil { // one that is down has received nothing since it started
			traffic[Flow{To: n.Name}] = node.BytesReceived
		}
		return ctx.Err()
	})
}

// client keeps one for each node, so that a poll costs no handshake.
func (e *Existing) client(name string) (_ *httpapi.Client, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.clients[name] == nil {
		nodes := e.manifest().Nodes
		listing := nodes[slices.IndexFunc(nodes, func(n localcluster.Listing) bool { return n.Name == name })]
		e.clients[name], err = httpapi.NewClient(listing.HTTP, e.login)
	}
	return e.clients[name], err
}

// Close implements Bed.
func (e *Existing) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, client := range e.clients {
		if client != nil {
			client.Close()
		}
	}
}
