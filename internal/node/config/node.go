// Package config reads a node's configuration, and the topology file from which a cluster's configurations are made.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/tomlfile"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Node is the content of one node's file. It has no tables, so a line added at the end means what it seems to.
type Node struct {
	Format tomlfile.Format `toml:"format"`
	Name   string          `toml:"name"`
	Role   status.Role     `toml:"role"`
	Address
	Upstreams []string          `toml:"upstreams,omitempty" comment:"Peer addresses to follow, the preferred one first."`
	Voters    map[string]string `toml:"voters,inline,omitempty" comment:"Peer addresses of the primary group."`
	Fallbacks map[string]string `toml:"fallbacks,inline,omitempty" comment:"Primaries to borrow until the node has reached the cluster once."`
	// Mirrors maps databases to the URLs of the Dolt remotes that they are copied from.
	Mirrors map[string]string `toml:"mirrors,inline,omitempty"`
	Paths
	Settings
}

// Paths are relative to the node's file, until Load makes them absolute.
type Paths struct {
	Data      string `toml:"data" comment:"Paths are relative to this file."`
	Authority string `toml:"authority"`
	Cert      string `toml:"cert"`
	Key       string `toml:"key"`
	// Users may be empty on loopback: root then gets in without a password.
	Users string `toml:"users,omitempty"`
	// ClientCert and ClientKey, if set, are shown to SQL and HTTP clients in place of Cert and Key.
	ClientCert string `toml:"client_facing_cert,omitempty"`
	ClientKey  string `toml:"client_facing_key,omitempty"`
}

// From returns the paths of a file that is in dir.
func (p Paths) From(dir string) Paths {
	for _, path := range []*string{&p.Data, &p.Authority, &p.Cert, &p.Key, &p.Users, &p.ClientCert, &p.ClientKey} {
		if filepath.IsAbs(*path) {
			*path = filepath.Clean(*path)
		} else if *path != "" {
			*path = filepath.Join(dir, *path)
		}
	}
	return p
}

// DefaultNode is what a file starts from.
func DefaultNode() Node {
	return Node{
		Format: tomlfile.Current, Address: DefaultAddress(), Settings: DefaultSettings(),
		Paths: Paths{Data: "data", Authority: "ca.pem", Cert: "node.pem", Key: "node-key.pem"},
	}
}

