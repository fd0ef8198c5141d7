package main

import (
	"context"
	"errors"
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
	Config  configFile `placeholder:"FILE" help:"The node's configuration, or its directory."`
	Backup  string     `xor:"mode" placeholder:"DIR" help:"Serve this backup over SQL, read-only, and call no other node. --config is then optional."`
	SQLPort uint16     `name:"sql-port" placeholder:"PORT" help:"With --backup, the port to listen on."`
	Check   bool       `xor:"mode" help:"Check the configuration, certificates and users, and exit."`
	JSON    bool       `name:"json" help:"Log as JSON."`
}

func (*serveCmd) Help() string {
	return `Nodes may start in any order. One with an empty data directory copies the data from the others. Changes to
the configuration, the users file and the certificates are taken up within about a second, or on SIGHUP. SIGTERM drains
the node.

A backup is served on 127.0.0.1:3306, to its own users and to root. With --config, the host, the port, the users
file and the certificate are that node's.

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
	case c.SQLPort != 0:
		return errors.New("--sql-port is for --backup; a node's port is sql_port in its file")
	}
	return nil
}

func (c *serveCmd) Run(ctx context.Context) error {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	level := new(slog.LevelVar)
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})
	if c.JSON {
		handler = slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})
	}
	options := node.Options{
		Config: string(c.Config), Version: version, Logger: slog.New(handler), Reload: reload,
		Tune: func(settings config.Live) {
			level.Set(settings.LogLevel)
			tuneRuntime(settings)
		},
	}
	if c.Backup != "" {
		return node.ServeBackup(ctx, options, c.Backup, int(c.SQLPort))
	}
	n, err := node.Open(options)
	if err != nil || c.Check {
		return err
	}
	return atomicfile.KeepOwner(n.Config().Data, func() error { return n.Run(ctx) })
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
