package node

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/remote"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
)

// FailingMirror is the problem of a leader that cannot keep a database equal to its source.
const FailingMirror status.ProblemKind = "mirror"

// PushOnWrite is the problem of a node that a Dolt server tries to feed by @@dolt_replicate_to_remote.
const PushOnWrite status.ProblemKind = "push_on_write"

func (i *instance) pushProblems() (problems []status.Problem) {
	for _, database := range i.dolt.PushedOnWrite() {
		problems = append(problems, status.Problem{Kind: PushOnWrite, Detail: fmt.Sprintf(
			"%s has refused a Dolt server's push to %s by @@dolt_replicate_to_remote; follow that server with "+
				"`relaychain mirror --follow`", i.Config().Name, database)})
	}
	return problems
}

// gapShownFor is how long status reports a gap. The list of mirrors always has the latest.
const gapShownFor = time.Hour

// assembleDolt adds the Dolt remote and the mirrors.
func (i *instance) assembleDolt(cfg config.Node) {
	i.dolt = remote.NewServer(remote.Options{
		Node: bounded{i.replicator, i}, Users: i.users, Usage: &i.usage, Cluster: i.credentials.Cluster,
		Dir: filepath.Join(cfg.Data, "dolt"), Logger: i.logger, CheckPush: pushcheck.WithLandmarks,
		AwaitTurns: i.sql.AwaitTurns,
	})
	i.http.Divert(remote.Handles, i.dolt)
	i.closers = append(i.closers, i.dolt.Close)
	if i.group == nil {
		i.http.Handle("/v1/mirrors/", access.Admin, httpapi.Document(func(*http.Request) (struct{}, error) {
			return struct{}{}, refusalOf(http.StatusMisdirectedRequest, i.needGroup())
		}))
		return
	}
	i.assembleMirrors(mirror.NewRunner(mirror.Options{
		Node: i.group, Nodes: i.group.Cluster, Mirrors: i.group, Decisions: i.group, Voter: cfg.Name,
		Cluster: i.credentials.Cluster, Secret: i.credentials.GroupSecret,
		Dir: filepath.Join(cfg.Data, "mirror"), Logger: i.logger,
		Configured: func() map[string]string { return i.Config().Mirrors }, MaxStaleness: i.mirrorBound,
	}))
}

func (i *instance) assembleMirrors(runner *mirror.Runner) {
	i.tasks = append(i.tasks, runner.Run)
	i.mirrors = runner
	i.http.Handle("GET /v1/mirrors/list", access.Admin, httpapi.Document(func(*http.Request) ([]mirror.Status, error) {
		return runner.Statuses(), nil
	}))
	i.http.HandleCommand("POST /v1/mirrors/copy", i.http.WhileAdmin(httpapi.OperationWithProgress(
		func(ctx context.Context, request mirror.Request, progress func(httpapi.Progress)) (mirror.Result, error) {
			return runner.Copy(ctx, request, func(done, known uint64) {
				progress(httpapi.Progress{Done: done, Total: known})
			})
		})))
	i.http.HandleCommand("POST /v1/mirrors/bound", httpapi.Operation(
		func(ctx context.Context, bound mirror.Bound) (mirror.Bound, error) {
			return runner.SetBound(ctx, httpapi.RightsOf(ctx).Author, bound)
		}))
	i.http.HandleCommand("POST /v1/mirrors/stop", httpapi.Operation(
		func(ctx context.Context, request mirror.Request) (mirror.Request, error) {
			return mirror.Request{Database: request.Database}, runner.Stop(ctx, request.Database)
		}))
}

func (i *instance) mirrorBound() time.Duration {
	return max(i.config.Load().MaxStaleness.Duration, mirror.LeastStaleness)
}

func (i *instance) mirrorProblems() (problems []status.Problem) {
	if i.mirrors == nil {
		return nil
	}
	for _, m := range i.mirrors.Statuses() {
		about := m.Database
		_, stale := i.group.Decided().Stale[m.Database]
		if stale {
			about += " is stale, so its reads are refused"
		} else if m.Lost > mirror.LeastStaleness && m.Lost < m.MaxStaleness {
			about += fmt.Sprint(" is served for another ", (m.MaxStaleness - m.Lost).Round(time.Second))
		}
		if m.State == mirror.Failing || m.State == mirror.Paused {
			problems = append(problems, status.Problem{Kind: FailingMirror, Detail: about + ": " + m.Error})
		} else if m.Lag > i.mirrorBound() || stale && m.Lag > 0 {
			problems = append(problems, status.Problem{Kind: FailingMirror, Detail: fmt.Sprintf(
				"%s: the mirror is %s behind its source", about, m.Lag.Round(time.Second))})
		}
		if time.Since(m.Gap.Time) < gapShownFor {
			problems = append(problems,
				status.Problem{Kind: status.MirrorGap, Detail: m.Database + ": " + m.Gap.String()})
		}
	}
	return problems
}

func (s scraper) collectMirrors(out samples) {
	if s.mirrors == nil {
		return
	}
	for _, m := range s.mirrors.Statuses() {
		out.gauge("mirror_paused", "1 if the mirror waits for an operator.", oneIf(m.State == mirror.Paused),
			"database", m.Database)
		if m.MaxStaleness > 0 && s.group.Leading() {
			used := m.Lost.Seconds() / m.MaxStaleness.Seconds()
			_, stale := s.group.Decided().Stale[m.Database]
			out.gauge("mirror_max_staleness_seconds", "For how long the mirror is served without its source.",
				m.MaxStaleness.Seconds(), "database", m.Database)
			out.gauge("mirror_staleness_used_ratio", "The share of that time which has passed. From 1, reads are refused.",
				max(used, oneIf(stale)), "database", m.Database)
		}
		if m.Lag > 0 {
			const help = "Time since the database was last known to have every change of its source."
			out.gauge("mirror_lag_seconds", help, m.Lag.Seconds(), "database", m.Database)
		}
	}
}
