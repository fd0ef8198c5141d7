package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/relaychain/relaychain/internal/httpapi"
	"github.com/relaychain/relaychain/internal/operate"
)

// remote holds the flags of a command that calls a running node.
type remote struct {
	Node     string `placeholder:"HOST:PORT" default:"127.0.0.1:7400" env:"RELAYCHAIN_NODE" help:"A node's HTTP address, or the directory with its configuration."`
	User     string `default:"root" env:"RELAYCHAIN_USER" help:"The user to log in as."`
	Password string `env:"RELAYCHAIN_PASSWORD" help:"That user's password."`
	CA       string `name:"ca" placeholder:"FILE" env:"RELAYCHAIN_CA" help:"The cluster's ca.pem, for TLS."`
}

func (r remote) login() httpapi.Login {
	return httpapi.Login{User: r.User, Password: r.Password, Authority: r.CA}
}

func (r remote) client() (*httpapi.Client, error) { return operate.Connect(r.Node, r.login()) }

// voter returns a client for a primary, whatever the role of the node that was named.
func (r remote) voter(ctx context.Context) (*httpapi.Client, error) {
	client, err := r.client()
	if err != nil {
		return nil, err
	}
	return operate.Voter(ctx, client, "")
}

// output holds the flag that chooses between text for people and JSON.
type output struct {
	JSON bool `name:"json" help:"Print JSON."`
}

// report prints value as one line of JSON, or has text print it.
func report[T any](o output, value T, text func(w io.Writer)) error {
	if o.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	w := bufio.NewWriter(os.Stdout)
	text(w)
	return w.Flush()
}

// newBar returns a progress bar that shows only on a terminal. With a total of -1 it is a spinner.
func newBar(total int64, label string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(label),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	)
}

// withBar shows the progress of work.
func withBar[T any](label string, work func(progress func(httpapi.Progress)) (T, error)) (T, error) {
	bar := newBar(-1, label)
	defer func() { _ = bar.Finish() }()
	return work(func(p httpapi.Progress) {
		if p.Total > 0 {
			bar.ChangeMax64(int64(p.Total))
			_ = bar.Set64(int64(min(p.Done, p.Total-1))) // a full bar would not move again
		}
	})
}
