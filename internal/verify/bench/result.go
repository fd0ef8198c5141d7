package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
)

const resultFormat = 1

// Result is one scenario's figures on one system.
type Result struct {
	Format    int     `json:"format"`
	System    string  `json:"system"`
	Scenario  string  `json:"scenario"`
	Seed      uint64  `json:"seed"`
	Cores     int     `json:"cores"`
	Replicas  int     `json:"replicas"`
	Branches  int     `json:"branches"`
	DataBytes int64   `json:"data_bytes"`
	Seconds   float64 `json:"seconds"`
	// LagP99 is the main figure: the p99 of Lag, or of EventLag if that is worse.
	LagP99 float64 `json:"lag_p99_ms"`
	drive.Measures
	drive.Findings
	// BytesPerChange is all that the last replica received, heartbeats included, over the number of changes.
	BytesPerChange int64                         `json:"bytes_per_change_per_hop,omitempty"`
	Usage          map[status.Role]testbed.Usage `json:"usage,omitempty"`
	// Figures are those particular to the scenario.
	Figures map[string]float64 `json:"figures,omitempty"`
	// Commits are the transactions of the scenario, by size.
	Commits []Commits `json:"commits,omitempty"`
	// Stages are those of the changesets.
	Stages []Stages `json:"stages,omitempty"`
	// Links has the busiest first.
	Links []LinkBytes `json:"links,omitempty"`
	// Dolt is the same scenario on Dolt.
	Dolt *Result `json:"dolt,omitempty"`
}

// Commits sums up one class of transactions. The stages are those of a drive.Passage.
type Commits struct {
	Class string `json:"class"`
	// Rows is how many they wrote in all.
	Rows      int64             `json:"rows"`
	Writing   drive.Percentiles `json:"writing,omitzero"`
	Confirmed drive.Percentiles `json:"confirmed"`
	Shown     drive.Percentiles `json:"shown,omitzero"`
	Readable  drive.Percentiles `json:"readable"`
	Whole     drive.Percentiles `json:"whole,omitzero"`
	AllRead   drive.Percentiles `json:"all_read,omitzero"`
	// Limit is the links' delay, plus one link's time for the fewest bytes that can describe a transaction.
	Limit drive.Percentiles `json:"limit,omitzero"`
}

// LinkBytes is what one link carried in one direction.
type LinkBytes struct {
	testbed.Flow
	Bytes int64 `json:"bytes"`
}

// Print writes the result for a person.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "%s, %s: %d replicas, %d branches, %s of rows, %.0f s on %d cores, seed %d\n",
		r.System, r.Scenario, r.Replicas, r.Branches, humanize.Bytes(uint64(r.DataBytes)), r.Seconds, r.Cores, r.Seed)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	r.printTimes(table)
	r.printCommits(table)
	r.printStages(table)
	r.printFigures(table)
	r.printLinks(table)
	fmt.Fprintln(table, "\nrole\tprocesses\tcores\tprivate MB, mean\tmost")
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		u := r.Usage[role]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.0f\t%.0f\n", role, u.Processes, u.Cores, u.MeanPrivateMB, u.MaxPrivateMB)
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\n%d violations, %d failed statements, of which %d were refused reads\n",
		r.Violations, r.Failures, r.RefusedReads)
	for _, example := range r.Examples {
		fmt.Fprintln(w, " ", example)
	}
	if r.Dolt != nil {
		fmt.Fprintln(w)
		r.Dolt.Print(w)
	}
}

func (r *Result) printTimes(w io.Writer) {
	heading := "\nmilliseconds\tp50\tp90\tp99\tp99.9\tmax\tsamples\n"
	for _, row := range []struct {
		name string
		drive.Percentiles
	}{
		{"lag to the last replica", r.Lag}, {"  during the event", r.EventLag}, {"lag to each replica", r.ReplicaLag},
		{"confirmation", r.Confirm}, {"query", r.Query}, {"  during the event", r.EventQuery},
		{"generator's delay, changes", r.ChangeDelay}, {"generator's delay, queries", r.QueryDelay},
	} {
		if row.Samples > 0 {
			fmt.Fprintf(w, "%s%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n",
				heading, row.name, row.P50, row.P90, row.P99, row.P999, row.Max, row.Samples)
			heading = ""
		}
	}
}

func (r *Result) printCommits(w io.Writer) {
	if len(r.Commits) > 0 {
		fmt.Fprintln(w, "\nms from COMMIT, p50 / p99\tconfirmed\tshown\treadable\twhole\tall read\tlimit\tbefore COMMIT\tsamples")
	}
	for _, c := range r.Commits {
		fmt.Fprint(w, c.Class)
		for _, stage := range []drive.Percentiles{c.Confirmed, c.Shown, c.Readable, c.Whole, c.AllRead, c.Limit, c.Writing} {
			fmt.Fprint(w, "\t")
			if stage.Samples > 0 {
				fmt.Fprintf(w, "%.1f / %.1f", stage.P50, stage.P99)
			}
		}
		fmt.Fprintf(w, "\t%d\n", c.Confirmed.Samples)
	}
}

func (r *Result) printLinks(w io.Writer) {
	const busiest = 8
	if len(r.Links) > 0 {
		fmt.Fprintln(w, "\nthe busiest links\tMB")
	}
	for _, l := range r.Links[:min(busiest, len(r.Links))] {
		fmt.Fprintf(w, "%s\t%.2f\n", strings.TrimSpace(l.From+" to "+l.To), float64(l.Bytes)/1e6)
	}
}

func (r *Result) printFigures(w io.Writer) {
	figures := map[string]float64{
		"queries_per_second": r.QueriesPerSecond, "changes_per_second": r.ChangesPerSecond,
		"bytes_per_change_per_hop": float64(r.BytesPerChange),
	}
	maps.Copy(figures, r.Figures)
	fmt.Fprintln(w)
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		if figures[name] != 0 {
			fmt.Fprintf(w, "%s\t%s\n", name, humanize.CommafWithDigits(figures[name], 3))
		}
	}
}
