// Soak searches for failures that come only now and then. It runs the storms, the simulations and all other tests again and again
// with new seeds and orders, counts each test's failures, and keeps their evidence.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/test/harness"
)

var (
	duration = flag.Duration("duration", time.Hour, "how long to search, once the programs are built; 0 waits for a signal")
	dir      = flag.String("dir", "bin/soak", "takes a new directory with the summary and the evidence")
	run      = flag.String("run", "", "a pattern for the names of the tests, if not all")
)

// leastTurn is how long the simulations run if the clusters had a short turn, or none.
const leastTurn = time.Minute

func main() {
	log.SetFlags(0)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := soak(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func soak(ctx context.Context) error {
	results, err := filepath.Abs(filepath.Join(*dir, time.Now().Format("20060102-150405")))
	if err != nil {
		return err
	}
	work := filepath.Join(results, "programs")
	defer os.RemoveAll(work)
	log.Println("Building the programs. Leave the sources alone until that is done.")
	tests, err := newCatalogue(ctx, work, *run)
	if err != nil {
		return err
	}
	tally := newTally(results, tests.sources)
	log.Println("Built. The summary is", tally.summaryPath())
	if *duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, *duration)
		defer cancel()
	}
	for err = tally.save(); err == nil && ctx.Err() == nil; {
		err = takeTurns(ctx, tests, tally)
	}
	fmt.Print(tally.summary())
	return errors.Join(err, tally.verdict())
}

// takeTurns gives the machine to the clusters, which run on the real clock, and only then to the simulations, for half
// as long. The packages' tests run beside those, on busy cores, and as many at once as in `make test`.
func takeTurns(ctx context.Context, tests *catalogue, tally *tally) error {
	began := time.Now()
	if job, ok := tests.drawClusters(runtime.NumCPU()); ok {
		if err := do(ctx, job, tally); err != nil {
			return err
		}
	}
	end := time.Now().Add(max(leastTurn, time.Since(began)/2))
	var workers errgroup.Group
	for i := range runtime.NumCPU() + 1 {
		draw := tests.drawSimulation
		if i%8 == 0 {
			draw = tests.drawPackage
		}
		workers.Go(func() error {
			for ctx.Err() == nil && time.Now().Before(end) {
				job, ok := draw()
				if !ok {
					break
				}
				if err := do(ctx, job, tally); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// do gives a job its own temporary directory, so that it leaves nothing behind even if it is killed.
func do(ctx context.Context, job harness.Job, tally *tally) error {
	scratch, err := os.MkdirTemp("", "soak-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	job.Env = append([]string{"TMPDIR=" + scratch}, job.Env...)
	outcome, err := job.Do(ctx)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	return tally.add(outcome, scratch)
}
