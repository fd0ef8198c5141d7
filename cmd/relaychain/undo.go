package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// stepsShown is how many steps of each action are printed. The JSON has all.
const stepsShown = 20

type undoCmd struct {
	remote
	Pattern access.Pattern `arg:"" help:"DATABASE, or DATABASE/PATTERN for some of its branches and tags. A * stands for any run of characters."`
	To      string         `required:"" placeholder:"WHEN" help:"A position, a time such as 2027-01-05T14:30:00Z, or how long ago, such as 10m or 1d."`
	By      *string        `placeholder:"USER" help:"Take back only this user's changes. Refs that others have built on, and protected ones, are listed and left."`
	Yes     bool           `help:"Carry the plan out. Without this, only show it."`
	Plan    string         `placeholder:"ID" help:"With --yes, do nothing unless the plan is still the one with this ID."`
}

func (*undoCmd) Help() string {
	return `Refs that were deleted since come back as new incarnations, those that moved go back, and those that were
created are deleted, all in one entry. So an undo can itself be undone. It reaches back as far as min_history keeps the
log, or an archive has it without a break.

Example:

  relaychain undo --node 127.0.0.1:7400 'atlas/bots/*' --to 1200
  relaychain undo --node 127.0.0.1:7400 'atlas/bots/*' --to 1200 --yes
  relaychain undo --node 127.0.0.1:7400 atlas --by bot --to 3d`
}

func (c *undoCmd) Run(ctx context.Context, voter voterClient) error {
	to, err := parseMoment("--to", c.To)
	if err != nil {
		return err
	}
	request := undo.Request{Pattern: c.Pattern, Position: to.Position, Time: to.Time, Apply: c.Yes, Only: c.Plan}
	if c.By != nil {
		if request.By = *c.By; request.By == "" {
			return errors.New("--by names nobody; leave it out to undo everybody's changes")
		}
	}
	plan, err := httpapi.Operate[undo.Plan](ctx, voter.Client, "/v1/undo", request, nil)
	if err != nil {
		return err
	}
	if plan.Objection != "" {
		err = errUnhealthy
	}
	return cmp.Or(report(c.output, plan, func(w io.Writer) { printUndo(w, plan, request.By) }), err)
}

func printUndo(w io.Writer, plan undo.Plan, by string) {
	counts := map[string]int{}
	for _, step := range plan.Steps {
		counts[step.Action]++
		if counts[step.Action] > stepsShown {
			continue
		}
		fmt.Fprintf(w, "%-7s  %s", step.Action, step.Ref)
		if !step.From.IsZero() {
			fmt.Fprintf(w, "  from %.8s", step.From)
		}
		if !step.To.IsZero() {
			fmt.Fprintf(w, "  to %.8s", step.To)
		}
		fmt.Fprintln(w)
	}
	for _, left := range plan.Left[:min(len(plan.Left), stepsShown)] {
		fmt.Fprintf(w, "%-7s  %s  %s\n", "leave", left.Ref, left.Reason)
	}
	if max(counts["restore"], counts["replace"], counts["move"], counts["delete"], len(plan.Left)) > stepsShown {
		fmt.Fprintf(w, "These are the first %d of each kind; --json lists all.\n", stepsShown)
	}
	fmt.Fprintf(w, "Back to position %d in %s: restore %d, replace %d, move %d, delete %d.\n",
		plan.To, plan.Database, counts["restore"], counts["replace"], counts["move"], counts["delete"])
	if len(plan.Left) > 0 {
		fmt.Fprintf(w, "Refs that may keep a change by %s: %d. dolt_revert takes single commits back.\n",
			by, len(plan.Left))
	}
	switch {
	case len(plan.Steps) == 0 && by != "":
		fmt.Fprintf(w, "No change by %s to these refs can be taken back, so there is nothing to do.\n", by)
	case len(plan.Steps) == 0:
		fmt.Fprintln(w, "No ref that matches the pattern differs from then, so there is nothing to do.")
	case plan.Objection != "":
		fmt.Fprintln(w, "This would be refused:", plan.Objection)
	case plan.Entry != 0:
		fmt.Fprintf(w, "Done, as entry %d. To take it back, undo to %d.\n", plan.Entry, plan.Entry-1)
	default:
		fmt.Fprintf(w, "Nothing has changed. To act, run again with: --to %d --yes --plan %s\n", plan.To, plan.ID)
	}
}
