package testbed

import (
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// Links is what lies between the nodes. Rates are in bytes a second, each way, and zero is no cap.
type Links struct {
	// RoundTrip and Rate are those of each link between two regions.
	RoundTrip time.Duration
	Rate      int64
	// NodeRate caps all the links of one node together, but for those between primaries.
	NodeRate int64
	// Queue is how much a capped link or node holds, as the time that it takes to send it.
	Queue time.Duration
}

func (l Links) capped() bool { return l.Rate > 0 || l.NodeRate > 0 }

// network has a proxy for each link of a local cluster that is slowed.
type network struct {
	Links
	// regions has each follower's. The primaries' region is "".
	regions map[string]string

	mu       sync.Mutex
	proxies  map[link]*faultnet.Proxy
	ports    map[string]port
	gateways []*faultnet.Gateway
	err      error
}

type link struct{ dialler, target string }

// port is a node's own connection to the network.
type port struct{ out, in *faultnet.Bottleneck }

func newNetwork(links Links) *network {
	return &network{
		Links:   links,
		regions: map[string]string{},
		proxies: map[link]*faultnet.Proxy{},
		ports:   map[string]port{},
	}
}

// route is a localcluster.Options.Route.
func (n *network) route(from, to, address string) string {
	_, isFollower := n.regions[from]
	if delayed := n.RoundTrip > 0 && n.regions[from] != n.regions[to]; !isFollower || !delayed && !n.capped() {
		return address
	}
	if proxy := n.proxy(link{from, to}, address); proxy != nil {
		return proxy.Addr()
	}
	return address
}

// proxy returns nil, and sets n.err, if it cannot listen.
func (n *network) proxy(l link, address string) *faultnet.Proxy {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proxies[l] != nil {
		return n.proxies[l]
	}
	proxy, err := faultnet.Listen(address)
	if err != nil {
		n.err = err
		return nil
	}
	proxy.SetOneWay(faultnet.Up, n.conditions(l.dialler, l.target))
	proxy.SetOneWay(faultnet.Down, n.conditions(l.target, l.dialler))
	n.proxies[l] = proxy
	return proxy
}

func (n *network) conditions(sender, receiver string) faultnet.Conditions {
	c := faultnet.Conditions{Shared: [2]*faultnet.Bottleneck{n.port(sender).out, n.port(receiver).in}}
	if n.regions[sender] != n.regions[receiver] {
		c.Delay, c.BytesPerSecond = n.RoundTrip/2, n.Rate
	}
	if c.BytesPerSecond > 0 || n.NodeRate > 0 {
		c.Queue = n.Queue
	}
	return c
}

func (n *network) port(node string) port {
	if _, known := n.ports[node]; !known {
		n.ports[node] = port{faultnet.NewBottleneck(n.NodeRate), faultnet.NewBottleneck(n.NodeRate)}
	}
	return n.ports[node]
}

// gateway starts the SOCKS proxy through which one node reaches the others, whose names are given by their addresses.
func (n *network) gateway(from string, names map[string]string) (address string, err error) {
	gateway, err := faultnet.ListenGateway(func(address string) *faultnet.Proxy {
		if to, isNode := names[address]; isNode {
			return n.proxy(link{from, to}, address)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		for l, proxy := range n.proxies {
			if proxy.Addr() == address && l.dialler == from {
				return proxy
			}
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	n.gateways = append(n.gateways, gateway)
	return gateway.Addr(), nil
}

func (n *network) traffic() Traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	traffic := Traffic{}
	for l, proxy := range n.proxies {
		traffic[Flow{l.dialler, l.target}] += proxy.Bytes(faultnet.Up)
		traffic[Flow{l.target, l.dialler}] += proxy.Bytes(faultnet.Down)
	}
	return traffic
}

func (n *network) close() {
	for _, gateway := range n.gateways {
		_ = gateway.Close()
	}
	for _, proxy := range n.proxies {
		_ = proxy.Close()
	}
}
