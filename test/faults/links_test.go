package faults

import (
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// spoiler is a fault on the links between a node and the others (all, if none is named).
type spoiler struct {
	others []string
	apply  func(p *faultnet.Proxy, out faultnet.Direction)
}

func silence(p *faultnet.Proxy, _ faultnet.Direction) { p.Set(faultnet.Conditions{Blackhole: true}) }

func (s spoiler) covers(other string) bool {
	return s.apply != nil && (len(s.others) == 0 || slices.Contains(s.others, other))
}

// spoil applies a fault to a node's links, present and future, and returns what heals them.
func (r *rig) spoil(name string, others []string, apply func(*faultnet.Proxy, faultnet.Direction)) (heal func()) {
	set := func(s spoiler) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.spoilt[name] = s
	}
	set(spoiler{others, apply})
	r.links(name, others, apply)
	return func() {
		set(spoiler{})
		r.links(name, others, func(p *faultnet.Proxy, _ faultnet.Direction) { p.Heal() })
	}
}

// openGateways has every node dial through a proxy, even to those that it was not told of: siblings and borrowed upstreams.
// All that a node sends shares one cap, without which no upstream would have its replicas form a chain.
func (r *rig) openGateways(bytesPerSecond int64) {
	byAddress, normal := map[string]*localcluster.Node{}, map[string]faultnet.Conditions{}
	for _, n := range r.Nodes() {
		sending := [2]*faultnet.Bottleneck{faultnet.NewBottleneck(bytesPerSecond)}
		byAddress[n.Peer], normal[n.Name] = n, faultnet.Conditions{Shared: sending, Queue: 20 * time.Millisecond}
	}
	for _, from := range r.Nodes() {
		gateway, err := faultnet.ListenGateway(func(address string) *faultnet.Proxy {
			to := byAddress[address]
			if !assert.NotNil(r.t, to, "%s dialled %s, which is no node", from.Name, address) {
				return nil
			}
			return r.lateLink(link{from.Name, to.Name}, address, normal)
		})
		require.NoError(r.t, err)
		r.gateways = append(r.gateways, gateway)
		from.Env = append(from.Env, peer.ProxyVariable+"="+gateway.Addr())
	}
}

// lateLink returns the proxy of a link, which is made when it is first dialled. normal has the conditions by sender.
func (r *rig) lateLink(l link, address string, normal map[string]faultnet.Conditions) *faultnet.Proxy {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.proxies[l] != nil {
		return r.proxies[l]
	}
	proxy := faultnet.NewProxy(address)
	proxy.SetNormal(faultnet.Up, normal[l.from])
	proxy.SetNormal(faultnet.Down, normal[l.to])
	if s := r.spoilt[l.from]; s.covers(l.to) {
		s.apply(proxy, faultnet.Up)
	}
	if s := r.spoilt[l.to]; s.covers(l.from) {
		s.apply(proxy, faultnet.Down)
	}
	r.proxies[l] = proxy
	return proxy
}
