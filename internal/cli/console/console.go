// Package console prints the results of commands for people.
package console

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/store"
)

// ClearScreen empties a terminal.
const ClearScreen = "\x1b[H\x1b[2J"

// Event prints one line for each change.
func Event(w io.Writer, e httpapi.Event) {
	lead := fmt.Sprintf("%d  %s", e.Position, e.Time.Format("2006-01-02T15:04:05.000Z07:00"))
	by := ""
	if e.User != "" {
		by = "  by " + plain(e.User)
	}
	if e.Resync {
		fmt.Fprintf(w, "%s  resync  skipped here from position %d, which amounts to %d changes\n",
			lead, e.After, len(e.Changes))
	} else if len(e.Changes) == 0 && len(e.Gaps) == 0 {
		fmt.Fprintf(w, "%s  other   no branch or tag changed: a promotion, "+
			"or a property such as users or a default branch%s\n", lead, by)
	}
	for _, database := range e.Gaps {
		fmt.Fprintf(w, "%s  gap     %s may lack changes of its source here\n", lead, plain(database))
	}
	for _, c := range e.Changes {
		fmt.Fprintf(w, "%s  %-6s  %s %s #%d  %s %s%s\n",
			lead, plain(c.Kind), plain(c.Database), plain(c.Ref), c.Incarnation, hash(c.Old), hash(c.New), by)
	}
}

// Verified prints the result of a check.
func Verified(w io.Writer, v store.Verified) {
	fmt.Fprintf(w, "Checked %d refs, %d entries and %d chunks (%s) at position %d. Repaired %d chunks.\n",
		v.Refs, v.Entries, v.Chunks, size(v.Bytes), v.Position, v.Repaired)
	for _, problem := range v.Problems {
		fmt.Fprintln(w, "PROBLEM", plain(problem))
	}
	switch {
	case len(v.Problems) > 0:
	case v.Partial:
		fmt.Fprintln(w, "What this node holds is sound, but it reads some data from upstream, so it is no backup.")
	default:
		fmt.Fprintln(w, "The data is whole.")
	}
}

// Collected prints the result of a collection pass.
func Collected(w io.Writer, c store.Collected) {
	verb := map[bool]string{true: "Would remove", false: "Removed"}[c.DryRun]
	fmt.Fprintf(w, "%s %d entries up to position %d, and %d of the %d chunks examined: %s. The pass took %s.\n",
		verb, c.EntriesPruned, c.Floor, c.ChunksRemoved, c.ChunksExamined, size(c.BytesFreed), brief(c.Duration))
	if c.FilesWithoutRoom > 0 {
		fmt.Fprintf(w, "Deleted data stays in %d files, since the disk has no room to write them again, or they are damaged.\n", c.FilesWithoutRoom)
	}
	if c.FilesInUse > 0 {
		fmt.Fprintf(w, "Deleted data may be in %d files that go when the transactions and transfers under way end.\n", c.FilesInUse)
	}
}

