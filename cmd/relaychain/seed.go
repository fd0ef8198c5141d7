package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"github.com/relaychain/relaychain/internal/cli/bucket"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type seedCmd struct {
	remote
	Dir    string  `arg:"" help:"An absent or empty directory that both this command and the node see, or s3://BUCKET/PATH."`
	At     *string `placeholder:"WHEN" help:"Copy an earlier moment: a position, a time such as 2027-01-05T14:30:00Z, or how long ago, such as 10m or 1d."`
	Unseen bool    `help:"The directory is one that only the node sees, as on another machine. Nothing then checks where the copy is, or that it lasts."`
}

func (*seedCmd) Help() string {
	return `The copy is a whole data directory at one position. On the node's own filesystem it is made of hard links,
and takes almost no space. For a backup, then copy it to another disk. With --at it is written afresh, and has only
what the branches and tags reached at that moment. Every copy is checked and repaired as by verify, and takes as long.

The node writes the copy, so run this on its machine. A path that leads the node elsewhere than this command, as /tmp
and /var/tmp do under the systemd unit, is refused.

A bucket gets only the files that earlier backups under the same path lack. They pass through this command, so run it
near the node. ` + bucketHelp + `

Exit code: 0 if the copy was made, 2 if it was made of a node that is cut off, stopped or removed and so may be far behind,
or if the bucket's path has backups of a later epoch, 1 if it was not made, or has damage that no node could repair.

Examples:

  relaychain seed --node 127.0.0.1:7400 atlas/replica-9/data
  relaychain seed --node 127.0.0.1:7400 /backups/monday
  relaychain seed --node 127.0.0.1:7400 --at 2027-01-01T17:00:00Z /backups/friday
  relaychain seed --node 127.0.0.1:7400 s3://backups/atlas`
}

// Validate is called by kong.
func (c *seedCmd) Validate() error {
	switch {
	case !bucket.IsURL(c.Dir):
		return config.CheckLocalPath(c.Dir)
	case c.Unseen:
		return errors.New("--unseen is for a directory, and not for a bucket")
	}
	return nil
}

func (c *seedCmd) Run(ctx context.Context, client *httpapi.Client) (err error) {
	var request httpapi.SeedRequest
	if c.At != nil {
		if request.Moment, err = parseMoment("--at", *c.At); err != nil {
			return err
		}
	}
	if bucket.IsURL(c.Dir) {
		return c.upload(ctx, client, request.Moment)
	}
	if request.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	seeded, err := withBar("copying", func(progress func(httpapi.Progress)) (httpapi.Seeded, error) {
		if c.Unseen {
			return client.SeedWith(ctx, request, progress)
		}
		return operate.Seed(ctx, client, request, progress)
	})
	switch {
	case errors.Is(err, operate.ErrUnseen):
		return fmt.Errorf("%w. Name a directory that both see, or a bucket. If you mean the node's own, add --unseen", err)
	case err != nil:
		return err
	case c.Unseen:
		return reportSeed(c.output, seeded, seeded, "That is the node's own path, and this command has not seen the copy.\n")
	}
	return reportSeed(c.output, seeded, seeded, "")
}

func (c *seedCmd) upload(ctx context.Context, client *httpapi.Client, at httpapi.Moment) error {
	done, err := withBar("uploading", func(progress func(httpapi.Progress)) (bucket.Uploaded, error) {
		return bucket.Upload(ctx, client, at, c.Dir, progress)
	})
	if err != nil {
		return err
	}
	return reportSeed(c.output, done, done.Seeded, fmt.Sprintf("The bucket lacked %s of its %s.\n",
		humanize.IBytes(uint64(done.SentBytes)), humanize.IBytes(uint64(done.Bytes))))
}

// reportSeed prints a result that includes a seed, with more lines for people.
func reportSeed[T any](o output, result T, seeded httpapi.Seeded, more string) error {
	if seeded.Damage != "" {
		return fmt.Errorf("%s has what the node has, but is damaged, and so is no backup: %s", seeded.Dir, seeded.Damage)
	}
	holds := "holds the data"
	if seeded.Partial {
		holds = "is no backup: like its node, it holds only a part of the data"
	}
	err := report(o, result, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s at position %d.\n%s", seeded.Dir, holds, seeded.Position, more)
		if seeded.Outdated != "" {
			fmt.Fprintf(w, "It may lack later changes, since %s.\n", seeded.Outdated)
		}
	})
	if err == nil && (seeded.Outdated != "" || seeded.Partial) {
		return errUnhealthy
	}
	return err
}
