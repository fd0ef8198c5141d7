package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/base/tomlfile"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Limits on a topology.
const (
	MaxNodes  = 10_000
	MaxVoters = 7
)

// Topology is a whole cluster in one file. Any graph of links is allowed, cycles included.
type Topology struct {
	Format tomlfile.Format `toml:"format"`
	// Settings apply to every node.
	Settings Overrides `toml:"settings,omitempty"`
	Nodes    []Member  `toml:"node"`
}

// Member is one node of a Topology. The zero parts of its Address take their defaults.
type Member struct {
	Name string      `toml:"name"`
	Role status.Role `toml:"role"`
	Address
	// Upstreams are names of nodes, the preferred one first.
	Upstreams []string  `toml:"upstreams,omitempty"`
	Settings  Overrides `toml:"settings,inline,omitempty"`
}

// Standard is the shape of `relaychain up`. Nodes are primary-1, relay-1, replica-1 and so on. The first half of the
// relays list all voters. Each of the others lists two of those, and each replica lists two relays, so the loss of
// one node cuts no other off.
func Standard(primaries, relays, replicas int) Topology {
	var t Topology
	add := func(role status.Role, count int, upstreams func(i int) []string) (names []string) {
		for i := range count {
			names = append(names, fmt.Sprintf("%s-%d", role, len(t.Named(role))+1))
			t.Nodes = append(t.Nodes, Member{Name: names[i], Role: role, Upstreams: upstreams(i)})
		}
		return names
	}
	voters := add(status.Primary, primaries, func(int) []string { return nil })
	allVoters := func(i int) []string { return around(voters, i, len(voters)) }
	top := add(status.Relay, relays-relays/2, allVoters)
	lower := add(status.Relay, relays/2, func(i int) []string { return around(top, i, 2) })
	add(status.Replica, replicas, func(i int) []string {
		if relays == 0 {
			return allVoters(i)
		}
		// Counting back from the end puts the last replica under the last relay, as far from the primary as any.
		return around(slices.Concat(top, lower), relays-1-(replicas-1-i)%relays, 2)
	})
	return t
}

// around returns up to count names from start on, wrapping at the end.
func around(names []string, start, count int) (picked []string) {
	for i := range min(count, len(names)) {
		picked = append(picked, names[(start+i)%len(names)])
	}
	return picked
}

// Named lists the nodes that have a role.
func (t Topology) Named(role status.Role) (names []string) {
	for _, m := range t.Nodes {
		if m.Role == role {
			names = append(names, m.Name)
		}
	}
	return names
}

// ReadTopology reads and checks a topology file.
func ReadTopology(path string) (Topology, error) {
	var t Topology
	if err := tomlfile.Read(path, &t); err != nil {
		return t, err
	}
	for i, m := range t.Nodes {
		t.Nodes[i].Role = status.Role(strings.ToLower(string(m.Role)))
	}
	if err := t.Check(); err != nil {
		return t, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Write replaces the file at path.
func (t Topology) Write(path string) error {
	t.Format = tomlfile.Current
	return tomlfile.Write(path, t, 0o644)
}

// Check looks at names, roles, links and settings. Configs looks at addresses.
func (t Topology) Check() error {
	// A misspelt role comes first, since it would show as a wrong number of primaries.
	for _, m := range t.Nodes {
		if !slices.Contains([]status.Role{status.Primary, status.Relay, status.Replica}, m.Role) {
			return fmt.Errorf("node %q: %w", m.Name, checkNode(m.Name, m.Role, m.Upstreams))
		}
	}
	if voters := len(t.Named(status.Primary)); voters < 1 || voters > MaxVoters {
		return fmt.Errorf("node: a cluster needs from 1 to %d primaries, not %d; three survive the loss of one",
			MaxVoters, voters)
	}
	if len(t.Nodes) > MaxNodes {
		return fmt.Errorf("node: %d are over the limit of %d", len(t.Nodes), MaxNodes)
	}
	shared := DefaultSettings()
	if err := errors.Join(t.Format.Check(), shared.Apply(t.Settings)); err != nil {
		return err
	}
	roles := map[string]status.Role{}
	for _, m := range t.Nodes {
		if _, taken := roles[m.Name]; taken {
			return fmt.Errorf("node %q: name: it is used twice; give each node its own", m.Name)
		}
		roles[m.Name] = m.Role
	}
	for _, m := range t.Nodes {
		own := shared
		err := checkNode(m.Name, m.Role, m.Upstreams)
		if m.Role != status.Primary { // a joined replica may have been promoted
			err = cmp.Or(err, CheckListedName("name", m.Name))
		}
		if err := errors.Join(err, m.checkLinks(roles), own.Apply(m.Settings)); err != nil {
			return fmt.Errorf("node %q: %w", m.Name, err)
		}
	}
	return nil
}

func (m Member) checkLinks(roles map[string]status.Role) error {
	for _, upstream := range m.Upstreams {
		switch role, known := roles[upstream]; {
		case !known:
			return fmt.Errorf("upstreams: no node is named %q; list names from this file", upstream)
		case upstream == m.Name:
			return errors.New("upstreams: a node cannot follow itself; list a primary or another relay")
		case role == status.Replica:
			return fmt.Errorf("upstreams: %s is a replica, which feeds no one; make it a relay", upstream)
		}
	}
	return nil
}

// Configs returns each node's configuration, in order, all naming the same users file.
func (t Topology) Configs(users string) ([]Node, error) {
	if err := t.Check(); err != nil {
		return nil, err
	}
	nodes, peers, owners := make([]Node, len(t.Nodes)), map[string]string{}, map[string]string{}
	for i, m := range t.Nodes {
		n := DefaultNode()
		n.Name, n.Role, n.Users = m.Name, m.Role, users
		n.Address = Address{
			Host: cmp.Or(m.Host, n.Host), Bind: m.Bind, PeerPort: cmp.Or(m.PeerPort, n.PeerPort),
			SQLPort: cmp.Or(m.SQLPort, n.SQLPort), HTTPPort: cmp.Or(m.HTTPPort, n.HTTPPort),
		}
		for _, address := range []string{n.Peer(), n.SQL(), n.HTTP()} {
			if other, taken := owners[address]; taken {
				return nil, fmt.Errorf("node %q: %s is also used by %s; set host, or peer_port, sql_port and http_port",
					m.Name, address, other)
			}
			owners[address] = m.Name
		}
		nodes[i], peers[m.Name] = n, n.Peer()
	}
	for i, m := range t.Nodes {
		n := &nodes[i]
		for _, upstream := range m.Upstreams {
			n.Upstreams = append(n.Upstreams, peers[upstream])
		}
		if m.Role == status.Primary {
			n.Voters = map[string]string{}
			for _, voter := range t.Named(status.Primary) {
				n.Voters[voter] = peers[voter]
			}
		}
		if err := cmp.Or(n.Apply(m.Settings.Over(t.SettingsOf(m.Role))), n.Check()); err != nil {
			return nil, fmt.Errorf("node %q: %w", m.Name, err)
		}
	}
	return nodes, nil
}

// SettingsOf returns the shared settings for the nodes of one role. Only the relays take history.
func (t Topology) SettingsOf(role status.Role) Overrides {
	settings := t.Settings.Over(nil)
	if role != status.Relay {
		delete(settings, "history")
	}
	return settings
}
