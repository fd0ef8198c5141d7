package main

import (
	"context"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type forgetCmd struct {
	remote
	Name string `arg:"" help:"The node's name."`
	Undo bool   `help:"Let a forgotten name join again."`
	output
}

func (*forgetCmd) Help() string {
	return `Use it for a node that is retired, or whose key was lost. The floor may then rise past it, and its certificate is refused.

Example:

  relaychain forget --node 127.0.0.1:7400 replica-17`
}

func (c *forgetCmd) Run(ctx context.Context) error {
	client, err := c.voter(ctx)
	if err != nil {
		return err
	}
	request := httpapi.ForgetRequest{Name: c.Name, Undo: c.Undo}
	if err := client.Forget(ctx, request); err != nil {
		return err
	}
	return report(c.output, request, func(w io.Writer) {
		if c.Undo {
			fmt.Fprintf(w, "%s may join again.\n", c.Name)
		} else {
			fmt.Fprintf(w, "%s is forgotten.\n", c.Name)
		}
	})
}
