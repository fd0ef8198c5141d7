package httpapi

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// census finds members by name, and their names by peer address.
type census struct {
	members map[string]status.Member
	names   map[string]string
	// silent has the nodes that the leader reports as silent. A node that a new leader has yet to hear is not one.
	silent map[string]bool
	// detours has, for each upstream whose followers still report by other ways, the upstreams that those have taken.
	detours map[string]map[detour]bool
}

// detour is an upstream that a follower has taken in place of the first that it lists. All borrowed ones count as one.
type detour struct {
	borrowed bool
	name     string
}

// traceCauses points each finding at the node to mend, since one lost relay gives a finding for every node below it.
func traceCauses(s *Status, silent map[string]bool) {
	c := census{members: map[string]status.Member{}, names: map[string]string{}, silent: silent}
	c.detours = map[string]map[detour]bool{}
	if s.Cluster != nil {
		for _, m := range s.Cluster.Nodes {
			c.members[m.Name], c.names[m.Peer] = m, m.Name
		}
		for _, m := range s.Cluster.Nodes {
			c.noteDetour(m)
		}
	}
	for i := range s.Findings {
		f := &s.Findings[i]
		member := c.members[f.Node]
		if f.Node == s.Node.Name && f.Kind != status.Silent {
			member.Node = s.Node
		}
		switch f.Kind {
		case status.Fork:
			f.Cause = f.About
		case status.Unreachable:
			f.Cause = f.About
			c.nameUpstream(f, member)
		case status.Borrowed:
			if i := slices.IndexFunc(member.Upstreams, func(u status.Upstream) bool { return !u.Borrowed }); i >= 0 {
				f.Cause = c.nameOf(member.Upstreams[i])
			}
		case NotReady:
			f.Cause = c.failedAbove(member)
		case status.Silent:
			if f.Cause = c.failedAbove(member); f.Cause != "" {
				f.Detail = fmt.Sprintf("%s has not reported for %s; its reports came through %s, so look at that first",
					f.Node, member.Age.Round(time.Second), f.Cause)
			}
		default:
		}
	}
}

// nameOf returns an upstream's name. If the follower has never reached it, the name is found by its address.
func (c census) nameOf(u status.Upstream) string {
	if u.Address == "" {
		return u.Name
	}
	return cmp.Or(u.Name, c.names[u.Address])
}

func (c census) nameUpstream(f *Finding, member status.Member) {
	for _, u := range member.Upstreams {
		if name := c.nameOf(u); f.Upstream != "" && u.Address == f.Upstream && name != "" {
			f.Cause, f.Detail = name, strings.Replace(f.Detail, " "+u.Address+":", " "+name+" ("+u.Address+"):", 1)
			return
		}
	}
}

// failedAbove climbs from upstream to upstream as long as they have failed, and names the last that has, or none.
func (c census) failedAbove(member status.Member) (cause string) {
	seen := map[string]bool{member.Name: true}
	for len(member.Upstreams) > 0 {
		followed := max(0, slices.IndexFunc(member.Upstreams, func(u status.Upstream) bool { return u.Following }))
		above, known := c.members[c.nameOf(member.Upstreams[followed])]
		if !known || seen[above.Name] || !c.explains(above, member) {
			break
		}
		seen[above.Name], cause, member = true, above.Name, above
	}
	return cause
}

func (c census) noteDetour(m status.Member) {
	followed := slices.IndexFunc(m.Upstreams, func(u status.Upstream) bool { return u.Following })
	if Silent(m) || followed <= 0 {
		return
	}
	home, taken := c.nameOf(m.Upstreams[0]), detour{borrowed: m.Upstreams[followed].Borrowed}
	if !taken.borrowed {
		taken.name = c.nameOf(m.Upstreams[followed])
	}
	if c.detours[home] == nil {
		c.detours[home] = map[detour]bool{}
	}
	c.detours[home][taken] = true
}

// hadWayRound reports whether another follower of a lost upstream still reports, by a way that was open to below too.
func (c census) hadWayRound(above, below status.Member) bool {
	taken := c.detours[above.Name]
	return taken[detour{borrowed: true}] ||
		slices.ContainsFunc(below.Upstreams, func(u status.Upstream) bool { return taken[detour{name: c.nameOf(u)}] })
}

// explains does not blame an upstream for a silence that began well before its own, or that its other followers have
// escaped.
func (c census) explains(above, below status.Member) bool {
	switch {
	case Silent(above) && Silent(below) && c.hadWayRound(above, below):
		return false
	case Silent(above):
		return c.silent[above.Name] && (above.Age < 0 || below.Age < above.Age+protocol.Silence)
	case Silent(below):
		return above.State == status.Stopped
	}
	return above.State != status.Ready
}
