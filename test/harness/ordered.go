package harness

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Go's runtime orders goroutines, the cases of a select and the keys of a map as it likes. In the ordered runtime one
// number decides all that inside a bubble of testing/synctest, so a run repeats step for step. It uses one core and
// preempts nothing. The compiler's overlay leaves Go's own files as they are.

// Edit replaces the only occurrence of some text in a file.
type Edit struct{ File, Old, New string }

func after(file, old, code string) Edit { return Edit{file, old, old + "\n" + code} }

//go:embed testdata/order.go
var orderSource string

// orderedEdits name files of the standard library, and use what orderSource declares.
var orderedEdits = []Edit{
	// Only the draws that decide an order come from the bubble. The runtime also draws when it finds one of its own
	// locks taken, which depends on its other threads.
	after("runtime/synctest.go", "type synctestBubble struct {", "orderState"),
	after("runtime/rand.go", "func rand() uint64 {", "if s := orderOf(getg()); s != nil { return s.draw(drawValue) }"),
	after("runtime/rand.go", "func bootstrapRand() uint64 {", "if !mainStarted { return outside.draw(drawValue) }"),
	after("runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "j = uint32(drawFor(drawCase) % uint64(norder+1))"),
	after("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawFor(drawTimer))"),
	after("crypto/internal/sysrand/rand.go", "func Read(b []byte) {", "if orderedRead(b) { return }"),
	after("crypto/internal/sysrand/rand.go", "var firstUse atomic.Bool", "//go:linkname orderedRead\nfunc orderedRead([]byte) bool"),

	// Making a map draws nothing, so a bubble does not depend on what an earlier one has left in a pool.
	after("runtime/rand.go", "func maps_rand() uint64 {", "if true { return order }"),
	after("internal/runtime/maps/runtime.go", "func rand() uint64", "//go:linkname offset\nfunc offset() uint64"),
	{"internal/runtime/maps/table.go", "it.entryOffset = rand()", "it.entryOffset = offset()"},
	{"internal/runtime/maps/table.go", "it.dirOffset = rand()", "it.dirOffset = offset()"},

	// A context cancels its children in the order of their creation, and not of their addresses.
	after("context/context.go", "import (", `"maps"; "slices"`),
	{"context/context.go", "children map[canceler]struct{}", "born int\nchildren map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++\np.children[child] = p.born"},
	{"context/context.go", "for child := range c.children {", "for _, child := range slices.SortedFunc(" +
		"maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},

	// Nor does a select follow the addresses of its channels, as it starts their timers or waits twice on one.
	{"runtime/select.go", "\tblockTimerChan(c)", ""},
	after("runtime/select.go", "nextp = &gp.waiting", "blockTimers(scases, pollorder)"),
	after("runtime/select.go", "// lock all the channels involved in the select", "breakTies(scases, pollorder, lockorder)"),

	// Neither the real clock nor a goroutine outside the bubble changes whose turn it is.
	after("runtime/proc.go", "func retake(now int64) uint32 {", "if true { return 0 }"),
	after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if true { return 1 }"),
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "next = next && gp.bubble != nil"),
	{"runtime/proc.go", "pp.schedtick%61 == 0", "false"},
	{"runtime/proc.go", "batch *[256]guintptr", "batch *[orderedQueue]guintptr"},
	{"runtime/runtime2.go", "[256]guintptr", "[orderedQueue]guintptr"},

	// Code that shares its work among the cores sees the same number of them on every machine.
	after("runtime/debug.go", "func GOMAXPROCS(n int) int {", "if true { return orderedCores }"),
	after("runtime/debug.go", "func NumCPU() int {", "if true { return orderedCores }"),

	// Memory is freed only while the whole bubble waits, and pools keep their contents, so nobody can tell when.
	after("runtime/synctest.go", "gopark(synctestidle_c, nil, waitReasonSynctestRun, traceBlockSynctest, 0)", "collectIdle(gp)"),
	after("sync/pool.go", "func poolCleanup() {", "if true { return }"),

	after("runtime/proc.go", "func execute(gp *g, inheritTime bool) {", "traceTurn(gp)"),
	after("runtime/synctest.go", "total := bubble.total", "bubble.printTrace()"),
}

// orderedEnvironment is what a program with the ordered runtime needs.
func orderedEnvironment(order uint64) []string {
	return []string{"RELAYCHAIN_TEST_ORDER=" + strconv.FormatUint(order, 10), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off"}
}

// Overlay has the texts that the compiler is to read in place of files, by their absolute paths.
type Overlay map[string]string

// Apply edits files below dir.
func (o Overlay) Apply(dir string, edits ...Edit) error {
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join(dir, e.File))
		if err != nil {
			return err
		}
		if _, ok := o[path]; !ok {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			o[path] = string(text)
		}
		if strings.Count(o[path], e.Old) != 1 {
			return fmt.Errorf("%s must have %q once", e.File, e.Old)
		}
		o[path] = strings.Replace(o[path], e.Old, e.New, 1)
	}
	return nil
}

// StandardLibrary returns the folder of its sources.
func StandardLibrary() (string, error) {
	goroot, err := goCommand("", nil, "env", "GOROOT")
	return filepath.Join(strings.TrimSpace(goroot), "src"), err
}

func (o Overlay) addOrderedRuntime() error {
	library, err := StandardLibrary()
	if err != nil {
		return err
	}
	o[filepath.Join(library, "runtime", "order.go")] = orderSource
	return o.Apply(library, orderedEdits...)
}

// write returns the file for the compiler's -overlay.
func (o Overlay) write(dir string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range o {
		edited := filepath.Join(dir, strconv.Itoa(len(replace))) // with no extension, so that no linter finds it
		replace[original] = edited
		err = errors.Join(err, os.WriteFile(edited, []byte(text), 0o600))
	}
	list, failure := json.Marshal(struct{ Replace map[string]string }{replace})
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, failure, os.WriteFile(path, list, 0o600))
}
