// The race detector makes its shadow of every allocation resident, touched or not.
//go:build !race

package memory

import (
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// mappings sums the resident bytes of the process, and the size of what is advised to be huge.
func mappings(t *testing.T) (resident, advised int64) {
	t.Helper()
	text, err := os.ReadFile("/proc/self/smaps")
	assert.NoError(t, err)
	var size, kib int64
	for line := range strings.Lines(string(text)) {
		if _, err := fmt.Sscanf(line, "Size: %d", &kib); err == nil {
			size = kib << 10
		} else if _, err := fmt.Sscanf(line, "Rss: %d", &kib); err == nil {
			resident += kib << 10
		} else if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			advised += size
		}
	}
	return resident, advised
}

// hasFreshHeap reports whether the heap is as new as that of a node which starts. If not, it runs the test in a new process.
func hasFreshHeap(t *testing.T) bool {
	t.Helper()
	const mark = "RELAYCHAIN_TEST_FRESH_HEAP"
	if os.Getenv(mark) != "" {
		return true
	}
	fresh := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	fresh.Env = append(os.Environ(), mark+"=1", "GODEBUG=gctrace=1") // which makes each collection slow to end
	output, err := fresh.CombinedOutput()
	assert.NoError(t, err, "%s", output)
	return false
}

func TestHugePagesTakeNoMemoryAndEndNearTheLimit(t *testing.T) {
	if !hugePagesNeedAdvice() || !mayMap(2*mostHuge) {
		t.Skip("this kernel takes no advice on huge pages")
	}
	if !hasFreshHeap(t) {
		return
	}
	debug.SetMemoryLimit(2 * smallHeap)
	PrepareGrowth(t.Context())
	_, advised := mappings(t)
	assert.Zero(t, advised, "a small node has none")

	debug.SetMemoryLimit(4 << 30)
	PrepareGrowth(t.Context())
	resident, advised := mappings(t)
	assert.EqualValues(t, 2<<30-smallHeap, advised)
	assert.Less(t, ReadHeap().Allocated, int64(smallHeap))
	assert.Less(t, resident, int64(smallHeap))

	debug.SetMemoryLimit(2 << 30)
	for deadline := time.Now().Add(time.Minute); advised > 0; _, advised = mappings(t) {
		if time.Now().After(deadline) {
			t.Fatal("the advice stands")
		}
		time.Sleep(50 * time.Millisecond)
	}
}
