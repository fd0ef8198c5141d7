package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type mirrorCmd struct {
	remote
	Source         string           `arg:"" optional:"" name:"source-url" help:"http(s)://[USER@]HOST:PORT/DATABASE, or a file:// remote on the primary's machine."`
	Database       string           `arg:"" optional:"" help:"Its name in the cluster."`
	Follow         bool             `short:"f" help:"After the first copy, have the primary keep it equal to the source, and refuse other writes."`
	Yes            bool             `help:"Go ahead although the copy deletes, forces or brings back refs. Without it they are listed, and nothing changes."`
	Stop           string           `placeholder:"DATABASE" help:"End a mirror. The database stays as it is, and takes writes again."`
	MaxStaleness   *config.Duration `placeholder:"DURATION" help:"How long the mirror is served without its source; 0 is the leader's max_staleness. With only a database, it changes that mirror."`
	SourcePassword string           `env:"DOLT_REMOTE_PASSWORD" help:"The password of the user in the URL."`
}

func (*mirrorCmd) Help() string {
	return `Makes a database's branches and tags equal to those of a Dolt remote, in one log entry. After an
interruption, the same command goes on where it stopped. Without arguments, it lists the mirrors.

Examples:

  relaychain mirror --node 127.0.0.1:7400 file:///backups/atlas atlas
  DOLT_REMOTE_PASSWORD=... relaychain mirror --node 127.0.0.1:7400 --follow http://reader@dolt-1:50051/atlas atlas
  relaychain mirror --node 127.0.0.1:7400 --max-staleness 2h atlas
  relaychain mirror --node 127.0.0.1:7400 --stop atlas`
}

// onlyBounds reports whether the one argument is a mirror's database, and no source.
func (c *mirrorCmd) onlyBounds() bool {
	return c.MaxStaleness != nil && c.Source != "" && !strings.Contains(c.Source, "/") &&
		c.Database == "" && c.Stop == "" && !c.Follow
}

func (c *mirrorCmd) Validate() error {
	switch copying := c.Source != "" || c.Follow; {
	case c.onlyBounds():
	case copying && (c.Database == "" || c.Stop != ""):
		return errors.New("give a source URL and a database, or --stop DATABASE, or nothing")
	case c.MaxStaleness == nil:
		return nil
	case !c.Follow:
		return errors.New("--max-staleness goes with --follow, or with only the database of a mirror")
	}
	return mirror.CheckBound(c.MaxStaleness.Duration)
}

func (c *mirrorCmd) Run(ctx context.Context, voter voterClient) error {
	switch {
	case c.onlyBounds():
		return c.bound(ctx, voter.Client)
	case c.Source != "":
		return c.copy(ctx, voter.Client)
	case c.Stop == "":
		return c.list(ctx, voter.Client)
	}
	request := mirror.Request{Database: c.Stop}
	stopped, err := httpapi.Operate[mirror.Request](ctx, voter.Client, "/v1/mirrors/stop", request, nil)
	if err != nil {
		return err
	}
	return report(c.output, stopped, func(w io.Writer) {
		fmt.Fprintf(w, "%s is no longer a mirror, and takes writes.\n", c.Stop)
	})
}

func (c *mirrorCmd) setBound(ctx context.Context, client *httpapi.Client, database string) (mirror.Bound, error) {
	request := mirror.Bound{Database: database, MaxStaleness: c.MaxStaleness.Duration}
	return httpapi.Operate[mirror.Bound](ctx, client, "/v1/mirrors/bound", request, nil)
}

func (c *mirrorCmd) bound(ctx context.Context, client *httpapi.Client) error {
	bound, err := c.setBound(ctx, client, c.Source)
	if err != nil {
		return err
	}
	return report(c.output, bound, func(w io.Writer) {
		limit := "the leader's max_staleness"
		if bound.MaxStaleness > 0 {
			limit = bound.MaxStaleness.String()
		}
		fmt.Fprintf(w, "%s is served for %s without its source.\n", bound.Database, limit)
		if bound.Stale {
			fmt.Fprintln(w, "It is still stale: its source has been gone for longer, or for an unknown time.")
		}
	})
}

