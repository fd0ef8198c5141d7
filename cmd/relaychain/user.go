package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type userCmd struct {
	Add    userAddCmd    `cmd:"" help:"Add a user."`
	Passwd userPasswdCmd `cmd:"" help:"Change a password, which ends that user's sessions."`
	Remove userRemoveCmd `cmd:"" help:"Remove a user, and end that user's sessions."`
	Grant  userGrantCmd  `cmd:"" help:"Give a user of the cluster a role on a database, or on some of its branches and tags."`
	Revoke userRevokeCmd `cmd:"" help:"Take a grant back."`
	Limit  userLimitCmd  `cmd:"" help:"Bound the connections and statements of a user of the cluster, on each node."`
	Import userImportCmd `cmd:"" help:"Add the accounts of a users file to the cluster, with their roles and passwords."`
	List   userListCmd   `cmd:"" help:"List the users and their roles."`
}

func (*userCmd) Help() string {
	return `SQL, HTTP and the Dolt remote share these users. Those of the cluster travel in the log, so a change reaches
every node. With --users, the commands change one node's own file instead, which is for emergencies. Passwords are read
from the terminal or standard input.

Example:

  relaychain user add --node 127.0.0.1:7400 tiles --role read-only`
}

// editAccess changes the cluster's users or protections.
func (r remote) editAccess(ctx context.Context, edit access.Edit) error {
	client, err := r.ProvideVoter(ctx)
	if err != nil {
		return err
	}
	edited, err := client.EditAccess(ctx, edit)
	if err != nil {
		return err
	}
	return report(r.output, edited, func(w io.Writer) {
		wider := edited.Outranked
		if wider != nil && edit.Action == access.Grant {
			fmt.Fprintf(w, "Recorded at position %d, but this grant changes nothing, since grants only add.\n",
				edited.Position)
		} else {
			fmt.Fprintf(w, "Done. It holds from position %d on.\n", edited.Position)
		}
		if wider != nil {
			fmt.Fprintf(w, "%s still has %s there, by the grant on %q. To give less, revoke or lower that one.\n",
				edit.User, wider.Role, wider.Pattern)
		}
		if edited.AlsoOwn {
			fmt.Fprintf(w,
				"The primary's own users file also has %s. That account is unchanged, and still gets in.\n", edit.User)
		}
		if edited.MatchesNothing {
			fmt.Fprintf(w, "No branch or tag matches %q yet. Patterns look like atlas, atlas/main or atlas/bots/*.\n",
				edit.Pattern)
		}
		if edit.Action == access.AddUser && edit.Role == access.None {
			fmt.Fprintf(w, "%s can read nothing until `relaychain user grant` gives a role.\n", edit.User)
		}
	})
}

func (r remote) readAccess(ctx context.Context) (httpapi.Access, error) {
	client, err := r.ProvideClient()
	if err != nil {
		return httpapi.Access{}, err
	}
	return client.Access(ctx)
}

// usersCmd is what the commands share that work on either the cluster or a file.
type usersCmd struct {
	remote
	Users string `type:"local" placeholder:"FILE" env:"RELAYCHAIN_USERS" help:"Work on this users file of a node, and not on the cluster."`
}

// AfterApply lets --node prevail over a file that only the environment names.
func (c *usersCmd) AfterApply(parsed *kong.Context) error {
	given := func(name string) bool {
		return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name })
	}
	if given("node") && given("users") {
		return errors.New("give --node for the users of the cluster, or --users for a node's own file, but not both")
	} else if given("node") {
		c.Users = ""
	}
	return nil
}

func (c usersCmd) change(ctx context.Context, edit access.Edit) error {
	if edit.Action != access.RemoveUser {
		password, err := readPassword(ctx)
		if err != nil {
			return err
		}
		if edit.Hash, err = access.Hash(password); err != nil {
			return err
		}
	}
	if c.Users == "" {
		return c.editAccess(ctx, edit)
	}
	if err := access.Update(c.Users, edit); err != nil {
		return err
	}
	return c.listFile()
}

func (c usersCmd) listFile() error {
	file, err := access.ReadFile(c.Users)
	if err != nil {
		return err
	}
	roles := map[string]access.Role{}
	for name, user := range file.Users {
		roles[name] = user.Role
	}
	return report(c.output, roles, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(roles)) {
			fmt.Fprintf(w, "%-10s  %s\n", roles[name], name)
		}
	})
}

type userAddCmd struct {
	usersCmd
	Name string      `arg:""`
	Role access.Role `placeholder:"ROLE" help:"The role on everything: monitor, read-only, read-write or admin. Without it, a user of the cluster has only later grants, and one in a file is read-only."`
}

func (*userAddCmd) Help() string {
	return "Example:\n\n  relaychain user add --node 127.0.0.1:7400 editor --role read-write < password.txt"
}

func (c *userAddCmd) Run(ctx context.Context) error {
	return c.change(ctx, access.Edit{Action: access.AddUser, User: c.Name, Role: c.Role})
}

type userPasswdCmd struct {
	usersCmd
	Name string `arg:""`
}

func (*userPasswdCmd) Help() string {
	return "Example:\n\n  relaychain user passwd --users atlas/users.toml root"
}

func (c *userPasswdCmd) Run(ctx context.Context) error {
	return c.change(ctx, access.Edit{Action: access.SetPassword, User: c.Name})
}

type userRemoveCmd struct {
	usersCmd
	Name string `arg:""`
}

