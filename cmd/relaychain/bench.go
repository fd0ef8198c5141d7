package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench"
)

type benchCmd struct {
	bench.Options
	User     string `group:"Cluster" default:"root" env:"RELAYCHAIN_USER" help:"With --cluster: the user to log in as."`
	Password string `group:"Cluster" env:"RELAYCHAIN_PASSWORD" help:"That user's password."`
	CA       string `group:"Cluster" name:"ca" placeholder:"FILE" env:"RELAYCHAIN_CA" help:"With --cluster: its ca.pem, for TLS."`
	output
}

func (*benchCmd) Help() string {
	return `Starts a cluster, loads generated map data, and changes and queries its branches through SQL. Every answer is checked, and a wrong one fails the run. The defaults want about 32 cores; docs/performance.md has the method.

Scenarios:

` + bench.Scenarios() + `
Examples, the second for two cores:

  relaychain bench --duration 5m --json
  relaychain bench --primaries 1 --relays 2 --replicas 4 --data 50MB --branches 2000 --queries 1000 --changes 5/s --duration 30s`
}

func (c *benchCmd) Run(ctx context.Context) error {
	c.Login = httpapi.Login{User: c.User, Password: c.Password, Authority: c.CA}
	result, err := bench.Run(ctx, c.Options, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if result == nil {
		return err
	}
	if result.Violations > 0 {
		err = fmt.Errorf("%d answers were wrong", result.Violations)
	}
	return cmp.Or(report(c.output, result, result.Print), err)
}
