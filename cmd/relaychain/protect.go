package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/model/access"
)

type protectCmd struct {
	remote
	Pattern access.Pattern `arg:"" optional:"" help:"DATABASE/PATTERN, where * stands for any run of characters. Without it, list the protections."`
	Undo    bool           `help:"Take the protection away."`
}

func (*protectCmd) Help() string {
	return `Nobody can delete, rename or move by force a branch or tag that matches, nor drop its database: no admin,
push, backup or mirror. Such refs can still be created, and branches can move forward.

Example:

  relaychain protect --node 127.0.0.1:7400 'atlas/release/*'`
}

func (c *protectCmd) Run(ctx context.Context) error {
	switch {
	case c.Pattern != "" && c.Undo:
		return c.editAccess(ctx, access.Edit{Action: access.Unprotect, Pattern: c.Pattern})
	case c.Pattern != "":
		return c.editAccess(ctx, access.Edit{Action: access.Protect, Pattern: c.Pattern})
	case c.Undo:
		return errors.New("--undo needs the pattern that is protected")
	}
	known, err := c.readAccess(ctx)
	if err != nil {
		return err
	}
	return report(c.output, append([]access.Pattern{}, known.Protected...), func(w io.Writer) {
		if len(known.Protected) == 0 {
			fmt.Fprintln(w, "Nothing is protected.")
		}
		for _, pattern := range known.Protected {
			fmt.Fprintln(w, pattern)
		}
	})
}
