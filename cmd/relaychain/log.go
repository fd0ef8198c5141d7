package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/console"
	"github.com/relaychain/relaychain/internal/httpapi"
	"github.com/relaychain/relaychain/internal/ledger"
)

type logCmd struct {
	remote
	After    *ledger.Position `placeholder:"POSITION" xor:"start" help:"Start after this position. The default is the oldest that the node has."`
	Last     *ledger.Position `placeholder:"N" xor:"start" help:"Start N positions before the head."`
	Epoch    *uint64          `placeholder:"N" help:"The epoch that status showed when --after was read. Fail if a promotion has undone that position."`
	Database string           `help:"Show only this database."`
	Ref      string           `help:"Show only this branch, or refs/tags/NAME."`
	Follow   bool             `short:"f" help:"Wait for more changes, through restarts of the node."`
	output
}

func (*logCmd) Help() string {
	return `Positions are the same on every node, so you can resume anywhere with --after. A position that was pruned is an error. With --json each entry is one line.

Example:

  relaychain log --node 127.0.0.1:7400 --after 1200 --follow --json`
}

func (c *logCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	query := httpapi.LogQuery{Epoch: c.Epoch, Database: c.Database, Ref: c.Ref}
	if query.After, err = c.start(ctx, client); err != nil {
		return err
	}
	show := func(event httpapi.Event) error {
		return report(c.output, event, func(w io.Writer) { console.Event(w, event) })
	}
	if !c.Follow {
		return client.ReadLog(ctx, query, show)
	}
	complaints := rate.Sometimes{Interval: 10 * time.Second}
	err = client.Follow(ctx, query, show, func(err error) {
		complaints.Do(func() { fmt.Fprintln(os.Stderr, "relaychain: trying again:", err) })
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *logCmd) start(ctx context.Context, client *httpapi.Client) (ledger.Position, error) {
	if c.After != nil {
		return *c.After, nil
	}
	extent, err := client.Log(ctx, httpapi.LogQuery{After: math.MaxUint64})
	if c.Last == nil {
		return extent.Oldest, err
	}
	return max(extent.Oldest, extent.Position-min(*c.Last, extent.Position)), err
}
