// Package faults makes clusters of real processes fail under churn and pruning, and judges what their clients saw.
// docs/promises.md says which test checks which promise, and how to run the full sizes.
package faults

import (
	"flag"
	"log"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
)

var (
	full = flag.Bool("full", false,
		"run the scenarios at full size: 90 s of lag, 216,000 changes, two million tombstones, 240 replicas")
	keep   = flag.String("keep", "", "a directory to hold each test's cluster and record, which are then not removed")
	clocks = flag.Bool("clocks", false,
		"build nodes whose wall clock a test can move; that compiles the standard library again")
	// patience tells a wedge from a slow machine. No test sets a speed limit; they log their times instead.
	patience = flag.Duration("patience", 2*time.Minute, "how long to wait for anything that must happen")
)

// clusters bounds how many tests run at once. One under the storm's load takes several places, since it judges
// availability, and a node that gets no processor is not available.
var (
	clusterPlaces = int64(min(max(runtime.NumCPU()/4, 2), 6))
	stormPlaces   = min(clusterPlaces, 3)
	clusters      = semaphore.NewWeighted(clusterPlaces)
)

func TestMain(m *testing.M) {
	if os.Getenv(switchboardVariable) != "" {
		if err := serveSwitchboard(); err != nil {
			log.Fatal(err)
		}
		return
	}
	runWithOwnMounts()
	flag.Parse()
	if *clocks {
		dir, err := os.MkdirTemp("", "relaychain-clocks-")
		if err == nil {
			defer os.RemoveAll(dir)
			err = buildWithClocks(dir)
		}
		if err != nil {
			log.Panic(err)
		}
	}
	localtest.Main(m)
}

// sized picks the scaled size, or with -full the real one.
func sized[T any](scaled, actual T) T {
	if *full {
		return actual
	}
	return scaled
}
