package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
)

type serveCmd struct {
	Config configFile `required:"" placeholder:"FILE" help:"The node's configuration, or its directory."`
	Check  bool       `help:"Check the configuration, certificates and users, and exit."`
	JSON   bool       `name:"json" help:"Log as JSON."`
}

func (*serveCmd) Help() string {
	return `Nodes may start in any order. One with an empty data directory copies the data from the others. Changes to
the configuration, the users file and the certificates are taken up within about a second, or on SIGHUP. SIGTERM drains
the node.

Example:

  relaychain serve --config atlas/relay-1/relaychain.toml`
}

func (c *serveCmd) Run(ctx context.Context) error {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	level := new(slog.LevelVar)
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})
	if c.JSON {
		handler = slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})
	}
	n, err := node.Open(node.Options{
		Config: string(c.Config), Version: version, Logger: slog.New(handler), Reload: reload,
		Tune: func(settings config.Live) {
			level.Set(settings.LogLevel)
			tuneRuntime(settings)
		},
	})
	if err != nil || c.Check {
		return err
	}
	return atomicfile.KeepOwnerOfAll(n.Config().Data, func() error { return n.Run(ctx) })
}

func tuneRuntime(settings config.Live) {
	if settings.CPUs > 0 {
		runtime.GOMAXPROCS(settings.CPUs)
	} else if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
	}
	debug.SetGCPercent(settings.HeapGrowthPercent)
	debug.SetMemoryLimit(settings.MemoryBytes())
}
