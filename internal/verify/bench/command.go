package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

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
is checked, and a wrong one fails the run. docs/benchmark.md has the method.

The default scenario needs root or 'unshare -r', about eight cores, and 17 minutes. The flags' defaults below are those
of the other scenarios, and want about 32 cores.

Scenarios:

` + listScenarios() + `
Examples, the last for two cores:

  relaychain-check bench
  relaychain-check bench --system postgresql
  relaychain-check bench --scenario mixed --duration 5m --json
  relaychain-check bench --scenario mixed --primaries 1 --relays 2 --replicas 4 --data 50MB --branches 2000 \
    --queries 1000 --changes 5/s --duration 30s`
}

// BeforeResolve gives the default scenario its own defaults. A cluster that is running has its links already.
func (*Command) BeforeResolve(parsed *kong.Context) error {
	values := map[string]any{}
	for _, flag := range parsed.Flags() {
		values[flag.Name] = parsed.FlagValue(flag)
	}
	if values["scenario"] != mapEditsName {
		return nil
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if value, has := mapEditsFlags[flag.Name]; has && (values["cluster"] == "" || flag.Name != "loss") {
			return value, nil
		}
		return nil, nil
	}))
	return nil
}

// Run prints the result, and fails if an answer was wrong.
func (c *Command) Run(ctx context.Context) error {
	c.Login = httpapi.Login{User: c.User, Password: c.Password, Authority: c.CA}
	if c.Binary == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		c.Binary = filepath.Join(filepath.Dir(self), "relaychain")
	}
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
