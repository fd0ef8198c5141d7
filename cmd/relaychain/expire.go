package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/config"
)

type expireCmd struct {
	remote
	Pattern access.Pattern   `arg:"" optional:"" help:"DATABASE/PATTERN, where * stands for any run of characters. Without it, list the rules."`
	Idle    *config.Duration `xor:"edit" placeholder:"DURATION" help:"How long a branch may go without a move, such as 12h or 14d."`
	Undo    bool             `xor:"edit" help:"Take the rule away."`
}

func (*expireCmd) Help() string {
	return `A branch that matches is deleted once it has not moved for so long, also if that time has passed already.
Tags stay, and so do protected branches, default ones and those of mirrors. The command undo brings a branch back.

Example:

  relaychain expire --node 127.0.0.1:7400 'atlas/bots/*' --idle 14d`
}

func (c *expireCmd) Run(ctx context.Context) error {
	switch {
	case c.Pattern == "" && (c.Undo || c.Idle != nil):
		return errors.New("--idle and --undo need a pattern, such as 'atlas/bots/*'")
	case c.Undo:
		return c.editAccess(ctx, access.Edit{Action: access.Unexpire, Pattern: c.Pattern})
	case c.Idle != nil:
		return c.editAccess(ctx, access.Edit{Action: access.Expire, Pattern: c.Pattern, Idle: c.Idle.Duration})
	case c.Pattern != "":
		return errors.New("say with --idle how long a branch may go without a move, such as --idle 14d")
	}
	known, err := c.readAccess(ctx)
	if err != nil {
		return err
	}
	return report(c.output, append([]access.Expiry{}, known.Expiries...), func(w io.Writer) {
		if len(known.Expiries) == 0 {
			fmt.Fprintln(w, "Nothing expires.")
		}
		for _, rule := range known.Expiries {
			idle, _ := config.Duration{Duration: rule.Idle}.MarshalText() // it never fails
			fmt.Fprintf(w, "%s --idle %s\n", rule.Pattern, idle)
		}
	})
}
