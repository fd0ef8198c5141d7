package httpapi

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A monitor may see no name of a branch or a user. The functions here return copies without them.

func redactStatus(s Status) Status {
	s.Node, s.Findings = redactNode(s.Node), slices.Clone(s.Findings)
	for i, f := range s.Findings {
		s.Findings[i].Problem = redactProblem(f.Node, f.Problem)
	}
	if s.Cluster == nil {
		return s
	}
	cluster := *s.Cluster
	cluster.Problems = redactProblems("", cluster.Problems)
	cluster.Nodes, cluster.Transfers = slices.Clone(cluster.Nodes), slices.Clone(cluster.Transfers)
	for i, member := range cluster.Nodes {
		cluster.Nodes[i].Node = redactNode(member.Node)
	}
	for i := range cluster.Transfers {
		cluster.Transfers[i].Refs = nil
	}
	s.Cluster = &cluster
	return s
}

func redactNode(n status.Node) status.Node {
	n.Problems, n.Keep = redactProblems(n.Name, n.Problems), ""
	return n
}

func redactProblems(node string, problems []status.Problem) (redacted []status.Problem) {
	for _, problem := range problems {
		redacted = append(redacted, redactProblem(node, problem))
	}
	return redacted
}

// redactProblem keeps only the details that are known to speak of nodes alone, so a new kind is hidden until it is
// listed here. Any quoted error may name a branch.
func redactProblem(node string, p status.Problem) status.Problem {
	switch p.Kind {
	case status.Cycle, status.Duplicate, status.Forgotten, status.Borrowed, status.Silent, status.Behind, status.Clock,
		status.Incomplete, status.HoldExpired, status.Retention, status.NoQuorum, protocol.TooDeep, primary.Unvouched,
		NotReady, Unheard:
	case status.Unreachable, CutOff:
		p.Detail, _, _ = strings.Cut(p.Detail, ": ")
	default:
		p.Detail = fmt.Sprintf("%s has a finding of the kind %s, whose details need the role read-only",
			cmp.Or(node, p.About, "the cluster"), p.Kind)
	}
	return p
}
