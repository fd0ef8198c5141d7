package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type waitCmd struct {
	remote
	Position *reflog.Position `arg:"" optional:"" help:"The default is the primary's position now."`
	Whole    bool             `help:"Also wait until each node holds the data that it keeps, and no longer reads it from upstream."`
	Timeout  time.Duration    `default:"5m" help:"How long to wait."`
}

func (*waitCmd) Help() string {
	return `After a write, SELECT relaychain_position() gives the position to wait for. Every relay and replica that has
joined, and was not forgotten, counts, unless it has left and is too stale to answer.
With --whole, so does every voter, even one that is down.

Exit code: 0 once all have it, 2 if some still lack it at the timeout, 1 if the cluster could not be asked.

Example:

  relaychain wait --node 127.0.0.1:7400 1200 --timeout 30s`
}

func (c *waitCmd) Run(ctx context.Context, client *httpapi.Client) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	spread, err := withBar("nodes that have it", func(progress func(httpapi.Progress)) (operate.Spread, error) {
		return operate.Wait(ctx, client, operate.Goal{Position: c.Position, Whole: c.Whole}, progress)
	})
	if err != nil {
		return err
	}
	err = report(c.output, spread, func(w io.Writer) {
		fmt.Fprintf(w, "Position %d is on %d of %d relays and replicas.\n",
			spread.Position, spread.Reached, spread.Reached+len(spread.Lacking))
		if len(spread.Lacking) > 0 {
			fmt.Fprintf(w, "Still without it: %s\n", console.Names(spread.Lacking))
		}
		if spread.Strangers {
			fmt.Fprintln(w, "It may be missing from any replica that joined before the promotion.")
		}
	})
	if err == nil && !spread.Done {
		return errUnhealthy
	}
	return err
}
