package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
)

type bootstrapCmd struct {
	Dir string `type:"local" required:"" placeholder:"DIR" help:"The directory that init made. Its nodes are asked, and the act is recorded in it."`
	account
	output
}

func (*bootstrapCmd) Help() string {
	return `It is for first primaries that were started without the data directories that init wrote, as on a container's
empty volume. Every primary must answer. It refuses if any of them, or any follower in reach, shows that the cluster has
run. If it is interrupted, run it again.

Run it by hand, and from no start-up script: a cluster that has lost its disks needs promote.

Example:

  relaychain bootstrap --dir atlas`
}

func (c *bootstrapCmd) Run(ctx context.Context) error {
	group, err := operate.Bootstrap(ctx, provision.Dir(c.Dir), c.login())
	if err != nil {
		return err
	}
	return report(c.output, group, func(w io.Writer) {
		fmt.Fprintln(w, "The first group is ready:")
		for _, voter := range group.Voters {
			fmt.Fprintf(w, "  %s at %s\n", voter.Name, voter.Address)
		}
		if len(group.Unreached) > 0 {
			fmt.Fprintf(w, "Not in reach, and so not asked: %s\n", strings.Join(group.Unreached, ", "))
		}
	})
}