// Read reads and checks a node's file, and leaves its paths as written.
func Read(path string) (Node, error) {
	n := DefaultNode()
	if err := tomlfile.Read(path, &n); err != nil {
		return n, err
	}
	n.Role = status.Role(strings.ToLower(string(n.Role)))
	if err := n.Check(); err != nil {
		return n, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

// Load is Read with absolute paths.
func Load(path string) (Node, error) {
	n, err := Read(path)
	if err != nil {
		return n, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return n, err
	}
	n.Paths = n.From(dir)
	self := filepath.Join(dir, filepath.Base(path))
	for _, kept := range []string{self, n.Authority, n.Cert, n.Key, n.Users, n.ClientCert, n.ClientKey} {
		if inside, err := filepath.Rel(n.Data, kept); err == nil && filepath.IsLocal(inside) {
			return n, fmt.Errorf("%s: data: %s holds %s, but a data directory may be wiped; "+
				"give it a directory of its own", path, n.Data, kept)
		}
	}
	return n, nil
}

// Write checks n and replaces the file at path with it. Settings that have their default are written as comments.
func (n Node) Write(path string) error {
	if err := n.Check(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	text, textErr := toml.Marshal(n)
	defaults, defaultsErr := toml.Marshal(DefaultSettings())
	if err := errors.Join(textErr, defaultsErr); err != nil {
		return err
	}
	for line := range bytes.Lines(defaults) {
		if line[0] != '#' {
			text = bytes.Replace(text, slices.Concat([]byte("\n"), line), slices.Concat([]byte("\n#"), line), 1)
		}
	}
	return atomicfile.Write(path, text, 0o600) // a mirror's URL may hold a password
}

// Check returns everything that is wrong with n, each as "key: fault; fix".
func (n Node) Check() error {
	errs := []error{n.Format.Check(), checkNode(n.Name, n.Role, n.Upstreams), n.Address.check(), n.Settings.check()}
	for _, upstream := range n.Upstreams {
		errs = append(errs, CheckHostPort("upstreams", upstream))
	}
	for _, name := range slices.Sorted(maps.Keys(n.Voters)) {
		errs = append(errs, CheckName("voters", name), CheckHostPort("voters", n.Voters[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(n.Fallbacks)) {
		errs = append(errs, CheckName("fallbacks", name), CheckHostPort("fallbacks", n.Fallbacks[name]))
	}
	switch {
	case n.Role == status.Primary && len(n.Voters) == 0:
		errs = append(errs, errors.New(`voters: a primary needs its group; write voters = { NAME = "HOST:PORT", ... }`))
	case n.Role != status.Primary && len(n.Voters) > 0:
		errs = append(errs, errors.New("voters: only a primary has them; list the addresses as upstreams instead"))
	}
	if n.Role != status.Primary && len(n.Mirrors) > 0 {
		errs = append(errs,
			errors.New("mirrors: only a primary copies from a source; move the key to the primaries' files"))
	}
	if keeps, _ := refname.Select(n.Keep); !n.History.IsOff() && (n.Role != status.Relay || keeps.Partial) {
		errs = append(errs, errors.New("history: only a relay that keeps all refs can be an archive; remove the key"))
	}
	if n.Data == "" || n.Authority == "" || n.Cert == "" || n.Key == "" {
		errs = append(errs,
			errors.New("data, authority, cert, key: none may be empty; remove the key to get its default"))
	}
	if err := CheckLocalPath(n.Data); err != nil {
		errs = append(errs, fmt.Errorf("data: %w", err))
	}
	if (n.ClientCert == "") != (n.ClientKey == "") {
		errs = append(errs, errors.New("client_facing_cert, client_facing_key: set both or neither"))
	}
	if n.Exposed() && n.Users == "" {
		errs = append(errs, fmt.Errorf("users: %s is beyond loopback, where clients need a password and TLS; "+
			"name a users file, or listen on 127.0.0.1", cmp.Or(n.Bind, n.Host)))
	}
	return errors.Join(errs...)
}

// maxUpstreams bounds the links, and so the heartbeats, of one follower.
const maxUpstreams = 16

func checkNode(name string, role status.Role, upstreams []string) error {
	if err := CheckName("name", name); err != nil {
		return err
	}
	switch {
	case role != status.Primary && role != status.Relay && role != status.Replica:
		return fmt.Errorf("role: %q is not one; use primary, relay or replica", role)
	case role == status.Primary && len(upstreams) > 0:
		return errors.New("upstreams: a primary follows no one, since only the primary group makes changes; " +
			"remove the key")
	case role != status.Primary && (len(upstreams) == 0 || len(upstreams) > maxUpstreams):
		return fmt.Errorf("upstreams: a %s needs from 1 to %d; list the primaries or relays that it follows",
			role, maxUpstreams)
	case len(slices.Compact(slices.Sorted(slices.Values(upstreams)))) < len(upstreams):
		return errors.New("upstreams: one is listed twice; remove the repeat")
	}
	return nil
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}(\.[a-z0-9]{8,21})?$`)

// CheckName refuses what cannot be a node's name, which is also that of its directory.
func CheckName(key, name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%s: %q is not a node's name; use 1 to 63 letters, digits, - and _", key, name)
	}
	return nil
}

// CheckListedName also refuses a name of the form that only `relaychain join` gives out.
func CheckListedName(key, name string) error {
	if status.Transient(name) {
		return fmt.Errorf("%s: %q has a dot, which only `relaychain join` adds; use letters, digits, - and _",
			key, name)
	}
	return CheckName(key, name)
}
