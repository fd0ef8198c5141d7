package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/relaychain/relaychain/internal/base/duration"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// stepsShown is how many steps of each action are printed. The JSON has all.
const stepsShown = 20

type undoCmd struct {
	remote
	Pattern access.Pattern `arg:"" help:"DATABASE, or DATABASE/PATTERN for some of its branches and tags. A * stands for any run of characters."`
	To      string         `required:"" placeholder:"WHEN" help:"A position, a time such as 2027-01-05T14:30:00Z, or how long ago, such as 10m or 1d."`
	Yes     bool           `help:"Carry the plan out. Without this, only show it."`
	Plan    string         `placeholder:"ID" help:"With --yes, do nothing unless the plan is still the one with this ID."`
}

func (*undoCmd) Help() string {
	return `Refs that were deleted since come back as new incarnations, those that moved go back, and those that were
created are deleted, all in one entry. So an undo can itself be undone. It reaches back as far as min_history keeps the
log.

Example:

  relaychain undo --node 127.0.0.1:7400 'atlas/bots/*' --to 1200
  relaychain undo --node 127.0.0.1:7400 'atlas/bots/*' --to 1200 --yes`
}

func (c *undoCmd) Run(ctx context.Context, voter voterClient) error {
	request := undo.Request{Pattern: c.Pattern, Apply: c.Yes, Only: c.Plan}
	if position, err := strconv.ParseUint(c.To, 10, 64); err == nil {
		request.Position = reflog.Position(position)
	} else if ago, err := duration.Parse(c.To); err == nil {
		request.Time = time.Now().Add(-ago)
	} else if request.Time, err = time.Parse(time.RFC3339, c.To); err != nil {
		return fmt.Errorf("--to: %q is not a position, a time with its zone such as 2027-01-05T14:30:00Z, "+
			"or a duration", c.To)
	}
	plan, err := httpapi.Operate[undo.Plan](ctx, voter.Client, "/v1/undo", request, nil)
	if err != nil {
		return err
	}
	if plan.Objection != "" {
		err = errUnhealthy
	}
	return cmp.Or(report(c.output, plan, func(w io.Writer) { printUndo(w, plan) }), err)
}

func printUndo(w io.Writer, plan undo.Plan) {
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
	if max(counts["restore"], counts["replace"], counts["move"], counts["delete"]) > stepsShown {
		fmt.Fprintf(w, "These are the first %d of each kind; --json lists all.\n", stepsShown)
	}
	fmt.Fprintf(w, "Back to position %d in %s: restore %d, replace %d, move %d, delete %d.\n",
		plan.To, plan.Database, counts["restore"], counts["replace"], counts["move"], counts["delete"])
	switch {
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
