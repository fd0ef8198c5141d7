package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/relaychain/relaychain/internal/verify/bench"
)

type benchCommand struct{ bench.Command }

func (c *benchCommand) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if c.Binary == "" {
		own, err := os.Executable()
		if err != nil {
			return fmt.Errorf("name the nodes' program with --binary: %w", err)
		}
		c.Binary = filepath.Join(filepath.Dir(own), "relaychain")
	}
	return c.Command.Run(ctx)
}