func (*userRemoveCmd) Help() string {
	return "Example:\n\n  relaychain user remove --node 127.0.0.1:7400 editor"
}

func (c *userRemoveCmd) Run(ctx context.Context) error {
	return c.change(ctx, access.Edit{Action: access.RemoveUser, User: c.Name})
}

type userGrantCmd struct {
	remote
	Name    string         `arg:""`
	Pattern access.Pattern `arg:"" help:"DATABASE or DATABASE/PATTERN. A * stands for any run of characters."`
	Role    access.Role    `required:"" placeholder:"ROLE" help:"read-only or read-write; for whole databases admin; for * also monitor."`
}

func (*userGrantCmd) Help() string {
	return `Grants only add: of those that match a ref, the highest role holds. A new grant on the same pattern replaces
the old one.

Example:

  relaychain user grant --node 127.0.0.1:7400 bot 'atlas/bots/*' --role read-write`
}

func (c *userGrantCmd) Run(ctx context.Context) error {
	return c.editAccess(ctx, access.Edit{Action: access.Grant, User: c.Name, Pattern: c.Pattern, Role: c.Role})
}

type userRevokeCmd struct {
	remote
	Name    string         `arg:""`
	Pattern access.Pattern `arg:"" help:"The grant's pattern. That of the role on everything is *."`
}

func (*userRevokeCmd) Help() string {
	return "Example:\n\n  relaychain user revoke --node 127.0.0.1:7400 bot 'atlas/bots/*'"
}

func (c *userRevokeCmd) Run(ctx context.Context) error {
	return c.editAccess(ctx, access.Edit{Action: access.Revoke, User: c.Name, Pattern: c.Pattern})
}

type userLimitCmd struct {
	remote
	Name        string           `arg:""`
	Connections *int             `placeholder:"N" help:"The most SQL connections and requests for the change feed."`
	Running     *int             `placeholder:"N" help:"The most statements that run at once."`
	Timeout     *config.Duration `placeholder:"DURATION" help:"The longest that a statement may take."`
}

func (*userLimitCmd) Help() string {
	return `A limit that is not given stays as it is, and 0 takes one away.

Example:

  relaychain user limit --node 127.0.0.1:7400 tiles --connections 50 --running 4 --timeout 30s`
}

func (c *userLimitCmd) Run(ctx context.Context) error {
	limits := access.NewLimits{Connections: c.Connections, Running: c.Running}
	if c.Timeout != nil {
		limits.Timeout = &c.Timeout.Duration
	}
	return c.editAccess(ctx, access.Edit{Action: access.Limit, User: c.Name, NewLimits: limits})
}

type userImportCmd struct {
	remote
	File string `type:"local" arg:"" help:"The users file, which stays as it is."`
}

func (*userImportCmd) Help() string {
	return `It skips accounts without a password, and names that the cluster has. Afterwards remove the accounts from
the nodes' files.

Example:

  relaychain user import --node 127.0.0.1:7400 atlas/users.toml`
}

func (c *userImportCmd) Run(ctx context.Context, client voterClient) error {
	file, err := access.ReadFile(c.File)
	if err != nil {
		return err
	}
	known, err := client.Access(ctx)
	if err != nil {
		return err
	}
	added := []string{}
	var ended []string
	for _, name := range slices.Sorted(maps.Keys(file.Users)) {
		user := file.Users[name]
		if user.Hash == "" || known.Users[name] != nil {
			continue
		}
		edit := access.Edit{Action: access.AddUser, User: name, Hash: user.Hash, Role: user.Role}
		switch _, err := client.EditAccess(ctx, edit); {
		case err == nil:
			added = append(added, name)
		case errors.Is(err, access.ErrEnded):
			ended = append(ended, name)
		default:
			return err
		}
	}
	return report(c.output, added, func(w io.Writer) {
		fmt.Fprintf(w, "Added %d of %d accounts: %s\n", len(added), len(file.Users), console.Names(added))
		if ended != nil {
			fmt.Fprintf(w, "Skipped, since the cluster has removed them: %s. Take them out of the file.\n",
				console.Names(ended))
		}
		if len(added)+len(ended) < len(file.Users) {
			fmt.Fprintln(w, "The others have no password, or the cluster has their names already.")
		}
	})
}

type userListCmd struct{ usersCmd }

func (*userListCmd) Help() string {
	return "Example:\n\n  relaychain user list --node 127.0.0.1:7400"
}

func (c *userListCmd) Run(ctx context.Context) error {
	if c.Users != "" {
		return c.listFile()
	}
	known, err := c.readAccess(ctx)
	if err != nil {
		return err
	}
	return report(c.output, known, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(known.Users)) {
			grants := known.Users[name]
			if len(grants) == 0 {
				fmt.Fprintf(w, "%-16s  no grants\n", name)
			}
			for _, pattern := range slices.Sorted(maps.Keys(grants)) {
				fmt.Fprintf(w, "%-16s  %-10s  %s\n", name, grants[pattern], pattern)
			}
			if limits, has := known.Limits[name]; has {
				fmt.Fprintf(w, "%-16s  %-10s  --connections %d --running %d --timeout %s\n",
					name, "limit", limits.Connections, limits.Running, limits.Timeout)
			}
		}
		fmt.Fprintf(w, "In this node's own file: %s\n", cmp.Or(strings.Join(known.Own, " "), "nobody"))
	})
}
