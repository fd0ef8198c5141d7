// Package memorytest serves tests that depend on the process's heap, or that change its limit.
package memorytest

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
)

const aloneVariable = "RELAYCHAIN_TEST_ALONE"

// RanElsewhere runs the test again in a process of its own, whose heap has nothing that other tests left behind. It reports
// false in that process. Otherwise the test has its verdict, and must return.
func RanElsewhere(t *testing.T) bool {
	t.Helper()
	if os.Getenv(aloneVariable) == t.Name() {
		return false
	}
	exactly := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.v", "-test.run=" + exactly}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.timeout" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	alone := exec.CommandContext(t.Context(), os.Args[0], args...) //nolint:gosec // this very program
	alone.Env = append(os.Environ(), aloneVariable+"="+t.Name())
	output, err := alone.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" ")
	t.Log(strings.ReplaceAll(string(output), "\n", "\n| "))
	return true
}

// Live is the size of the heap without its garbage. It may be asked only after RanElsewhere.
func Live(t *testing.T) int64 {
	t.Helper()
	require.NotEmpty(t, os.Getenv(aloneVariable), "the heap is shared with other tests")
	runtime.GC()
	runtime.GC() // what a sync.Pool holds outlasts the first
	return memory.ReadHeap().Live
}

// LeaveRoom lowers the process's limit, so that requests are refused once the heap has grown by about so much.
func LeaveRoom(t *testing.T, bytes int64) {
	t.Helper()
	t.Cleanup(SetLimit((Live(t) + bytes) / 2 * 3))
}

// SetLimit changes the process's limit until restore is called.
func SetLimit(bytes int64) (restore func()) {
	before := debug.SetMemoryLimit(bytes)
	return func() { debug.SetMemoryLimit(before) }
}