func (c *mirrorCmd) copy(ctx context.Context, client *httpapi.Client) error {
	source, err := c.sourceURL(ctx, client)
	if err != nil {
		return err
	}
	request := mirror.Request{Database: c.Database, Source: source, Follow: c.Follow, Yes: c.Yes}
	result, err := withBar("copying chunks", func(progress func(httpapi.Progress)) (mirror.Result, error) {
		return httpapi.Operate[mirror.Result](ctx, client, "/v1/mirrors/copy", request, progress)
	})
	if err != nil {
		return err
	}
	if c.MaxStaleness != nil {
		if _, err := c.setBound(ctx, client, c.Database); err != nil {
			return fmt.Errorf("%s follows its source, but its max-staleness may not be set: %w", c.Database, err)
		}
	}
	return report(c.output, result, func(w io.Writer) {
		fmt.Fprintf(w, "%s equals %s at position %d: %d refs changed and %d chunks were copied, in %s.\n",
			result.Database, result.Source, result.Position, result.Changes, result.Chunks,
			result.Duration.Round(time.Millisecond))
		if result.Withheld != "" {
			fmt.Fprintf(w, "Except that %s.\n", result.Withheld)
		}
		if result.Following {
			fmt.Fprintln(w, "The primary now follows the source, until `relaychain mirror --stop`.")
		}
	})
}

// sourceURL completes the URL with what the primary cannot know: the working directory, and the password.
func (c *mirrorCmd) sourceURL(ctx context.Context, client *httpapi.Client) (string, error) {
	if path, isFile := strings.CutPrefix(c.Source, "file://"); isFile && !filepath.IsAbs(path) {
		path, err := filepath.Abs(path)
		if err == nil {
			err = operate.CheckSource(ctx, client, path, true)
		}
		return (&url.URL{Scheme: "file", Path: path}).String(), err
	}
	if u, err := url.Parse(c.Source); err == nil && u.Scheme == "file" && filepath.IsAbs(u.Path) {
		return c.Source, operate.CheckSource(ctx, client, filepath.Clean(u.Path), false)
	} else if err == nil && u.User != nil {
		if _, given := u.User.Password(); !given {
			u.User = url.UserPassword(u.User.Username(), c.SourcePassword)
			return u.String(), nil
		}
	}
	return c.Source, nil
}

func (c *mirrorCmd) list(ctx context.Context, client *httpapi.Client) error {
	mirrors, err := httpapi.Get[[]mirror.Status](ctx, client, "/v1/mirrors/list")
	if err != nil {
		return err
	}
	return report(c.output, mirrors, func(w io.Writer) {
		if len(mirrors) == 0 {
			fmt.Fprintln(w, "There are no mirrors.")
			return
		}
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "DATABASE\tSOURCE\tSTATE")
		for _, m := range mirrors {
			fmt.Fprintf(table, "%s\t%s\t%s", m.Database, m.Source, m.State)
			if !m.Synced.IsZero() {
				fmt.Fprintf(table, ", equal at position %d as of %s", m.Position, m.Synced.Format(time.RFC3339))
			}
			if m.Exact {
				fmt.Fprint(table, ", change by change")
			} else if !m.Synced.IsZero() {
				fmt.Fprint(table, ", by comparing states")
			}
			if m.Gap.Reason != "" {
				fmt.Fprintf(table, "; %q", m.Gap)
			}
			if m.ChunksKnown > 0 {
				fmt.Fprintf(table, ", %d of at least %d chunks", m.ChunksDone, m.ChunksKnown)
			}
			if m.Error != "" {
				fmt.Fprintf(table, ": %q", m.Error)
			}
			fmt.Fprintln(table)
		}
		_ = table.Flush() // w reports the error
	})
}
