package main

import (
	"context"
	"io"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

type gcCmd struct {
	remote
	DryRun bool `short:"n" help:"Say what would go, and remove nothing."`
	Full   bool `help:"Read all data, and write every file again that has any deleted bytes."`
}

func (*gcCmd) Help() string {
	return `Every node does this by itself each gc_interval, and goes on serving meanwhile. Nothing above the cluster's
floor is pruned; "relaychain status" says what holds the floor.

Exit code: 2 if --full has left files that may have deleted data, for lack of room or because they are in use.

Example:

  relaychain gc --node 127.0.0.1:7400 --dry-run`
}

func (c *gcCmd) Run(ctx context.Context, client *httpapi.Client) error {
	collected, err := withBar("collecting", func(func(httpapi.Progress)) (store.Collected, error) {
		return client.Collect(ctx, httpapi.CollectRequest{Full: c.Full, DryRun: c.DryRun})
	})
	if err != nil {
		return err
	}
	err = report(c.output, collected, func(w io.Writer) { console.Collected(w, collected) })
	if err == nil && collected.FilesWithoutRoom+collected.FilesInUse > 0 {
		return errUnhealthy
	}
	return err
}
