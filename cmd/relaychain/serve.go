package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/linequeue"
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

const (
	// maxQueuedLines is in bytes, and holds some thousands of lines.
	maxQueuedLines = 1 << 20
	// lastLinesPatience is how long a node that ends waits for the reader of its standard error.
	lastLinesPatience = time.Second
)

// Run writes to standard error only through a queue, so that no reader of that can stop the node or keep it from ending.
func (c *serveCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE)
	var logger *slog.Logger
	stderr := linequeue.New(os.Stderr, maxQueuedLines, func(dropped uint64) {
		logger.Error("lines were lost while standard error was not read", "lines", dropped)
	})
	defer stderr.Flush(lastLinesPatience)
	level := new(slog.LevelVar)
	if logger = slog.New(slog.NewTextHandler(stderr, &slog.HandlerOptions{Level: level})); c.JSON {
		logger = slog.New(slog.NewJSONHandler(stderr, &slog.HandlerOptions{Level: level}))
	}
	if err := c.serve(ctx, logger, level, stderr); err != nil {
		fmt.Fprintln(stderr, "relaychain:", err)
		return errReported
	}
	return nil
}

func (c *serveCmd) serve(ctx context.Context, logger *slog.Logger, level *slog.LevelVar, stderr *linequeue.Queue) error {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	n, err := node.Open(node.Options{
		Config: string(c.Config), Version: version, Logger: logger, DroppedLines: stderr.Dropped, Reload: reload,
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
