package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/relaychain/relaychain/internal/verify/bench"
)

type benchCommand struct{ bench.Command }

func (c *benchCommand) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return c.Command.Run(ctx)
}
