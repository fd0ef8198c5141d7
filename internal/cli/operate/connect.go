// Package operate holds the operator's procedures that take more than one call to one node.
package operate

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// Connect returns a client for target: an HTTP address, a node's configuration, or the directory that holds that.
func Connect(target string, login httpapi.Login) (*httpapi.Client, error) {
	_, err := os.Stat(target)
	if err != nil && !strings.Contains(target, ":") {
		return nil, fmt.Errorf(`node: %q is not an address ("HOST:PORT"), nor a node's directory: %w`, target, err)
	} else if err != nil {
		return httpapi.NewClient(target, login)
	}
	if target, err = provision.FindConfig(target); err != nil {
		return nil, err
	}
	cfg, err := config.Load(target)
	if err != nil {
		return nil, err
	}
	if login.Authority == "" && cfg.ClientCert == "" && (cfg.Exposed() || !config.IsLoopback(cfg.Host)) {
		login.Authority = cfg.Authority
	}
	return httpapi.NewClient(cfg.HTTP(), login)
}

// Voter returns client if its node is a primary, and otherwise a client for one that is ready. It never picks except.
func Voter(ctx context.Context, client *httpapi.Client, except string) (*httpapi.Client, error) {
	self, err := client.Node(ctx)
	if err != nil || self.Role == status.Primary && self.Name != except {
		return client, err
	}
	s, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	if s.Cluster != nil {
		for _, m := range s.Cluster.Nodes {
			if m.Role == status.Primary && m.Name != except && m.State == status.Ready && !httpapi.Silent(m) {
				return client.At(m.HTTP)
			}
		}
	}
	return nil, fmt.Errorf("%s cannot do this, and knows of no primary that can; name one with --node", s.Node.Name)
}
