// Package provision lays out a cluster on disk: its authority, its users, and a directory for each node.
//
//	DIR/ca.pem, ca-key.pem   the authority; no node needs the key
//	DIR/users.toml
//	DIR/NAME/                relaychain.toml, ca.pem, node.pem, node-key.pem, data/
package provision

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// ConfigName is the name of the configuration in a node's directory.
const ConfigName = "relaychain.toml"

const authorityKeyName = "ca-key.pem"

// UsersFromNode is the users file as a node's configuration names it.
const UsersFromNode = "../users.toml"

// parallelism hides the latency of syncing thousands of small files.
const parallelism = 32

// Dir is a cluster's directory.
type Dir string

// Config is the path of a node's configuration.
func (d Dir) Config(name string) string { return filepath.Join(string(d), name, ConfigName) }

// FindConfig takes the path of a node's configuration or of the node's directory, and returns the former.
func FindConfig(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return path, nil // whoever reads the file reports what is wrong with it
	}
	own := filepath.Join(path, ConfigName)
	if names, _ := Dir(path).Names(); len(names) > 0 && !exists(own) {
		return "", fmt.Errorf("%s is a whole cluster's directory; name one node, such as %s",
			path, filepath.Join(path, names[0]))
	}
	return own, nil
}

// Users is the path of the users file.
func (d Dir) Users() string { return filepath.Join(string(d), "users.toml") }

// AuthorityCert is the path of the certificate that clients should trust.
func (d Dir) AuthorityCert() string { return filepath.Join(string(d), "ca.pem") }

func (d Dir) authorityKey() string { return filepath.Join(string(d), authorityKeyName) }

// Exists reports whether a cluster was created in d.
func (d Dir) Exists() bool { return exists(d.AuthorityCert()) }

// Names lists the nodes that have a directory in d.
func (d Dir) Names() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.IsDir() && exists(d.Config(entry.Name())) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Authority reads the cluster's authority.
func (d Dir) Authority() (*peer.Authority, error) {
	cert, certErr := os.ReadFile(d.AuthorityCert())
	key, keyErr := os.ReadFile(d.authorityKey())
	if err := cmp.Or(certErr, keyErr); err != nil {
		return nil, fmt.Errorf("read the authority that `relaychain init` made: %w", err)
	}
	return peer.LoadAuthority(peer.KeyPair{Cert: cert, Key: key})
}

// Create makes a new cluster, whose first voters are the primaries among nodes. It overwrites nothing.
func (d Dir) Create(ctx context.Context, nodes []config.Node, users access.File) (err error) {
	made := []string{d.AuthorityCert(), d.authorityKey(), d.Users()}
	var voters []primary.Voter
	for _, n := range nodes {
		made = append(made, filepath.Dir(d.Config(n.Name)))
		if n.Role == status.Primary {
			voters = append(voters, primary.Voter{Name: n.Name, Address: n.Peer()})
		}
	}
	for _, path := range made {
		if exists(path) {
			return fmt.Errorf("%s is in the way of a new cluster; choose an empty directory", path)
		}
	}
	defer func() {
		for i := 0; err != nil && i < len(made); i++ {
			err = errors.Join(err, os.RemoveAll(made[i]))
		}
	}()
	authority, err := peer.NewAuthority(strings.ToLower(rand.Text()[:12]))
	if err != nil {
		return err
	}
	if _, err := d.add(authority, nodes); err != nil {
		return err
	}
	for _, voter := range voters {
		if err := bootstrap(ctx, d.Config(voter.Name), authority.Cluster, voters); err != nil {
			return fmt.Errorf("make %s a voter: %w", voter.Name, err)
		}
	}
	err = errors.Join(users.Write(d.Users()), atomicfile.Write(d.authorityKey(), authority.Key, 0o600))
	if err != nil {
		return err
	}
	return atomicfile.Write(d.AuthorityCert(), authority.Cert, 0o644) // last, as it marks the cluster as whole
}

// Add makes directories for those of nodes that have none, and returns them.
// It makes no voter: a new primary waits until the group adds it.
func (d Dir) Add(nodes []config.Node) ([]config.Node, error) {
	authority, err := d.Authority()
	if err != nil {
		return nil, err
	}
	return d.add(authority, nodes)
}

func (d Dir) add(authority *peer.Authority, nodes []config.Node) (added []config.Node, err error) {
	var writers errgroup.Group
	writers.SetLimit(parallelism)
	for _, n := range nodes {
		path := d.Config(n.Name)
		if exists(path) {
			continue
		}
		added = append(added, n)
		writers.Go(func() error {
			if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
				return err
			}
			return Install(authority, n, path)
		})
	}
	return added, writers.Wait()
}

// Renew gives nodes new certificates and keys in their directories, and leaves their other files alone.
func (d Dir) Renew(nodes []config.Node) error {
	authority, err := d.Authority()
	if err != nil {
		return err
	}
	for _, n := range nodes {
		path := d.Config(n.Name)
		if !exists(path) {
			return fmt.Errorf("%s has no directory in %s; run init without --renew to make one", n.Name, d)
		}
		// A promotion changes a node's own file and not the topology.
		if own, err := config.Read(path); err == nil && own.Role == status.Primary {
			n.Role = own.Role
		}
		if err := certify(authority, n, path); err != nil {
			return err
		}
	}
	return atomicfile.Write(d.AuthorityCert(), authority.Cert, 0o644)
}

// Recertify gives the node whose configuration is at path a certificate and a key that fit it. The node may live
// outside d, but must be of its cluster.
func (d Dir) Recertify(path string) error {
	authority, err := d.Authority()
	if err != nil {
		return err
	}
	n, err := config.Read(path)
	if err != nil {
		return err
	}
	trusted, err := os.ReadFile(n.From(filepath.Dir(path)).Authority)
	if err != nil {
		return err
	}
	if _, err := peer.LoadAuthority(peer.KeyPair{Cert: trusted, Key: authority.Key}); err != nil {
		return fmt.Errorf("%s holds another authority than the node of %s trusts: %w", d, path, err)
	}
	return certify(authority, n, path)
}

// Install writes a node's configuration at path, and a new certificate for its name and role where that says.
func Install(authority *peer.Authority, n config.Node, path string) error {
	if err := certify(authority, n, path); err != nil {
		return err
	}
	return n.Write(path)
}

func certify(authority *peer.Authority, n config.Node, path string) error {
	pair, err := authority.Issue(peer.Identity{Name: n.Name, Role: n.Role}, n.Host)
	if err != nil {
		return err
	}
	return writeKeys(n.From(filepath.Dir(path)), authority.Cert, pair)
}

func writeKeys(files config.Paths, authority []byte, pair peer.KeyPair) error {
	return errors.Join(
		atomicfile.Write(files.Authority, authority, 0o644),
		atomicfile.Write(files.Key, pair.Key, 0o600),
		atomicfile.Write(files.Cert, pair.Cert, 0o644),
	)
}

func bootstrap(ctx context.Context, path, cluster string, voters []primary.Voter) error {
	n, err := config.Load(path)
	if err != nil {
		return err
	}
	st, err := store.Open(store.Options{
		Dir: n.Data, Cluster: cluster, Format: serial.Format{}, KeepHistory: true,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	return errors.Join(primary.Bootstrap(ctx, st, disk.System, n.Data, voters), st.Close())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
