package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// Command is the command line of the benchmark.
type Command struct {
	Options
	User     string `group:"Cluster" default:"root" env:"RELAYCHAIN_USER" help:"With --cluster: the user to log in as."`
	Password string `group:"Cluster" env:"RELAYCHAIN_PASSWORD" help:"That user's password."`
	CA       string `group:"Cluster" name:"ca" placeholder:"FILE" env:"RELAYCHAIN_CA" help:"With --cluster: its ca.pem, for TLS."`
	JSON     bool   `name:"json" help:"Print JSON."`
}

// Help adds to the list of flags.
func (*Command) Help() string {
	return `Starts a cluster, loads generated map data, and changes and queries its branches through SQL. Every answer
is checked, and a wrong one fails the run. The defaults want about 32 cores; docs/benchmark.md has the method.

Scenarios:

` + listScenarios() + `
Examples, the second on lossy links, and the third for two cores:

  relaychain-check bench --duration 5m --json
  relaychain-check bench --scenario branch-lag --round-trip 80ms --link-rate 100Mbit --loss 1 \
    --replicas 12 --two-upstreams 1 --data 20MB --branches 100 --changes 0/s --queries 0
  relaychain-check bench --primaries 1 --relays 2 --replicas 4 --data 50MB --branches 2000 --queries 1000 \
    --changes 5/s --duration 30s`
}

// Run prints the result, and fails if an answer was wrong.
func (c *Command) Run(ctx context.Context) error {
	c.Login = httpapi.Login{User: c.User, Password: c.Password, Authority: c.CA}
	result, err := Run(ctx, c.Options, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if result == nil {
		return err
	}
	if result.Violations > 0 {
		err = fmt.Errorf("%d answers were wrong", result.Violations)
	}
	if c.JSON {
		return cmp.Or(json.NewEncoder(os.Stdout).Encode(result), err)
	}
	result.Print(os.Stdout)
	return err
}
