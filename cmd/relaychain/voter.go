package main

import (
	"context"
	"fmt"
	"io"

	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
)

type voterCmd struct {
	Add     voterAddCmd     `cmd:"" help:"Add a primary, which votes once it has caught up."`
	Replace voterReplaceCmd `cmd:"" help:"Give one primary's vote to another, once that has caught up."`
	Remove  voterRemoveCmd  `cmd:"" help:"Take a primary out of the group."`
	Lead    voterLeadCmd    `cmd:"" help:"Hand the lead over to a primary. No write fails."`
	Vouch   voterVouchCmd   `cmd:"" help:"Let a group that waits for other nodes after a reboot go on without them."`
}

func (*voterCmd) Help() string {
	return `A new primary first needs a configuration and a certificate from "relaychain init".

Example:

  relaychain voter replace --node 127.0.0.1:7400 primary-2 primary-4 10.0.0.4:7401`
}

func (r remote) changeVoters(ctx context.Context, request httpapi.VoterRequest) error {
	client, err := r.ProvideClient()
	if err != nil {
		return err
	}
	// A voter would not hear the outcome of its own removal, so another is asked. It can begin its own replacement.
	voter, err := operate.Voter(ctx, client, request.Remove)
	if err != nil && request.Add != "" {
		voter, err = operate.Voter(ctx, client, "")
	}
	if err != nil {
		return err
	}
	voters, err := withBar("changing the group", func(func(httpapi.Progress)) ([]primary.Voter, error) {
		return voter.ChangeVoters(ctx, request)
	})
	if err != nil {
		return err
	}
	return report(r.output, voters, func(w io.Writer) {
		fmt.Fprintln(w, "The primary group is now as follows. A new member votes once it has caught up.")
		for _, member := range voters {
			fmt.Fprintf(w, "  %s at %s\n", member.Name, member.Address)
		}
	})
}

type newVoter struct {
	Name    string `arg:"" help:"The new primary's name."`
	Address string `arg:"" help:"Its peer address, HOST:PORT."`
}

type voterAddCmd struct {
	remote
	newVoter
}

func (*voterAddCmd) Help() string {
	return "Example:\n\n  relaychain voter add primary-4 10.0.0.4:7401"
}

func (c *voterAddCmd) Run(ctx context.Context) error {
	return c.changeVoters(ctx, httpapi.VoterRequest{Add: c.Name, Address: c.Address})
}

type voterReplaceCmd struct {
	remote
	Old string `arg:"" help:"The primary that leaves."`
	newVoter
}

func (*voterReplaceCmd) Help() string {
	return "Example:\n\n  relaychain voter replace primary-2 primary-4 10.0.0.4:7401"
}

func (c *voterReplaceCmd) Run(ctx context.Context) error {
	return c.changeVoters(ctx, httpapi.VoterRequest{Add: c.Name, Address: c.Address, Remove: c.Old})
}

type voterRemoveCmd struct {
	remote
	Name string `arg:"" help:"The primary that leaves."`
}

func (*voterRemoveCmd) Help() string { return "Example:\n\n  relaychain voter remove primary-2" }

func (c *voterRemoveCmd) Run(ctx context.Context) error {
	return c.changeVoters(ctx, httpapi.VoterRequest{Remove: c.Name})
}

type voterLeadCmd struct {
	remote
	Name string `arg:"" help:"The primary that is to lead."`
}

func (*voterLeadCmd) Help() string {
	return `The primary keeps the lead until it stops or fails, or another would do much better.

Example:

  relaychain voter lead primary-2`
}

func (c *voterLeadCmd) Run(ctx context.Context, client *httpapi.Client) error {
	voter, err := operate.Voter(ctx, client, "")
	if err != nil {
		return err
	}
	lead, err := voter.HandOver(ctx, c.Name)
	if err != nil {
		return err
	}
	return report(c.output, lead, func(w io.Writer) { fmt.Fprintf(w, "%s leads the primary group.\n", lead.Leader) })
}

type voterVouchCmd struct{ remote }

func (*voterVouchCmd) Help() string {
	return `You vouch that the primaries' disks were not put back to an earlier state. If they were, confirmed writes are lost
and their positions are used again: promote the most advanced node instead. Name any primary, and an account of its own
users file.

Example:

  relaychain voter vouch --node 127.0.0.1:7400`
}

func (c *voterVouchCmd) Run(ctx context.Context, client *httpapi.Client) error {
	voters, err := client.Vouch(ctx)
	if err != nil {
		return err
	}
	return report(c.output, voters, func(w io.Writer) { fmt.Fprintln(w, "The primary group goes on.") })
}
