// Command relaychain-check records what clients get from a running cluster, and judges that against the promises. It
// also has the benchmark.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
)

const description = `Checks a cluster's promises from outside, while you make its nodes fail, or measures it.

Example: relaychain-check run --cluster /tmp/atlas/cluster.json --duration 5m record.gz

It exits with 0 only if the record has no violation.`

type commands struct {
	Run   runCommand   `cmd:"" help:"Write to a new database, read it from every node, and judge the record."`
	Judge judgeCommand `cmd:"" help:"Judge a record again."`
	Bench benchCommand `cmd:"" help:"Measure a cluster under load, checking every answer."`
}

type output struct {
	JSON bool `help:"Print the report as JSON."`
}

type runCommand struct {
	Record       string        `arg:"" help:"The file to make: gzipped lines of JSON."`
	Cluster      string        `required:"" type:"existingfile" help:"The cluster.json that lists the nodes."`
	User         string        `default:"root" help:"A user who may write."`
	Password     string        `env:"RELAYCHAIN_PASSWORD"`
	CA           string        `name:"ca" type:"existingfile" help:"The certificate to trust. It turns TLS on."`
	MaxStaleness time.Duration `default:"30s" help:"The highest max_staleness of any node."`
	Duration     time.Duration `default:"1m" help:"How long the churn lasts. An interrupt ends it early."`
	Settle       time.Duration `default:"3m" help:"How long the nodes then have to recover from the last fault."`
	Gone         []string      `help:"Nodes that will be destroyed, and need not recover."`
	Branches     int           `default:"1000" help:"Branches to make first."`
	Writes       int           `default:"50" help:"Writes a second."`
	Reads        int           `default:"1000" help:"Reads a second, over all nodes."`
	Queries      int           `help:"Plain lookups a second beside the reads, over all replicas."`
	Consumers    int           `default:"4" help:"Feed consumers that move between nodes."`
	Releases     time.Duration `help:"Also import, merge and tag tables, this far apart. It needs an admin."`
	Accepting    []string      `help:"Followers with accept_writes, which then get half of the writes."`
	Tellers      int           `help:"Clients that write to one branch at once, with locks and keys."`
	LargestMiB   int           `name:"largest-mib" help:"Also make commits of every size up to this many MiB."`
	Users        bool          `help:"Also add and remove users and protections. It needs --ca, and an admin."`
	Undone       int           `help:"Also delete branches, up to this many at once, and undo that. It needs an admin."`
	Seed         uint64        `default:"1"`
	output
}

func (c *runCommand) Run() error {
	manifest, err := localcluster.ReadManifest(c.Cluster)
	if err != nil {
		return err
	}
	churning, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var releases *workload.Releases
	if c.Releases > 0 {
		releases = &workload.Releases{Pause: c.Releases}
	}
	var authority string
	if c.Users {
		if c.CA == "" {
			return errors.New("--users needs --ca, since a password travels only over TLS")
		}
		authority = c.CA
	}
	run, err := workload.Start(churning, workload.Options{
		Nodes: manifest.Nodes, Login: httpapi.Login{User: c.User, Password: c.Password, Authority: c.CA},
		Record: c.Record, MaxStaleness: c.MaxStaleness, Branches: c.Branches,
		WritesPerSecond: c.Writes, ReadsPerSecond: c.Reads, Consumers: c.Consumers, Releases: releases, Seed: c.Seed,
		Accepting: c.Accepting,
		Tellers:   c.Tellers, LargestCommit: c.LargestMiB << 20, OwnBounds: true, QueriesPerSecond: c.Queries,
		Authority: authority, Undone: c.Undone,
	})
	if err != nil {
		return err
	}
	slog.Info("recording; faults may start",
		"database", run.Database(), "nodes", len(manifest.Nodes), "for", c.Duration)
	select {
	case <-time.After(c.Duration):
	case <-churning.Done():
	}
	stop()

	slog.Info("waiting for every node to serve the last write", "position", run.Confirmed(), "at_most", c.Settle)
	settling, cancel := context.WithTimeout(context.Background(), c.Settle)
	defer cancel()
	return c.print(run.Finish(settling, c.Gone...))
}

type judgeCommand struct {
	Record string `arg:"" type:"existingfile"`
	Faults string `type:"existingfile" help:"The faults and their times, to judge refusals by."`
	output
}

func (c *judgeCommand) Run() (err error) {
	var strikes []checker.Strike
	if c.Faults != "" {
		if strikes, err = checker.ReadStrikes(c.Faults); err != nil {
			return err
		}
	}
	return c.print(checker.JudgeFile(c.Record, strikes))
}

func (o output) print(report *checker.Report, err error) error {
	switch {
	case err != nil:
		return err
	case o.JSON:
		err = json.NewEncoder(os.Stdout).Encode(report)
	default:
		_, err = fmt.Print(report)
	}
	if report.Violations() > 0 {
		return fmt.Errorf("%d violations", report.Violations())
	}
	return err
}

func main() {
	parsed := kong.Parse(&commands{}, kong.Name("relaychain-check"), kong.Description(description))
	parsed.FatalIfErrorf(parsed.Run())
}
