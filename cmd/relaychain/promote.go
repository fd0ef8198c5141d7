package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node"
)

type promoteCmd struct {
	remote
	Config   configFile `placeholder:"FILE" help:"Promote the node of this configuration, which must be stopped and may have any role. Without it, --node must be a running primary."`
	Dir      string     `placeholder:"DIR" help:"The directory that init or up made. Its nodes are asked what they have, and its authority gives a follower a primary's certificate."`
	Survivor []string   `placeholder:"HOST:PORT" help:"Another node to ask what it has. May be repeated."`
	Yes      bool       `help:"Act. Without it, the plan is shown and nothing changes."`
	Force    bool       `help:"Act even if the primary group still works, or another node has more of the log or refuses to say."`
}

func (*promoteCmd) Help() string {
	return `The node becomes the only voter. Changes after its position are lost, even confirmed ones, so choose the
node that has the most. A commit that it shows but lacks is fetched from the other nodes; if none has it, its branch
goes back to the last whole commit. First make sure that the lost primaries stay down. If the command is
interrupted, run it again.

Example:

  relaychain promote --config atlas/relay-1/relaychain.toml --dir atlas
  relaychain promote --config atlas/relay-1/relaychain.toml --dir atlas --yes`
}

func (c *promoteCmd) Run(ctx context.Context) error {
	candidate, err := c.candidate()
	if err != nil {
		return err
	}
	if stopped, ok := candidate.(operate.Stopped); ok {
		return atomicfile.KeepOwner(stopped.Node.Config().Data, func() error { return c.promote(ctx, candidate) })
	}
	return c.promote(ctx, candidate)
}

func (c *promoteCmd) promote(ctx context.Context, candidate operate.Candidate) error {
	survivors, err := operate.Survey(ctx, provision.Dir(c.Dir), c.Survivor, c.login())
	if err != nil {
		return err
	}
	plan, err := operate.PlanPromotion(ctx, candidate, survivors)
	if err != nil {
		return err
	}
	if !c.JSON {
		console.Promotion(os.Stdout, plan)
	}
	if c.Yes {
		if err = plan.Objection(); err == nil || c.Force {
			plan.Epoch, err = candidate.Promote(ctx, plan.Request())
		}
		plan.Done = err == nil
	}
	return cmp.Or(err, report(c.output, plan, func(w io.Writer) {
		if plan.Done {
			fmt.Fprintf(w, "Done: the epoch is %d. Start %s if it is stopped, list it among the upstreams of "+
				"its followers, and add voters: see docs/guides/runbook.md.\n", plan.Epoch, plan.Name)
		} else if c.Yes {
			fmt.Fprintln(w, "The promotion was not carried out.")
		} else {
			fmt.Fprintln(w, "Nothing has changed. To act, run again with --yes.")
		}
	}))
}

func (c *promoteCmd) candidate() (operate.Candidate, error) {
	if c.Config == "" {
		client, err := c.ProvideClient()
		return operate.Running{Client: client}, err
	}
	path, dir := string(c.Config), provision.Dir(c.Dir)
	n, err := openStopped(c.Config)
	if _, unfit := errors.AsType[*node.CertificateError](err); unfit && dir != "" {
		// An earlier run may have ended between the key, the certificate and the configuration.
		if err = atomicfile.KeepOwner(filepath.Dir(path), func() error { return dir.Recertify(path) }); err == nil {
			n, err = openStopped(c.Config)
		}
	}
	return operate.Stopped{Node: n, Path: path, Dir: dir}, err
}
