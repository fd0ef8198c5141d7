package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// leaderPatience is how long a status waits for the leader's picture, before it makes do with the node's own.
const leaderPatience = 3 * time.Second

// Kinds of finding beyond the problems that nodes report.
const (
	// CutOff means that the node that answered cannot reach the leader.
	CutOff status.ProblemKind = "cut_off"
	// NotReady means that a node answers no reads, or answers without proof.
	NotReady status.ProblemKind = "not_ready"
	// Unheard means that the leader has had no time yet to hear from some members, so their state is unknown.
	Unheard status.ProblemKind = "unheard"
)

func (s *Server) node(r *http.Request) (status.Node, error) {
	if RightsOf(r.Context()).Role < access.ReadOnly {
		return redactNode(s.opts.Node.Status()), nil
	}
	return s.opts.Node.Status(), nil
}

func (s *Server) diagnose(ctx context.Context) Status {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	cluster, err := s.opts.Node.Cluster(ctx)
	diagnosis := Diagnose(s.opts.Node.Status(), cluster, err)
	if RightsOf(ctx).Role < access.ReadOnly {
		return redactStatus(diagnosis)
	}
	return diagnosis
}

func (s *Server) status(r *http.Request) (Status, error) {
	answer := s.diagnose(r.Context())
	if s.opts.Head != nil {
		answer.Head = s.opts.Head().Mark
	}
	if s.opts.Keeps != nil && RightsOf(r.Context()).Role == access.Admin {
		answer.Keeps = s.opts.Keeps()
	}
	return answer, nil
}

// Diagnose puts together a node's own account and the leader's picture, or the error that came in its place.
func Diagnose(self status.Node, cluster status.Cluster, unreachable error) Status {
	s := Status{Node: self, Findings: []Finding{}}
	if unreachable != nil {
		s.find(self.Name, true, status.Problem{Kind: CutOff, Detail: fmt.Sprintf(
			"%s cannot reach the leader, and shows only itself: %v", self.Name, unreachable)})
	} else {
		s.Cluster = &cluster
	}
	named := map[string]bool{}
	for _, problem := range cluster.Problems {
		s.find(problem.About, true, problem)
		named[problem.About] = true
	}
	s.examine(self)
	s.compareAccounts(cluster)
	unheard := 0
	for _, member := range cluster.Nodes {
		if !Silent(member) {
			s.examine(member.Node)
		} else if !named[member.Name] {
			unheard++
		}
	}
	if unheard > 0 {
		s.find("", true, status.Problem{Kind: Unheard, Detail: fmt.Sprintf(
			"%s has yet to hear from %d of %d nodes, after an election or their start; ask again in a few seconds",
			cluster.Leader, unheard, len(cluster.Nodes))})
	}
	traceCauses(&s, named)
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(s.Findings, func(a, b Finding) int { return rank[a.Fault] - rank[b.Fault] })
	s.Healthy = len(s.Findings) == 0 || !s.Findings[0].Fault
	return s
}

// Silent reports whether a member's account of itself is too old to go by.
func Silent(m status.Member) bool { return m.Age < 0 || m.Age >= protocol.Silence }

func (s *Status) examine(n status.Node) {
	for _, problem := range n.Problems {
		// A resync needs no action, and a wrong clock stops nothing. Nor does a ready node's failed link, since the other
		// end gets the fault.
		elsewhere := problem.Kind == status.Unreachable || problem.Kind == status.Borrowed
		harmless := problem.Kind == status.Resynced || problem.Kind == status.MirrorGap ||
			problem.Kind == status.Clock || elsewhere && n.State == status.Ready
		s.find(n.Name, !harmless, problem)
	}
	if detail, bad := stateDetails[n.State]; bad {
		s.find(n.Name, true, status.Problem{Kind: NotReady, Detail: n.Name + " " + detail})
	}
}

var stateDetails = map[status.State]string{
	status.Joining:  "is joining: it waits for the primary group",
	status.Copying:  "is taking a copy, and answers no reads until it is done",
	status.Stale:    "is stale: it refuses reads until it has a new proof from the primary",
	status.Unproven: "is stale, and answers reads anyway because serve_without_proof is set",
	status.Stopped:  "has stopped, and waits for an operator",
}

func (s *Status) find(node string, fault bool, problem status.Problem) {
	finding := Finding{Node: node, Problem: problem, Fault: fault}
	if node != s.Node.Name || !slices.Contains(s.Findings, finding) { // the node that answers is also a member
		s.Findings = append(s.Findings, finding)
	}
}
