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
	Dir string  `arg:"" help:"An absent or empty directory on the node's machine."`
	At  *string `placeholder:"WHEN" help:"Copy an earlier moment: a position, a time such as 2027-01-05T14:30:00Z, or how long ago, such as 10m or 1d."`
}

func (*seedCmd) Help() string {
	return `The copy is a whole data directory at one position. On the node's own filesystem it is made of hard links,
and takes almost no space or time. For a backup, then copy it to another disk.

With --at it is written afresh, and has only what the branches and tags reached at that moment.

Examples:

  relaychain seed --node 127.0.0.1:7400 atlas/replica-9/data
  relaychain seed --node 127.0.0.1:7400 /backups/monday
  relaychain seed --node 127.0.0.1:7400 --at 2027-01-01T17:00:00Z /backups/friday`
}

func (c *seedCmd) Run(ctx context.Context, client *httpapi.Client) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	request := httpapi.SeedRequest{Dir: dir}
	if c.At != nil {
		if request.Position, request.Time, err = parseMoment("--at", *c.At); err != nil {
			return err
		}
	}
	seeded, err := withBar("copying", func(func(httpapi.Progress)) (httpapi.Seeded, error) {
		return httpapi.Operate[httpapi.Seeded](ctx, client, "/v1/seed", request, nil)
	})
	if err != nil {
		return err
	}
	return report(c.output, seeded, func(w io.Writer) {
		fmt.Fprintf(w, "%s holds the data at position %d.\n", seeded.Dir, seeded.Position)
	})
}
