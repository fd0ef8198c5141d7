package main

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/term"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/cli/demo"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
)

type demoCmd struct{}

func (*demoCmd) Help() string {
	return `Starts a small cluster in a temporary directory, loads generated map data, and shows a branch being created,
rewritten, deleted and created again, with the time that each change took to reach the last replica. On a terminal the
cluster then runs until you interrupt it. Otherwise it stops, and its directory is kept for "relaychain up".

Example:

  relaychain demo`
}

func (*demoCmd) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "relaychain-demo-")
	if err != nil {
		return err
	}
	keep := false
	defer func() {
		if !keep {
			_ = os.RemoveAll(dir)
		}
	}()
	cluster, err := localcluster.Open(ctx, localcluster.Options{Dir: dir, Topology: demo.Topology()})
	if err != nil {
		return err
	}
	defer cluster.Close()
	fmt.Printf("Starting %d nodes in %s.\n", len(cluster.Nodes()), dir)
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	if err := demo.Show(ctx, cluster, os.Stdout); err != nil {
		return err
	}
	if keep = !term.IsTerminal(int(os.Stdout.Fd())); keep {
		fmt.Println("\nThis is no terminal, so the cluster stops here. To resume it:",
			console.Command([]string{os.Args[0], "up", "--dir", dir}))
		return nil
	}
	fmt.Println("\nThe cluster is running. Ctrl-C stops and removes it.")
	<-ctx.Done()
	return nil
}
