package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type statusCmd struct {
	remote
	Watch bool `short:"w" help:"Show it again every second, until interrupted."`
	All   bool `short:"a" help:"List every node and problem. Without it, long runs of alike ones are summed up."`
}

func (*statusCmd) Help() string {
	return `Any node will do. One that is cut off from the primary shows what it knows of itself.

Exit code: 0 if all is well, 2 if something needs attention, 1 if the node could not be asked.

Example:

  relaychain status --node 127.0.0.1:7400 --watch`
}

func (c *statusCmd) Run(ctx context.Context, client *httpapi.Client) error {
	for ticks := time.Tick(time.Second); ; {
		healthy, err := c.show(ctx, client)
		switch {
		case !c.Watch && err == nil && !healthy:
			return errUnhealthy
		case !c.Watch, err != nil && !httpapi.Temporary(err):
			return err
		case err != nil && ctx.Err() == nil:
			fmt.Fprintln(os.Stderr, "relaychain:", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func (c *statusCmd) show(ctx context.Context, client *httpapi.Client) (healthy bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	s, err := client.Status(ctx)
	if err != nil {
		return false, err
	}
	return s.Healthy, report(c.output, s, func(w io.Writer) {
		if c.Watch && term.IsTerminal(int(os.Stdout.Fd())) {
			fmt.Fprint(w, console.ClearScreen)
		}
		console.Status(w, s, c.All)
	})
}
