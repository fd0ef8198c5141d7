package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type logCmd struct {
	remote
	After    *reflog.Position `placeholder:"POSITION" xor:"start" help:"Start after this position. The default is the oldest that the node has."`
	Last     *uint64          `placeholder:"N" xor:"start" help:"Start N entries before the head."`
	Epoch    *uint64          `placeholder:"N" help:"The epoch in which --after was read. Needed only across a promotion by an earlier release."`
	Database string           `help:"Show only this database."`
	Ref      []string         `sep:"none" help:"Show only this branch, or refs/tags/NAME. May be repeated."`
	Rows     bool             `help:"Show the rows that each move of a branch inserted, updated and deleted."`
	Table    []string         `sep:"none" help:"With --rows, show only this table's. May be repeated."`
	Resume   string           `placeholder:"TOKEN" help:"With --rows and --after, go on inside an entry, from the resume of its last part."`
	Follow   bool             `short:"f" help:"Wait for more changes, through restarts of the node."`
}

func (*logCmd) Help() string {
	return `Positions are the same on every node, so you can resume anywhere with --after. A position that was pruned, or
lost in a promotion, is an error. With --json each entry is one line, or several if it has many rows.

Example:

  relaychain log --node 127.0.0.1:7400 --after 1200 --follow --json`
}

func (c *logCmd) Run(ctx context.Context, client *httpapi.Client) error {
	if !c.Rows && len(c.Table) > 0 {
		return errors.New("--table needs --rows")
	} else if c.Resume != "" && (!c.Rows || c.After == nil) {
		return errors.New("--resume needs --rows and --after")
	}
	after, err := c.start(ctx, client)
	if err != nil {
		return err
	}
	query := httpapi.LogQuery{
		After: after, Epoch: c.Epoch, Resume: c.Resume,
		Database: c.Database, Refs: c.Ref, Rows: c.Rows, Tables: c.Table,
	}
	write := console.Event
	if c.Rows {
		write = console.EventWithRows
	}
	show := func(event httpapi.Event) error {
		return report(c.output, event, func(w io.Writer) { write(w, event) })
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

func (c *logCmd) start(ctx context.Context, client *httpapi.Client) (reflog.Position, error) {
	if c.After != nil {
		return *c.After, nil
	}
	entries := uint64(math.MaxUint64)
	if c.Last != nil {
		entries = *c.Last
	}
	return client.LogStart(ctx, entries, c.Rows)
}
