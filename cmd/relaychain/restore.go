package main

import (
	"context"

	"github.com/relaychain/relaychain/internal/cli/bucket"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type restoreCmd struct {
	URL string `arg:"" name:"url" help:"s3://BUCKET/PATH for the backup there with the highest position, or the URL of one that seed has printed."`
	Dir string `type:"local" arg:"" help:"An absent or empty directory on this machine."`
	output
}

func (*restoreCmd) Help() string {
	return `Checks every file and every chunk against its hash. The result is what seed makes: a data directory for a new
node, for promote, or for serve --backup. It needs no running node. The files of a damaged backup are left in
DIR/damaged. An interrupted restore leaves no data directory, and the same command goes on with what had arrived.

` + bucketHelp + `

Example:

  relaychain restore s3://backups/atlas atlas/replica-9/data`
}

const bucketHelp = `A bucket's keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or else from ~/.aws/credentials.
AWS_ENDPOINT_URL names another server than Amazon's.`

func (c *restoreCmd) Run(ctx context.Context) error {
	restored, err := withBar("restoring", func(progress func(httpapi.Progress)) (httpapi.Seeded, error) {
		return bucket.Restore(ctx, c.URL, c.Dir, progress)
	})
	if err != nil {
		return err
	}
	return reportSeed(c.output, restored, restored, "")
}
