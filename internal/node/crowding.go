package node

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/status"
)

// The problems of a node whose clients ask too much of it.
const (
	Full       status.ProblemKind = "full"
	Overloaded status.ProblemKind = "overloaded"
)

func (i *instance) crowdingProblems() (problems []status.Problem) {
	cfg := i.config.Load()
	add := func(kind status.ProblemKind, format string, args ...any) {
		problems = append(problems, status.Problem{Kind: kind, Detail: cfg.Name + " " + fmt.Sprintf(format, args...)})
	}
	const cure = "; see `relaychain user limit`"
	sql, feeds := i.usage.Shares()
	if sql.Total >= cfg.MaxConnections {
		add(Full, "has all %d SQL connections that max_connections allows, and user %s has %d"+cure,
			cfg.MaxConnections, sql.User, sql.Count)
	}
	if i.http != nil && i.http.Full() {
		who := ""
		if feeds.Count > 0 {
			who = fmt.Sprintf(", and user %s has %d requests for the change feed"+cure, feeds.User, feeds.Count)
		}
		add(Full, "has all %d HTTP connections that max_connections allows%s", cfg.MaxConnections, who)
	}
	if load := turns.ReadLoad(); load.Overloaded {
		add(Overloaded, "has %d long statements or feeds that wait for its %d cores, and user %s has %d"+cure,
			load.Long, load.Processors, load.User, load.OfUser)
	}
	return problems
}
