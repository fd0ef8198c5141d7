package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

type verifyCmd struct {
	remote
	Config configFile `placeholder:"FILE" help:"Check the node of this configuration, which must be stopped."`
	Data   string     `type:"local" placeholder:"DIR" help:"With --config: check this directory, such as a backup, in place of the node's own."`
}

func (*verifyCmd) Help() string {
	return `Checks every chunk against its hash, that nothing is missing, the log's chain and the digest of the refs. A
damaged chunk is fetched again from the node's upstreams.

Exit code: 0 if the data is whole, 2 if damage remains or promote would refuse the directory of --data, 1 if it could
not be checked.

Examples:

  relaychain verify --node 127.0.0.1:7400
  relaychain verify --config atlas/relay-1/relaychain.toml --data /backups/monday`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	verified, err := withBar("checking chunks", func(progress func(httpapi.Progress)) (store.Verified, error) {
		return c.verify(ctx, progress)
	})
	if errors.Is(err, store.ErrCorrupt) {
		verified.Add(err)
	} else if err != nil {
		return err
	}
	err = report(c.output, verified, func(w io.Writer) { console.Verified(w, verified) })
	if err == nil && len(verified.Problems) > 0 {
		return errUnhealthy
	}
	return err
}

func (c *verifyCmd) verify(ctx context.Context, progress func(httpapi.Progress)) (store.Verified, error) {
	if c.Config != "" {
		n, err := openStopped(c.Config)
		if err != nil {
			return store.Verified{}, err
		}
		var verified store.Verified
		keepOwner := atomicfile.KeepOwnerOfAll
		if c.Data != "" { // a slip may name any directory
			keepOwner = atomicfile.KeepOwner
		}
		err = keepOwner(cmp.Or(c.Data, n.Config().Data), func() (err error) {
			verified, err = n.VerifyStopped(ctx, c.Data, progress)
			return err
		})
		return verified, err
	}
	if c.Data != "" {
		return store.Verified{}, errors.New("--data needs --config, of any node in the same cluster")
	}
	client, err := c.ProvideClient()
	if err != nil {
		return store.Verified{}, err
	}
	return client.Verify(ctx, progress)
}

func openStopped(config configFile) (*node.Node, error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return node.Open(node.Options{Config: string(config), Version: version, Logger: logger})
}
