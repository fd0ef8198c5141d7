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

func TestHugePagesTakeNoMemoryAndEndNearTheLimit(t *testing.T) {
	if !hugePagesNeedAdvice() || !mayMap(2*mostHuge) {
		t.Skip("this kernel takes no advice on huge pages")
	}
	const mark = "RELAYCHAIN_TEST_FRESH_HEAP"
	if os.Getenv(mark) == "" { // the heap must be as new as that of a node which starts
		fresh := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		fresh.Env = append(os.Environ(), mark+"=1")
		output, err := fresh.CombinedOutput()
		assert.NoError(t, err, "%s", output)
		return
	}
	debug.SetMemoryLimit(2 * smallHeap)
	UseHugePages(t.Context())
	_, advised := mappings(t)
	assert.Zero(t, advised, "a small node has none")

	debug.SetMemoryLimit(4 << 30)
	UseHugePages(t.Context())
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
