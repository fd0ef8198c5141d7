package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/console"
	"github.com/relaychain/relaychain/internal/httpapi"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/store"
)

type verifyCmd struct {
	remote
	Config string `placeholder:"FILE" help:"Check the node of this configuration, which must be stopped."`
	Data   string `placeholder:"DIR" help:"With --config: check this directory, such as a backup, in place of the node's own."`
	output
}

func (*verifyCmd) Help() string {
	return `Checks every chunk against its hash, that nothing is missing, the log's chain and the digest of the refs. A damaged chunk is fetched again from the node's upstreams.

Exit code: 0 if the data is whole, 2 if damage remains, 1 if it could not be checked.

Examples:

  relaychain verify --node 127.0.0.1:7400
  relaychain verify --config atlas/relay-1/relaychain.toml --data /backups/monday`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	verified, err := withBar("checking chunks", func(progress func(httpapi.Progress)) (store.Verified, error) { return c.verify(ctx, progress) })
	if errors.Is(err, store.ErrCorrupt) {
		verified.Problems = append(verified.Problems, err.Error())
	} else if err != nil {
		return err
	}
	if err := report(c.output, verified, func(w io.Writer) { console.Verified(w, verified) }); err != nil || len(verified.Problems) == 0 {
		return err
	}
	return errUnhealthy
}

func (c *verifyCmd) verify(ctx context.Context, progress func(httpapi.Progress)) (store.Verified, error) {
	if c.Config != "" {
		n, err := openStopped(c.Config)
		if err != nil {
			return store.Verified{}, err
		}
		return n.VerifyStopped(ctx, c.Data, progress)
	}
	if c.Data != "" {
		return store.Verified{}, errors.New("--data needs --config, of any node in the same cluster")
	}
	client, err := c.client()
	if err != nil {
		return store.Verified{}, err
	}
	return client.Verify(ctx, progress)
}

func openStopped(config string) (*node.Node, error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return node.Open(node.Options{Config: config, Version: version, Logger: logger})
}

type seedCmd struct {
	remote
	Dir string `arg:"" help:"An absent or empty directory on the node's machine."`
	output
}

func (*seedCmd) Help() string {
	return `The copy is a whole data directory at one position. On the node's own filesystem it is made of hard links, and takes almost no space or time. For a backup, then copy it to another disk.

Examples:

  relaychain seed --node 127.0.0.1:7400 atlas/replica-9/data
  relaychain seed --node 127.0.0.1:7400 /backups/monday`
}

func (c *seedCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	seeded, err := withBar("copying", func(func(httpapi.Progress)) (httpapi.Seeded, error) { return client.Seed(ctx, dir) })
	if err != nil {
		return err
	}
	return report(c.output, seeded, func(w io.Writer) { fmt.Fprintf(w, "%s holds the data at position %d.\n", seeded.Dir, seeded.Position) })
}

type gcCmd struct {
	remote
	DryRun bool `short:"n" help:"Say what would go, and remove nothing."`
	Full   bool `help:"Read all data, not only what changed lately."`
	output
}

func (*gcCmd) Help() string {
	return `Every node does this by itself each gc_interval, and goes on serving meanwhile. Nothing above the cluster's floor is pruned; "relaychain status" says what holds the floor.

Example:

  relaychain gc --node 127.0.0.1:7400 --dry-run`
}

func (c *gcCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	collected, err := withBar("collecting", func(func(httpapi.Progress)) (store.Collected, error) {
		return client.Collect(ctx, httpapi.CollectRequest{Full: c.Full, DryRun: c.DryRun})
	})
	if err != nil {
		return err
	}
	return report(c.output, collected, func(w io.Writer) { console.Collected(w, collected) })
}
