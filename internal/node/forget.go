package node

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

func (i *instance) forget(ctx context.Context, request httpapi.ForgetRequest) (result httpapi.Forgotten, err error) {
	if err := i.needGroup(); err != nil {
		return result, err
	}
	result.ForgetRequest = request
	entries, err := i.entriesFor(ctx, request)
	if err != nil {
		return result, err
	}
	change := i.group.Forget
	if request.Undo {
		change = i.readmit
	} else if isPattern(request.Name) { // none of its matches is a typo
		change = func(ctx context.Context, author reflog.Author, entry string) error {
			return i.group.Decide(ctx, author, decision.Edit{Forget: entry})
		}
	}
	for _, entry := range entries {
		if err := change(ctx, httpapi.RightsOf(ctx).Author, entry); err != nil {
			return result, err
		}
		pattern, _, isSweep := decision.ParseSweep(entry)
		if isSweep && (status.Transient(pattern) || decision.IsWide(entry)) {
			result.Patterns = append(result.Patterns, pattern)
		} else if !isSweep {
			result.Names = append(result.Names, entry)
		}
	}
	return result, nil
}

func (i *instance) readmit(ctx context.Context, author reflog.Author, entry string) error {
	decided, _, err := i.latestDecisions(ctx)
	if err != nil {
		return err
	}
	if reminder, isDue := decided.Forgotten.Reminder(entry); isDue {
		if err := i.group.Decide(ctx, author, decision.Edit{Forget: reminder}); err != nil {
			return err
		}
	}
	if tokens, revokesAll := decision.TokensOf(entry); revokesAll {
		if err := i.group.Decide(ctx, author, decision.Edit{Forget: tokens}); err != nil {
			return err
		}
	}
	return i.group.Readmit(ctx, author, entry)
}

func isPattern(name string) bool { return strings.ContainsAny(name, "*?[") }

// entriesFor returns the entries of decision.Forgotten that a request is about.
func (i *instance) entriesFor(ctx context.Context, request httpapi.ForgetRequest) (entries []string, err error) {
	if !isPattern(request.Name) {
		return []string{request.Name}, config.CheckName("name", request.Name)
	}
	if _, err := path.Match(request.Name, ""); err != nil {
		return nil, fmt.Errorf("%q: %w", request.Name, err)
	}
	decided, head, err := i.latestDecisions(ctx)
	if err != nil {
		return nil, err
	}
	if request.Undo {
		return forgottenMatches(request.Name, decided.Forgotten)
	}
	cluster, err := i.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	if err := roster.CheckName(decision.WideSweep(request.Name, head)); err != nil {
		return nil, err
	}
	return followerMatches(request.Name, cluster, decided.Forgotten, head)
}

// forgottenMatches has tokens only if the pattern asks for them, since one that is revoked may have leaked.
func forgottenMatches(pattern string, forgotten decision.Forgotten) (entries []string, _ error) {
	for _, entry := range forgotten {
		name := entry
		if swept, _, isSweep := decision.ParseSweep(entry); isSweep {
			name = swept
		}
		if decision.MeansTokens(name) && !decision.MeansTokens(pattern) {
			continue
		}
		if matches, _ := path.Match(pattern, name); (matches || name == pattern) && !decision.Spares(entry) {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("no forgotten name matches %q", pattern)
	}
	return entries, nil
}

// followerMatches ends with a sweep, since the cluster does not list a joined replica that has stopped. A pattern that
// matches no follower is taken for a typo, unless its dot shows that it means joined replicas.
func followerMatches(
	pattern string, cluster status.Cluster, forgotten decision.Forgotten, head reflog.Position,
) (entries []string, _ error) {
	isFollower := map[string]bool{}
	for _, name := range forgotten.Readmitted() {
		isFollower[name] = !status.Transient(name)
	}
	for _, m := range cluster.Nodes {
		isFollower[m.Name] = m.Role != status.Primary
	}
	for _, name := range slices.Sorted(maps.Keys(isFollower)) {
		if matches, _ := path.Match(pattern, name); matches && isFollower[name] {
			entries = append(entries, name)
		}
	}
	if cluster.Epoch > 0 { // a promoted node knows only of the followers that have reported to it
		return append(entries, decision.WideSweep(pattern, head)), nil
	}
	if len(entries) == 0 && !status.Transient(pattern) {
		return nil, fmt.Errorf("no relay or replica matches %q; for joined ones that have stopped, write LABEL.*", pattern)
	}
	return append(entries, decision.Sweep(pattern, head)), nil
}
