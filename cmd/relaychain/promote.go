package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

type promoteCmd struct {
	remote
	Config           configFile        `placeholder:"FILE" help:"Promote the node of this configuration, which must be stopped and may have any role. Without it, --node must be a running primary."`
	Dir              string            `type:"local" placeholder:"DIR" help:"The directory that init or up made. Its nodes are asked what they have, and its authority gives a follower a primary's certificate."`
	Survivor         []string          `placeholder:"HOST:PORT" help:"The HTTP address of another node, to ask what it has. May be repeated."`
	SurvivorUser     string            `placeholder:"USER" help:"A second user, for the nodes that do not take the first."`
	SurvivorPassword string            `env:"RELAYCHAIN_SURVIVOR_PASSWORD" help:"The password of that user."`
	Admit            []string          `placeholder:"NAME" help:"For data of an earlier release that cannot know who was forgotten: a relay or replica that may join, or a pattern of those in --dir. May be repeated."`
	AllNamed         bool              `help:"Say that --survivor names every replica that joined with a token and still exists, or that there is none. Needed unless half of the old primaries are asked."`
	InDoubt          promotion.InDoubt `placeholder:"keep|aside" help:"What to do with writes that no node knows to be confirmed: land them, or put their commits on branches recovered/EPOCH/NAME. --force alone keeps them."`
	Yes              bool              `help:"Act. Without it, the plan is shown and nothing changes."`
	Force            bool              `help:"Act even if the primary group still works, another node has more of the log or was not asked, some history could not be copied, or this node is damaged or empty."`
}

func (*promoteCmd) Help() string {
	return `The node becomes the only voter. Changes after its position are lost, even confirmed ones, so choose the
node that has the most. A commit that it shows but lacks is fetched from the other nodes; if none has it, its branch
goes back to the last whole commit. First make sure that the lost primaries stay down.

Example:

  relaychain promote --config atlas/relay-1/relaychain.toml --dir atlas
  relaychain promote --config atlas/relay-1/relaychain.toml --dir atlas --yes --all-named`
}

func (c *promoteCmd) Run(ctx context.Context) error {
	candidate, err := c.candidate()
	if err != nil {
		return err
	}
	if stopped, ok := candidate.(operate.Stopped); ok {
		return atomicfile.KeepOwnerOfAll(stopped.Node.Config().Data, func() error { return c.promote(ctx, candidate) })
	}
	return c.promote(ctx, candidate)
}

func (c *promoteCmd) promote(ctx context.Context, candidate operate.Candidate) error {
	dir := provision.Dir(c.Dir)
	survivors, err := operate.Survey(ctx, dir, c.Survivor, c.logins()...)
	if err != nil {
		return err
	}
	plan, err := operate.PlanPromotion(ctx, candidate, survivors)
	if err != nil {
		return err
	}
	if err := errors.Join(plan.Admit(c.Admit), plan.Choose(c.InDoubt)); err != nil {
		return err
	}
	plan.Succeed(dir.LastEpoch())
	plan.MayMissJoined = plan.MayMissJoined && !c.AllNamed
	if !c.JSON {
		console.Promotion(os.Stdout, plan)
	}
	if c.Yes {
		if err = plan.Objection(); err == nil || c.Force {
			err = plan.CarryOut(ctx, candidate)
		}
	}
	if plan.Done {
		if err := dir.RecordEpoch(plan.Epoch); err != nil {
			fmt.Fprintln(os.Stderr, "The epoch was not recorded for the next promotion:", err)
		}
	}
	return cmp.Or(err, report(c.output, plan, func(w io.Writer) {
		if plan.Done {
			fmt.Fprintf(w, "Done: the epoch is %d. Start %s if it is stopped, list it among the upstreams of "+
				"its followers, and add voters: see docs/guides/runbook.md.\n", plan.Epoch, plan.Name)
		} else if errors.Is(err, promotion.ErrHalfDone) {
			fmt.Fprintln(w, "The promotion is half done.")
		} else if c.Yes {
			fmt.Fprintln(w, "The promotion was not carried out.")
		} else {
			fmt.Fprintln(w, "Nothing has changed. To act, run again with --yes.")
		}
	}))
}

func (c *promoteCmd) logins() []httpapi.Login {
	if c.SurvivorUser == "" {
		return []httpapi.Login{c.login()}
	}
	return []httpapi.Login{c.login(), {User: c.SurvivorUser, Password: c.SurvivorPassword, Authority: c.CA}}
}

func (c *promoteCmd) candidate() (operate.Candidate, error) {
	if c.Config == "" {
		client, err := c.ProvideClient()
		return operate.Running{Client: client}, err
	}
	n, err := openStopped(c.Config)
	// A promotion that was interrupted may have left a key, a certificate and a role that do not fit each other.
	if err != nil && c.Yes && c.Dir != "" && provision.Dir(c.Dir).Recertify(string(c.Config)) == nil {
		n, err = openStopped(c.Config)
	}
	return operate.Stopped{Node: n, Path: string(c.Config), Dir: provision.Dir(c.Dir)}, err
}
