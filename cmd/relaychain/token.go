package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type tokenCmd struct {
	remote
	List     bool            `help:"Make none, and list those that are valid."`
	TTL      config.Duration `name:"ttl" default:"1h" placeholder:"DURATION" help:"How long the token works, up to a year."`
	Upstream []string        `placeholder:"NAME" help:"A relay or primary to follow. May be repeated. Without it, each replica takes the two nearest relays."`
}

func (*tokenCmd) Help() string {
	return `Any number of machines can give the token to "relaychain join" until it expires. Whoever has it can read all
data, so keep it secret. To revoke it, forget its ID. It also ends when its maker is removed, is no longer an admin,
or gets a new password.

Examples:

  relaychain token --node 127.0.0.1:7400 --ttl 10m
  relaychain token --node 127.0.0.1:7400 --list`
}

func (c *tokenCmd) Run(ctx context.Context, client voterClient) error {
	if c.List {
		tokens, err := client.Tokens(ctx)
		if err != nil {
			return err
		}
		return report(c.output, tokens, func(w io.Writer) { console.Tokens(w, tokens) })
	}
	token, err := client.Token(ctx, httpapi.TokenRequest{Lifetime: c.TTL.Duration, Upstreams: c.Upstream})
	if err != nil {
		return err
	}
	return report(c.output, token, func(w io.Writer) {
		fmt.Fprintf(os.Stderr, "This token works until %s, or until: relaychain forget %s\n"+
			"On each new machine, run: relaychain join TOKEN\n",
			token.Expires.Format(time.RFC3339), token.ID)
		fmt.Fprintln(w, token.Token)
	})
}
