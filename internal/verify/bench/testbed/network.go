package testbed

import (
	"context"
	"errors"
	"math"
	"net"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

// Links is what lies between the nodes.
type Links struct {
	// Conditions are those of each link between two regions, each way.
	packetnet.Conditions
	// NodeRate caps all the links of one node together, in bytes a second. The primaries count as one node.
	NodeRate int64
	// Rival puts an endless TCP flow on the link to each follower from its first upstream.
	Rival bool
	// Congestion is as in packetnet.HostOptions.
	Congestion string
}

// Exist reports whether the links differ from plain loopback.
func (l Links) Exist() bool {
	return l.Delay > 0 || l.Jitter > 0 || l.Loss > 0 || l.BytesPerSecond > 0 || l.NodeRate > 0
}

// Network places the nodes of a layout on hosts that are joined by links of real packets.
// The nil Network has all nodes on this machine's loopback.
type Network struct {
	packets *packetnet.Network
	links   Links
	// hosts are by the names of the followers. The primaries' is under primariesRegion.
	hosts map[string]*packetnet.Host
	names map[*packetnet.Host]string
	// feeding has the paths between hosts from the followers' first upstreams.
	feeding []packetnet.Path
}

const primariesRegion = "primaries"

// OpenNetwork returns nil if the layout has no links. The links are clean until Disturb.
func OpenNetwork(layout Layout) (*Network, error) {
	if !layout.Exist() {
		return nil, nil
	}
	n := &Network{
		packets: packetnet.New(layout.clean()), links: layout.Links,
		hosts: map[string]*packetnet.Host{}, names: map[*packetnet.Host]string{},
	}
	err := n.addHost(primariesRegion, primariesRegion)
	for _, m := range layout.followers() {
		upstream := m.Upstreams[0]
		switch {
		case err != nil:
			continue
		case m.Role == status.Relay || layout.Cascade:
			err = n.addHost(m.Name, m.Name)
		case layout.NodeRate > 0:
			err = n.addHost(m.Name, n.names[n.host(upstream)])
		default: // A replica beside its upstream needs no host, and so spares the forwarder its packets.
			n.hosts[m.Name] = n.host(upstream)
			continue
		}
		n.feeding = append(n.feeding, packetnet.Path{From: n.host(upstream), To: n.host(m.Name)})
	}
	if err == nil && len(n.feeding) == 0 {
		err = errors.New("no link lies between these nodes: give --relays or --hops")
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (l Links) clean() packetnet.Conditions {
	return packetnet.Conditions{Delay: l.Delay, BytesPerSecond: l.BytesPerSecond, Queue: l.Queue}
}

func (n *Network) addHost(name, region string) error {
	options := packetnet.HostOptions{Region: region, BytesPerSecond: n.links.NodeRate, Congestion: n.links.Congestion}
	host, err := n.packets.Add(options)
	n.hosts[name], n.names[host] = host, name
	return err
}

func (n *Network) host(node string) *packetnet.Host {
	if host := n.hosts[node]; host != nil {
		return host
	}
	return n.hosts[primariesRegion]
}

// place says where a node runs.
func (n *Network) place(node string) localcluster.Host {
	if n == nil {
		return loopback{}
	}
	return n.host(node)
}

// dialer connects as a client beside the node. It is nil without a network.
func (n *Network) dialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	if n == nil {
		return nil
	}
	return n.packets.DialContext
}

// Disturb starts the loss and the jitter, and runs the rival flows until ctx ends.
func (n *Network) Disturb(ctx context.Context, running *errgroup.Group) {
	n.packets.SetAll(n.links.Conditions)
	if !n.links.Rival {
		return
	}
	for _, path := range n.feeding {
		running.Go(func() error {
			_, err := path.Flow(ctx, math.MaxInt64)
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
}

// FirstLink leads from the primaries to the first follower that is not beside them.
func (n *Network) FirstLink() packetnet.Path { return n.feeding[0] }

// Traffic counts the bytes on each link, with their headers.
func (n *Network) Traffic() Traffic {
	traffic := Traffic{}
	for path, bytes := range n.packets.Bytes() {
		traffic[Flow{n.names[path.From], n.names[path.To]}] = bytes
	}
	return traffic
}

// Close may be called on the nil Network.
func (n *Network) Close() {
	if n != nil {
		n.packets.Close()
	}
}

// loopback is this machine as a host.
type loopback struct{}

func (loopback) IP() string                { return "127.0.0.1" }
func (loopback) Start(cmd *exec.Cmd) error { return cmd.Start() }

func (loopback) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}