// Promotion prints a plan.
func Promotion(w io.Writer, p operate.Promotion) {
	fmt.Fprintf(w, "%s would begin a new epoch as the only voter, keeping the log up to position %d.\n",
		p.Name, p.Position)
	if p.InDoubt > 0 {
		fate := "They are kept, at positions of the new epoch"
		if p.Choice == promotion.SetInDoubtAside {
			fate = "Their commits go under recovered/EPOCH/NAME, and their other changes, such as deletes, are dropped"
		}
		fmt.Fprintf(w, "Its Raft log has %d more writes that no node knows to be confirmed. %s. Their old positions count "+
			"as lost, and a node that did not answer and has them stops.\n", p.InDoubt, fate)
	}
	if p.MayBeRefused {
		fmt.Fprintln(w, "Some came through another primary, so their clients may have got an error. See --in-doubt.")
	}
	if p.Choice == promotion.SetInDoubtAside {
		for _, change := range p.LostIfAside {
			fmt.Fprintf(w, "LOST: %s, which may have been confirmed.\n", plain(change))
		}
	}
	if len(p.Dropped) > 0 {
		fmt.Fprintf(w, "Voters that lose their place: %s\n", Names(p.Dropped))
	}
	for _, lost := range p.LostRefs {
		fate := "is deleted"
		if !lost.BackTo.IsZero() {
			fate = "goes back to " + lost.BackTo.String()
		}
		fmt.Fprintf(w, "LOST: no node that answered could give commit %s, so %s/%s %s.\n",
			lost.Lost, plain(lost.Database), plain(lost.Ref), fate)
	}
	if p.LacksHistory {
		fmt.Fprintf(w, "%s lacks some of the history. It will copy what other relays have, and undo cannot reach the rest.\n", p.Name)
	}
	if p.LogObstacle != "" {
		fmt.Fprintf(w, "LOST: old entries that another node may have, since they could not be copied (%s).\n", plain(p.LogObstacle))
	}
	if p.Omitted > 0 {
		fmt.Fprintf(w, "LOST: %d commits that another node may have, since they could not be copied (%s).\n",
			p.Omitted, plain(p.OmittedFor))
	}
	if p.Damage != "" {
		fmt.Fprintf(w, "LOST: maybe confirmed writes, since %s.\n", plain(p.Damage))
	}
	if p.SetAside != "" {
		fmt.Fprintf(w, "The node set damaged data aside in %s. That is not used, and is kept.\n", plain(p.SetAside))
	}
	var silent []string
	for _, s := range p.Survivors {
		if s.Error != "" {
			silent = append(silent, s.Name)
		}
	}
	switch answered := len(p.Survivors) - len(silent); {
	case len(p.Ahead) > 0:
		fmt.Fprintf(w, "LOST: at least %d confirmed entries. To list them before you act, set serve_without_proof = "+
			"true in the file of a listed follower that has them, and run there: relaychain log --after %d\n",
			p.Lost, p.Position)
		fmt.Fprintf(w, "Nodes that have them, and would stop until they are wiped: %s\n", Names(p.Ahead))
	case answered == 0:
		fmt.Fprintln(w, "No other node answered, so what would be lost is unknown. Name some with --dir or --survivor.")
	default:
		fmt.Fprintf(w, "No node has more of the log, of the %d that answered.\n", answered)
	}
	if len(silent) > 0 {
		fmt.Fprintf(w, "Anything later that only these have is lost; they did not answer: %s\n", Names(silent))
	}
	if unasked, found := p.Unasked(); found {
		fmt.Fprintf(w, "Some of those may be running. %s could not be asked: %s\n",
			plain(unasked.Name), plain(unasked.Error))
	}
	if len(p.Unnamed) > 0 {
		fmt.Fprintf(w, "Anything later that only these have is lost; they were not asked: %s\n", Names(p.Unnamed))
	}
	if p.ShutsOutAll {
		fmt.Fprintf(w, "This data cannot know who was forgotten, so all earlier tokens end, and all relays and replicas "+
			"are shut out until `relaychain forget --undo NAME`, but for those in --admit: %s\n",
			cmp.Or(Names(p.Admitted), "none"))
	}
	if p.MayMissJoined {
		fmt.Fprintln(w, "Replicas that joined with a token may be unknown here, and anything later that only they have is lost. "+
			"Name each with --survivor, and add --all-named, also if there is none.")
	}
	if p.Leader != "" {
		fmt.Fprintf(w, "The primary group still works, led by %s.\n", plain(p.Leader))
	}
}

// Welcome tells how to use a local cluster.
func Welcome(w io.Writer, m localcluster.Manifest, path string, took time.Duration) {
	first := m.Nodes[slices.IndexFunc(m.Nodes, func(n localcluster.Listing) bool { return n.Role == status.Primary })]
	last := m.Nodes[len(m.Nodes)-1]
	connect := func(n localcluster.Listing) string {
		host, port, _ := net.SplitHostPort(n.SQL)
		return fmt.Sprintf("mariadb -h %s -P %s -u root   # %s", host, port, n.Name)
	}
	fmt.Fprintf(w, "%d nodes are ready after %s, and listed in %s.\n\n", len(m.Nodes), brief(took), path)
	fmt.Fprintf(w, "  write      %s\n  read       %s\n", connect(first), connect(last))
	fmt.Fprintf(w, "  status     relaychain status --node %s\n  dashboard  http://%[1]s/\n\nInterrupt to stop them.\n",
		first.HTTP)
}
