package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type seedCmd struct {
	remote
	Dir string `type:"local" arg:"" help:"An absent or empty directory on the node's machine."`
}

func (*seedCmd) Help() string {
	return `The copy is a whole data directory at one position. On the node's own filesystem it is made of hard links,
and takes almost no space or time. For a backup, then copy it to another disk.

Exit code: 0 if the copy was made, 2 if it was made of a node that is cut off, stopped or removed and so may be far behind,
1 if it was not made.

Examples:

  relaychain seed --node 127.0.0.1:7400 atlas/replica-9/data
  relaychain seed --node 127.0.0.1:7400 /backups/monday`
}

func (c *seedCmd) Run(ctx context.Context, client *httpapi.Client) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	seeded, err := withBar("copying", func(func(httpapi.Progress)) (httpapi.Seeded, error) {
		return client.Seed(ctx, dir)
	})
	if err != nil {
		return err
	}
	err = report(c.output, seeded, func(w io.Writer) {
		fmt.Fprintf(w, "%s holds the data at position %d.\n", seeded.Dir, seeded.Position)
		if seeded.Outdated != "" {
			fmt.Fprintf(w, "It may lack later changes, since %s.\n", seeded.Outdated)
		}
	})
	if err == nil && seeded.Outdated != "" {
		return errUnhealthy
	}
	return err
}
