// Command relaychain runs and operates the nodes of a RelayChain cluster.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// version is set by the Makefile.
var version = "dev"

type cli struct {
	Version kong.VersionFlag `help:"Print the version."`

	Up    upCmd    `cmd:"" group:"Run" help:"Run a cluster on this machine."`
	Init  initCmd  `cmd:"" group:"Run" help:"Write a configuration and a certificate for each node of a topology."`
	Serve serveCmd `cmd:"" group:"Run" help:"Run one node."`
	Join  joinCmd  `cmd:"" group:"Run" help:"Make this machine a replica, with a token, and run it."`
	Demo  demoCmd  `cmd:"" group:"Run" help:"Watch changes cross a small cluster."`

	Status statusCmd `cmd:"" group:"Watch" help:"Show the whole cluster, problems first."`
	Log    logCmd    `cmd:"" group:"Watch" help:"Print or follow the changes to branches and tags."`
	Wait   waitCmd   `cmd:"" group:"Watch" help:"Wait until a position is on every node."`

	Mirror  mirrorCmd  `cmd:"" group:"Operate" help:"Copy a database from Dolt, once or continuously."`
	Verify  verifyCmd  `cmd:"" group:"Operate" help:"Check a node's data, and repair it from upstream."`
	Seed    seedCmd    `cmd:"" group:"Operate" help:"Copy a running node's data, for a new node or a backup."`
	Restore restoreCmd `cmd:"" group:"Operate" help:"Download a backup from object storage, and check it."`
	GC      gcCmd      `cmd:"" group:"Operate" name:"gc" help:"Prune a node's log and remove unreachable chunks now."`
	Token   tokenCmd   `cmd:"" group:"Operate" help:"Make a token with which replicas can join."`
	Forget  forgetCmd  `cmd:"" group:"Operate" help:"Shut relays or replicas out, and stop keeping the log for them."`
	Voter   voterCmd   `cmd:"" group:"Operate" help:"Change the primary group while it runs."`
	Promote promoteCmd `cmd:"" group:"Operate" help:"Start a new epoch from a surviving node, after the primary group is lost."`
	User    userCmd    `cmd:"" group:"Operate" help:"Change the cluster's users and their rights, or one node's users file."`
	Protect protectCmd `cmd:"" group:"Operate" help:"Keep branches and tags from being deleted or rewritten."`
	Undo    undoCmd    `cmd:"" group:"Operate" help:"Put a database's branches and tags back as they were."`
}

// errUnhealthy ends a command that worked, and has printed what is wrong with the cluster or its data.
var errUnhealthy = errors.New("problems were found")

// errReported ends a command that failed, and has printed why.
var errReported = errors.New("the command failed")

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&cli{},
		kong.Name("relaychain"),
		kong.Description("RelayChain keeps copies of a versioned, branching SQL database in step "+
			"through chains of relays.\n\nTo try it: relaychain up --dir cluster"),
		kong.Vars{"version": "relaychain " + version},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.NamedMapper("local", localPath(asTyped)), kong.NamedMapper("path", localPath(kong.ExpandPath)),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := newParser(ctx)
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	if err := command.Run(); errors.Is(err, errUnhealthy) {
		os.Exit(2)
	} else if errors.Is(err, errReported) {
		os.Exit(1)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "relaychain:", err)
		if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); untrusted {
			fmt.Fprintln(os.Stderr, "Name the cluster's ca.pem with --ca.")
		}
		os.Exit(1)
	}
}
