package main

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/test/harness"
)

//go:embed orders.txt
var keptOrders string

// plan builds the programs, and returns a job for each package, or for each simulated test if only those are to run.
func plan(builder harness.Builder, kind harness.Runtime, template harness.Job, patterns []string) ([]harness.Job, error) {
	packages, err := harness.Packages(builder.Root, patterns...)
	if err != nil {
		return nil, err
	}
	simulated := map[string][]string{}
	for _, pkg := range packages {
		if simulated[pkg], err = harness.SimulatedTests(pkg); err != nil {
			return nil, err
		}
	}
	isSplit := kind == harness.Ordered || *onlySimulated
	if isSplit {
		packages = slices.DeleteFunc(packages, func(pkg string) bool { return len(simulated[pkg]) == 0 })
	}
	programs, err := builder.Tests(kind, packages...)
	if err != nil {
		return nil, err
	}
	var jobs []harness.Job
	for _, program := range programs {
		job := template
		job.Program = program
		if !isSplit {
			if *realTime && len(simulated[job.Package]) > 0 {
				job.Skip = harness.Exactly(simulated[job.Package]...)
			}
			jobs = append(jobs, job)
			continue
		}
		each, err := oneForEach(job, simulated[job.Package])
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, each...)
		if job.Run == "" && kind == harness.Ordered {
			kept, err := keptCases(keptOrders, job, simulated[job.Package])
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, kept...)
		}
	}
	return jobs, nil
}

// oneForEach splits a job, so that a test's run depends on no other test.
func oneForEach(job harness.Job, tests []string) (jobs []harness.Job, _ error) {
	top, below, hasBelow := strings.Cut(job.Run, "/")
	pattern, err := regexp.Compile(top)
	if err != nil {
		return nil, err
	}
	for _, test := range tests {
		if pattern.MatchString(test) {
			if job.Run = "^" + test + "$"; hasBelow {
				job.Run += "/" + below
			}
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

// keptCases returns the jobs that a list in the form of orders.txt has for the job's package.
func keptCases(list string, job harness.Job, tests []string) (jobs []harness.Job, _ error) {
	for line := range strings.Lines(list) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] != job.Package {
			continue
		}
		var err error
		if len(fields) >= 3 {
			job.Order, err = strconv.ParseUint(fields[2], 10, 64)
		}
		if len(fields) < 3 || err != nil || !slices.Contains(tests, fields[1]) {
			return nil, fmt.Errorf("test/suite/orders.txt: %q needs a package, a simulated test and an order", line)
		}
		job.Run, job.Args = "^"+fields[1]+"$", fields[3:]
		jobs = append(jobs, job)
	}
	return jobs, nil
}
