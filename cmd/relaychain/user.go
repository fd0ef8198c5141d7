package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"github.com/relaychain/relaychain/internal/model/access"
)

type userCmd struct {
	Add    userAddCmd    `cmd:"" help:"Add a user."`
	Passwd userPasswdCmd `cmd:"" help:"Change a password, which ends that user's sessions."`
	Remove userRemoveCmd `cmd:"" help:"Remove a user, and end that user's sessions."`
	List   userListCmd   `cmd:"" help:"List the users and their roles."`
}

func (*userCmd) Help() string {
	return `SQL, HTTP and the Dolt remote share these users. A node takes up a change to its users file within about a second; copy the file to your other machines. Passwords are read from the terminal or standard input.

Example:

  relaychain user add --users atlas/users.toml tiles --role read-only`
}

// usersFile is what the user commands share.
type usersFile struct {
	Users string `required:"" placeholder:"FILE" env:"RELAYCHAIN_USERS" help:"The users file."`
	output
}

func (c usersFile) update(change func(*access.File) error) error {
	if err := access.Update(c.Users, change); err != nil {
		return err
	}
	return c.list()
}

func (c usersFile) list() error {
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
	usersFile
	Name string      `arg:""`
	Role access.Role `default:"read-only" help:"read-only, read-write or admin."`
}

func (*userAddCmd) Help() string {
	return "Example:\n\n  relaychain user add --users atlas/users.toml editor --role read-write < password.txt"
}

func (c *userAddCmd) Run(ctx context.Context) error {
	password, err := readPassword(ctx)
	if err != nil {
		return err
	}
	return c.update(func(f *access.File) error { return f.Add(c.Name, c.Role, password) })
}

type userPasswdCmd struct {
	usersFile
	Name string `arg:""`
}

func (*userPasswdCmd) Help() string {
	return "Example:\n\n  relaychain user passwd --users atlas/users.toml root"
}

func (c *userPasswdCmd) Run(ctx context.Context) error {
	password, err := readPassword(ctx)
	if err != nil {
		return err
	}
	return c.update(func(f *access.File) error { return f.SetPassword(c.Name, password) })
}

type userRemoveCmd struct {
	usersFile
	Name string `arg:""`
}

func (*userRemoveCmd) Help() string {
	return "Example:\n\n  relaychain user remove --users atlas/users.toml editor"
}

func (c *userRemoveCmd) Run() error {
	return c.update(func(f *access.File) error { return f.Remove(c.Name) })
}

type userListCmd struct{ usersFile }

func (*userListCmd) Help() string {
	return "Example:\n\n  relaychain user list --users atlas/users.toml"
}

func (c *userListCmd) Run() error { return c.list() }

func readPassword(ctx context.Context) (password string, err error) {
	if stdin := int(os.Stdin.Fd()); term.IsTerminal(stdin) {
		password, err = askPassword(stdin)
	} else if password, err = bufio.NewReader(io.LimitReader(os.Stdin, 1024)).ReadString('\n'); errors.Is(err, io.EOF) {
		err = nil
	}
	password = strings.TrimRight(strings.TrimPrefix(password, "\ufeff"), "\r\n")
	if err == nil && password == "" {
		err = errors.New("no password was given; type one, or pass it on standard input")
	}
	return password, errors.Join(err, ctx.Err())
}

// askPassword puts the terminal in raw mode, where an interrupt ends the input and leaves echo on afterwards.
func askPassword(fd int) (string, error) {
	before, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	defer func() { _ = term.Restore(fd, before) }()
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "")
	password, err := terminal.ReadPassword("Password: ")
	if err != nil {
		return "", err
	}
	if again, err := terminal.ReadPassword("Again: "); err != nil || again != password {
		return "", errors.New("the passwords differ")
	}
	return password, nil
}
