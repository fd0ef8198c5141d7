package checker

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Promise is one thing that a record is judged against.
type Promise string

// The promises.
const (
	OneHistory          Promise = "one history"
	NeverBackwards      Promise = "never backwards"
	DeletedStaysDeleted Promise = "deleted stays deleted"
	WholeData           Promise = "whole data"
	ConfirmedIsSaved    Promise = "confirmed is saved"
	OnlyWhatWasSent     Promise = "only what was sent, once"
	Isolation           Promise = "no lost update or namesake"
	ExactlyOnceFeed     Promise = "exactly-once feed"
	MinPosition         Promise = "minimum position"
	Latest              Promise = "latest"
	OwnWrites           Promise = "a session reads its writes"
	Releases            Promise = "imports, merges and tags"
	DoltClients         Promise = "clones and pushes"
	BoundedStaleness    Promise = "bounded staleness"
	Linearizable        Promise = "linearizable"
	Recovers            Promise = "recovers"
	Available           Promise = "available"
	Writable            Promise = "available for writes"
	Undo                Promise = "undo"
	Retries             Promise = "a write that changes nothing"
	Claims              Promise = "what a write read still holds"
	Wait                Promise = "wait"
	Joins               Promise = "replicas that join and leave"
	Queued              Promise = "writers take turns"
	Locks               Promise = "locks"
	Snapshots           Promise = "a transaction reads one position"
	AutoIncrement       Promise = "no value is generated twice"
	DefaultBranch       Promise = "the default branch"
	BigCommits          Promise = "big commits"
	ForeignKeys         Promise = "foreign keys"
	FeedRows            Promise = "the feed's rows"
	Mirrors             Promise = "mirrors"
	Access              Promise = "users and protections"
	// Conclusive is asked of the record itself: what cannot be judged does not pass.
	Conclusive Promise = "record is conclusive"
)

// maxExamples bounds the violations that a report spells out for one promise.
const maxExamples = 8

// Verdict is the result for one promise.
type Verdict struct {
	Checks     int      `json:"checks"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	// Earliest is zero unless some violation belongs to an event.
	Earliest Moment `json:"-"`
}

// Moment says where to look in the nodes' logs.
type Moment struct {
	Node string
	At   time.Time
}

// Report is the result for a record.
type Report struct {
	Duration time.Duration `json:"duration_ns"`
	// Entries is the length of the log that the record covers, and Branches the number alive at its end.
	Entries  int             `json:"entries"`
	Branches int             `json:"branches"`
	Writes   map[Outcome]int `json:"writes"`
	Reads    map[Outcome]int `json:"reads"`
	// Queries counts the further reads whose right answer their client knew, and got.
	Queries int `json:"queries"`
	// Steps counts the checks of releases, by the step that came before.
	Steps    map[string]int       `json:"steps"`
	Faults   map[string]int       `json:"faults"`
	Verdicts map[Promise]*Verdict `json:"verdicts"`

	began time.Time
}

func newReport(began time.Time) *Report {
	return &Report{
		Writes: map[Outcome]int{}, Reads: map[Outcome]int{}, Steps: map[string]int{}, Faults: map[string]int{},
		Verdicts: map[Promise]*Verdict{}, began: began,
	}
}

// Violations counts the violations of all promises.
func (r *Report) Violations() int {
	total := 0
	for _, v := range r.Verdicts {
		total += v.Violations
	}
	return total
}

// check counts one check of p. If it fails, the event is kept as evidence.
func (r *Report) check(p Promise, holds bool, e *Event, format string, args ...any) {
	v := r.Verdicts[p]
	if v == nil {
		v = &Verdict{}
		r.Verdicts[p] = v
	}
	v.Checks++
	if holds {
		return
	}
	if e != nil && (v.Earliest.At.IsZero() || r.began.Add(e.Return).Before(v.Earliest.At)) {
		v.Earliest = Moment{e.Node, r.began.Add(e.Return)}
	}
	if v.Violations++; v.Violations > maxExamples {
		return
	}
	example := fmt.Sprintf(format, args...)
	if e != nil {
		evidence, _ := json.Marshal(e) // an Event holds only plain values
		example = fmt.Sprintf("%s at %v: %s\n      %.1500s", e.Node, e.Return.Round(time.Millisecond), example,
			evidence)
	}
	v.Examples = append(v.Examples, example)
}

func (r *Report) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%v, %d entries, %d branches at the end\n", r.Duration.Round(time.Second), r.Entries, r.Branches)
	fmt.Fprintf(&out, "writes: %s\nreads:  %s; %d known answers\n", tally(r.Writes), tally(r.Reads), r.Queries)
	fmt.Fprintf(&out, "steps:  %s\nfaults: %s\n", tally(r.Steps), tally(r.Faults))
	promises := slices.Sorted(maps.Keys(r.Verdicts))
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "PROMISE\tCHECKS\tVIOLATIONS")
	for _, p := range promises {
		_, _ = fmt.Fprintf(table, "%s\t%d\t%d\n", p, r.Verdicts[p].Checks, r.Verdicts[p].Violations)
	}
	_ = table.Flush()
	for _, p := range promises {
		for _, example := range r.Verdicts[p].Examples {
			fmt.Fprintf(&out, "VIOLATED %s: %s\n", p, example)
		}
	}
	return out.String()
}

func tally[K ~string](counts map[K]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[key], key))
	}
	return strings.Join(parts, ", ")
}
