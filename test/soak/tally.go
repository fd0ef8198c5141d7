package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/relaychain/relaychain/test/harness"
)

// A failure past these bounds is only counted and printed.
const (
	keptForEachTest = 10
	keptBytes       = 2 << 30
)

type count struct{ runs, failures, skips int }

// tally counts the runs of each test, and keeps the evidence of failures.
type tally struct {
	dir, sources string
	began        time.Time

	mu     sync.Mutex
	counts map[string]count
	// failedJobs numbers the directories of evidence, and room is what they may still take.
	failedJobs int
	room       int64
}

func newTally(dir, sources string) *tally {
	return &tally{dir: dir, sources: sources, began: time.Now(), counts: map[string]count{}, room: keptBytes}
}

// add takes the temporary directory of the job too.
func (t *tally) add(o *harness.Outcome, scratch string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	var failed []string
	isNews := false
	for _, test := range o.In(harness.Passed, harness.Failed, harness.Skipped) {
		if !test.IsTop() {
			continue
		}
		name := o.Job.Package + " " + test.Name
		c := t.counts[name]
		if test.State == harness.Skipped {
			c.skips++
		} else if c.runs++; test.State == harness.Failed {
			c.failures++
			failed, isNews = append(failed, test.Name), isNews || c.failures <= keptForEachTest
		}
		t.counts[name] = c
	}
	if len(failed) == 0 {
		return t.save()
	}
	t.failedJobs++
	log.Printf("Failure %d: %s\n\t%s", t.failedJobs, strings.Join(failed, ", "), o.Job.Repeat())
	if !isNews {
		return t.save()
	}
	return errors.Join(t.keep(filepath.Join(t.dir, fmt.Sprintf("%03d-%s", t.failedJobs, failed[0])), o, scratch), t.save())
}

// keep writes the output, and what a failed cluster has left: its record, its schedule and its nodes' logs.
func (t *tally) keep(dir string, o *harness.Outcome, scratch string) error {
	write := func(name string, content []byte) error {
		if int64(len(content)) > t.room {
			log.Printf("No room is left for %s of failure %d", name, t.failedJobs)
			return nil
		}
		t.room -= int64(len(content))
		path := filepath.Join(dir, name)
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
	}
	err := write("output.txt", fmt.Appendf(nil, "Built from %s.\n%s\n\n%s", t.sources, o.Job.Repeat(), o.Report(false)))
	left, _ := fs.Glob(os.DirFS(scratch), "relaychain-failed-*/*") // the pattern is sound
	for _, name := range left {
		content, failure := os.ReadFile(filepath.Join(scratch, name))
		err = errors.Join(err, failure, write(name, content))
	}
	return err
}

func (t *tally) summaryPath() string { return filepath.Join(t.dir, "summary.txt") }

// save replaces the summary in one step, so that it can be read at any time.
func (t *tally) save() error {
	next := t.summaryPath() + ".next"
	return errors.Join(os.MkdirAll(t.dir, 0o755), os.WriteFile(next, []byte(t.summary()), 0o644),
		os.Rename(next, t.summaryPath()))
}

// summary lists the tests that have failed first.
func (t *tally) summary() string {
	var rows strings.Builder
	var total count
	for _, name := range slices.SortedFunc(maps.Keys(t.counts), func(a, b string) int {
		return cmp.Or(t.counts[b].failures-t.counts[a].failures, strings.Compare(a, b))
	}) {
		c := t.counts[name]
		total.runs, total.failures = total.runs+c.runs, total.failures+c.failures
		fmt.Fprintf(&rows, "%8d %6d %7d  %s\n", c.failures, c.runs, c.skips, name)
	}
	return fmt.Sprintf("%d failures in %d runs and %s, of %s\n\nfailures   runs skipped  test\n%s",
		total.failures, total.runs, time.Since(t.began).Round(time.Second), t.sources, &rows)
}

func (t *tally) verdict() error {
	if t.failedJobs > 0 {
		return fmt.Errorf("%d processes had failures, whose evidence is in %s", t.failedJobs, t.dir)
	}
	return nil
}
