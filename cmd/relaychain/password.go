package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// readPassword asks twice on a terminal, and otherwise takes the first line of standard input.
func readPassword(ctx context.Context) (password string, err error) {
	if stdin := int(os.Stdin.Fd()); term.IsTerminal(stdin) {
		password, err = askPassword(stdin)
	} else if password, err = bufio.NewReader(io.LimitReader(os.Stdin, 1024)).ReadString('\n'); errors.Is(err, io.EOF) {
		err = nil
	}
	password = strings.TrimRight(strings.TrimPrefix(password, "\ufeff"), "\r\n")
	if err == nil && password == "" {
		err = errors.New("no password was given; type one, or pass it on standard input " +
			"(--password is the one that you log in with)")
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
