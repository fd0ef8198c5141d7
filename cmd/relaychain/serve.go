package main

import (
	"context"
	"errors"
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
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
)

type serveCmd struct {
	Config   configFile `placeholder:"FILE" help:"The node's configuration, or its directory."`
	Backup   string     `type:"local" xor:"mode" placeholder:"DIR" help:"Serve this backup, read-only, and call no other node. --config is then optional."`
	SQLPort  uint16     `name:"sql-port" placeholder:"PORT" help:"With --backup, the port for SQL."`
	HTTPPort uint16     `name:"http-port" placeholder:"PORT" help:"With --backup, also be a Dolt remote and give the change feed, on this port."`
	Check    bool       `xor:"mode" help:"Check the configuration, certificates and users, and exit."`
	JSON     bool       `name:"json" help:"Log as JSON."`
}

func (*serveCmd) Help() string {
	return `Nodes may start in any order. One with an empty data directory copies the data from the others. Changes to
the configuration, the users file and the certificates are taken up within about a second, or on SIGHUP. SIGTERM gives
load balancers notice and drains the node, and SIGINT only drains it.

A backup is served on 127.0.0.1:3306, to its own users and to root. Other accounts of the machine cannot log in without
a password. With --config, the host, the port, the users file and the certificate are that node's.

Examples:

  relaychain serve --config atlas/relay-1/relaychain.toml
  relaychain serve --backup /backups/monday --sql-port 3307`
}

// Validate is called by kong.
func (c *serveCmd) Validate() error {
	switch {
	case c.Backup != "":
	case c.Config == "":
		return errors.New("missing flags: --config=FILE or --backup=DIR")
	case c.SQLPort != 0 || c.HTTPPort != 0:
		return errors.New("--sql-port and --http-port are for --backup; a node's ports are in its file")
	}
	return nil
}

const (
	// maxQueuedLines is in bytes, and holds some thousands of lines.
	maxQueuedLines = 1 << 20
	// lastLinesPatience is how long a node that ends waits for the reader of its standard error.
	lastLinesPatience = time.Second
	// The heap's profile takes a stack once in heapSampleBytes. Go's default would take three or four for each changeset.
	heapSampleBytes = 4 << 20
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
	parallel.UseCrew()
	runtime.MemProfileRate = heapSampleBytes
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	interrupted, release := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt)
	context.AfterFunc(interrupted, release) // the next one ends the process at once
	options := node.Options{
		Config: string(c.Config), Version: version, Logger: logger, DroppedLines: stderr.Dropped, Reload: reload,
		Hurry: interrupted.Done(),
		Tune: func(settings config.Live) {
			level.Set(settings.LogLevel)
			tuneRuntime(settings)
		},
	}
	if c.Backup != "" {
		backup := node.Backup{Dir: c.Backup, SQLPort: int(c.SQLPort), HTTPPort: int(c.HTTPPort)}
		return node.ServeBackup(ctx, options, backup)
	}
	n, err := node.Open(options)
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
