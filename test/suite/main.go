// Suite runs tests as go test does, but from no cache, and with a verdict that depends on the sources alone wherever it
// can: their hash seeds the property tests, and decides the order of each test that runs in simulated time.
//
//	go run ./test/suite [flags] PACKAGE... [-- the tests' own flags]
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/test/harness"
)

var (
	goRuntime = flag.String("runtime", string(harness.Ordered),
		"ordered runs the simulated tests, each in a process of its own; ordinary and race run all tests")
	realTime      = flag.Bool("real-time", false, "leave out the simulated tests")
	onlySimulated = flag.Bool("simulated", false, "run the tests that the ordered runtime would, in any runtime")
	order         = flag.Uint64("order", 0, "the order and the property tests' seed, if not the hash of the sources")
	run           = flag.String("run", "", "the tests to run, as for go test")
	atOnce        = flag.Int("p", runtime.NumCPU(), "how many processes run at once")
	timeout       = flag.Duration("timeout", 30*time.Minute, "how long each process may take")
	verbose       = flag.Bool("v", false, "print what passing tests say too, and the traces")
	lowered       = flag.Bool("low-thresholds", false, "treat the smallest writes and merges as large ones")
	buildOnly     = flag.Bool("build-only", false, "fill $"+harness.ProgramsVariable+", and run nothing")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	patterns, args := flag.Args(), []string(nil)
	if i := slices.Index(patterns, "--"); i >= 0 {
		patterns, args = patterns[:i], patterns[i+1:]
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := test(ctx, patterns, args)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func test(ctx context.Context, patterns, args []string) error {
	kind := harness.Runtime(*goRuntime)
	if len(patterns) == 0 || *atOnce < 1 ||
		!slices.Contains([]harness.Runtime{harness.Ordered, harness.Ordinary, harness.Race}, kind) {
		flag.Usage()
		return errors.New("name a runtime and some packages")
	}
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	fromSources, err := harness.OrderOf(os.DirFS(root))
	if err != nil {
		return fmt.Errorf("run this in the module's root: %w", err)
	}
	builder := harness.Builder{Root: root, Dir: os.Getenv(harness.ProgramsVariable)}
	if builder.Dir == "" {
		if builder.Dir, err = os.MkdirTemp("", "relaychain-programs-"); err != nil {
			return err
		}
		defer os.RemoveAll(builder.Dir)
	}
	if *lowered {
		if builder, err = builder.WithLowThresholds(); err != nil {
			return err
		}
	}
	template := harness.Job{Run: *run, Order: cmp.Or(*order, fromSources), Args: args, Timeout: *timeout}
	jobs, err := plan(builder, kind, template, patterns)
	if err != nil || *buildOnly {
		return err
	}
	if len(jobs) == 0 {
		return errors.New("no test matches; without -runtime ordinary, only simulated tests do")
	}
	fmt.Printf("%d processes with the %s runtime, in order %d\n", len(jobs), kind, template.Order)
	return runAll(ctx, jobs)
}

// runAll goes on after a failure, and ends with the names of the failed tests.
func runAll(ctx context.Context, jobs []harness.Job) error {
	var mu sync.Mutex
	var failures []error
	var running errgroup.Group
	running.SetLimit(*atOnce)
	traces := make([][]string, len(jobs))
	for i, job := range jobs {
		running.Go(func() error {
			outcome, err := job.Do(ctx)
			if err != nil || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			}
			mu.Lock()
			defer mu.Unlock()
			show(outcome)
			traces[i] = outcome.Traces()
			for _, test := range outcome.In(harness.Failed) {
				failures = append(failures, fmt.Errorf("FAILED %s %s", job.Package, test.Name))
			}
			return nil
		})
	}
	err := running.Wait()
	if all := slices.Concat(traces...); len(all) > 0 {
		fmt.Printf("The %d traces have the checksum %08x.\n", len(all), crc32.ChecksumIEEE([]byte(strings.Join(all, ""))))
	}
	return errors.Join(append(failures, err)...)
}

// show prints the lines that .ci/run reads: one that begins with SKIPPED for each such test, with its reason.
func show(o *harness.Outcome) {
	verdict := "ok  "
	if o.Failed() {
		verdict = "FAIL"
	}
	if o.Failed() || *verbose {
		fmt.Print(o.Report(*verbose))
	}
	for _, test := range o.In(harness.Skipped) {
		reason := test.Output[:max(0, len(test.Output)-1)]
		fmt.Printf("SKIPPED %s: %s\n", test.Name, strings.Join(strings.Fields(strings.Join(reason, "")), " "))
	}
	fmt.Printf("%s %6.1f s  %s %s\n", verdict, o.Elapsed.Seconds(), o.Job.Package, o.Job.Run)
}
