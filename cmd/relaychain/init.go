package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

type initCmd struct {
	Topology string   `type:"local" required:"" placeholder:"FILE" help:"The nodes and their links."`
	Dir      string   `type:"local" required:"" placeholder:"DIR" help:"Where to write. It holds the cluster's authority, so keep it safe."`
	Password string   `env:"RELAYCHAIN_PASSWORD" help:"The password of root. Beyond loopback, one is made up if none is given."`
	Renew    []string `placeholder:"NAME" help:"Give nodes that exist new certificates and keys: names, or patterns such as 'primary-*'."`
	output
}

func (*initCmd) Help() string {
	return `The first run creates the cluster. To add nodes later, add them to the file and run it again: the nodes that
DIR has are left as they are.

A topology file:

  [[node]]
  name = "primary-1"
  role = "primary"
  host = "10.0.0.1"

  [[node]]
  name = "replica-1"
  role = "replica"
  host = "10.0.0.2"
  upstreams = ["primary-1"]

Example:

  relaychain init --topology topology.toml --dir atlas`
}

type initialized struct {
	Created bool     `json:"created"`
	Configs []string `json:"configs"`
	// RootPassword is set if it was made up.
	RootPassword string `json:"root_password,omitempty"`
}

func (c *initCmd) Run(ctx context.Context) error {
	topology, err := config.ReadTopology(c.Topology)
	if err != nil {
		return err
	}
	nodes, err := topology.Configs(provision.UsersFromNode)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Topology, err)
	}
	dir := provision.Dir(c.Dir)
	if len(c.Renew) > 0 {
		return c.renew(dir, nodes)
	}
	result := initialized{Created: !dir.Exists(), Configs: []string{}}
	err = atomicfile.KeepOwner(c.Dir, func() (err error) {
		if result.Created {
			result.RootPassword, err = c.create(ctx, dir, nodes)
		} else {
			nodes, err = dir.Add(nodes)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, n := range nodes {
		result.Configs = append(result.Configs, dir.Config(n.Name))
	}
	return report(c.output, result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s to %s.\n", english.Plural(len(nodes), "node", ""), dir)
		for _, n := range nodes {
			fmt.Fprintf(w, "  on %s: relaychain serve --config %s\n", n.Host, dir.Config(n.Name))
			if n.Role == status.Primary && !result.Created {
				fmt.Fprintf(w, "    then: relaychain voter add %s %s\n", n.Name, n.Peer())
			}
		}
		if result.RootPassword != "" {
			fmt.Fprintf(w, "The password of root, shown only now: %s\n", result.RootPassword)
		}
	})
}

func (c *initCmd) create(ctx context.Context, dir provision.Dir, nodes []config.Node) (madeUp string, err error) {
	if c.Password == "" && slices.ContainsFunc(nodes, config.Node.Exposed) {
		madeUp = rand.Text()
	}
	users, err := access.RootOnly(c.Password + madeUp)
	if err != nil {
		return "", err
	}
	return madeUp, dir.Create(ctx, nodes, users)
}

func (c *initCmd) renew(dir provision.Dir, all []config.Node) error {
	var nodes []config.Node
	result := initialized{}
	for _, pattern := range c.Renew {
		before := len(nodes)
		for _, n := range all {
			if matches, _ := path.Match(pattern, n.Name); matches {
				nodes, result.Configs = append(nodes, n), append(result.Configs, dir.Config(n.Name))
			}
		}
		if len(nodes) == before {
			return fmt.Errorf("--renew: no node in %s matches %q", c.Topology, pattern)
		}
	}
	if err := atomicfile.KeepOwner(c.Dir, func() error { return dir.Renew(nodes) }); err != nil {
		return err
	}
	return report(c.output, result, func(w io.Writer) {
		fmt.Fprintln(w,
			"Copy ca.pem, node.pem and node-key.pem from each directory to its machine. A running node takes them up.")
		for _, n := range nodes {
			fmt.Fprintf(w, "  to %s: %s\n", n.Host, filepath.Dir(dir.Config(n.Name)))
		}
	})
}
