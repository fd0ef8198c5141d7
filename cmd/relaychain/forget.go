package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type forgetCmd struct {
	remote
	Names []string `arg:"" help:"The names of nodes, or patterns such as 'web-*'."`
	Undo  bool     `help:"Let a forgotten name join again."`
}

func (*forgetCmd) Help() string {
	return `Use it for a node that is retired, or whose key was lost. The floor may then rise past it, and its
certificate is refused. A pattern matches every relay and replica of such a name, running or not, and every
token of such an ID. Machines that join later by a token are not affected. With --undo, a pattern
brings tokens back only if it begins with "token.".

Example:

  relaychain forget --node 127.0.0.1:7400 replica-17 'east-*'`
}

func (c *forgetCmd) Run(ctx context.Context, client voterClient) error {
	var failures []error
	for _, name := range c.Names {
		result, err := client.Forget(ctx, httpapi.ForgetRequest{Name: name, Undo: c.Undo})
		if err == nil {
			err = report(c.output, result, func(w io.Writer) {
				outcome := map[bool]string{true: "may join again.", false: "is forgotten."}[c.Undo]
				for _, name := range result.Names {
					fmt.Fprintln(w, name, outcome)
				}
				for _, pattern := range result.Patterns {
					if status.Transient(pattern) || c.Undo {
						fmt.Fprintln(w, "Every node that has joined as", pattern, outcome)
					} else {
						fmt.Fprintln(w, "So is every other", pattern, "since a promotion loses the list of nodes. "+
							"A new node of such a name needs: relaychain forget --undo NAME")
					}
				}
			})
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
