package harness

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

// State is the last thing that a test did, in the words of test2json.
type State string

const (
	Passed  State = "pass"
	Failed  State = "fail"
	Skipped State = "skip"
)

// wholeProcess stands for a test where the process failed outside any.
const wholeProcess = "(the process)"

// Test is a test or a subtest.
type Test struct {
	Name   string
	State  State
	Output []string
}

// IsTop reports whether it is no subtest.
func (t *Test) IsTop() bool { return !strings.Contains(t.Name, "/") }

// Outcome is what a job did.
type Outcome struct {
	Job     Job
	Elapsed time.Duration
	Tests   []*Test

	exit error
	// stderr has panics and the race detector's reports, which name no test.
	stderr string
}

func (o *Outcome) read(events io.Reader) error {
	process := &Test{Name: wholeProcess}
	o.Tests = []*Test{process}
	byName := map[string]*Test{"": process}
	for decoder := json.NewDecoder(events); decoder.More(); {
		var event struct {
			Action       State
			Test, Output string
		}
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		test := byName[event.Test]
		if test == nil {
			test = &Test{Name: event.Test}
			byName[event.Test], o.Tests = test, append(o.Tests, test)
		}
		if event.Action == "output" {
			if !strings.HasPrefix(event.Output, "=== ") {
				test.Output = append(test.Output, event.Output)
			}
		} else if test != process && event.Action != "attr" {
			test.State = event.Action
		}
	}
	if o.exit == nil {
		return nil
	}
	// A crash or a timeout is laid at the door of the tests that were running.
	if !o.Failed() {
		for _, test := range o.In("run", "cont") {
			test.State = Failed
		}
	}
	if !slices.ContainsFunc(o.In(Failed), (*Test).IsTop) {
		process.State = Failed
	}
	return nil
}

// In returns the tests that ended in one of these states.
func (o *Outcome) In(states ...State) []*Test {
	return slices.DeleteFunc(slices.Clone(o.Tests), func(t *Test) bool { return !slices.Contains(states, t.State) })
}

// Failed reports whether any test did, or the process.
func (o *Outcome) Failed() bool { return len(o.In(Failed)) > 0 }

var traceLine = regexp.MustCompile(`(?m)^trace of \d+ turns: .*\n`)

// Traces has a line for each bubble of the ordered runtime. Equal lines mean equal runs.
func (o *Outcome) Traces() []string { return traceLine.FindAllString(o.stderr, -1) }

// Report returns what the failed tests said, or with all what every test said, and how to repeat the job.
func (o *Outcome) Report(all bool) string {
	var report strings.Builder
	for _, test := range o.Tests {
		if all || test.State == Failed || test.Name == wholeProcess {
			report.WriteString(strings.Join(test.Output, ""))
		}
	}
	if all {
		report.WriteString(o.stderr)
	} else {
		report.WriteString(traceLine.ReplaceAllString(o.stderr, ""))
	}
	if o.exit != nil {
		fmt.Fprintf(&report, "%s: %v\nRepeat it with: %s\n", o.Job.Package, o.exit, o.failedPart().Repeat())
	}
	return report.String()
}

// failedPart narrows a job for a whole package to the tests that failed.
func (o *Outcome) failedPart() Job {
	var names []string
	for _, test := range o.In(Failed) {
		if test.IsTop() && test.Name != wholeProcess {
			names = append(names, test.Name)
		}
	}
	job := o.Job
	if job.Run == "" && len(names) > 0 {
		job.Run = Exactly(names...)
	}
	return job
}
