package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/relaychain/relaychain/internal/verify/bench"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/postgres"
)

// benchPostgres is here so that the program that users deploy has no driver for PostgreSQL.
type benchPostgres struct{ bench.Command }

func (c *benchPostgres) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	c.System, c.Driver = string(drive.PostgreSQL), postgres.Connector
	return c.Command.Run(ctx)
}
