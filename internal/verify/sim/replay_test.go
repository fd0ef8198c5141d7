package sim_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Go's runtime orders a node's goroutines, the cases of a select and the keys of a map as it likes. With -order, the
// tests are built again with a runtime in which that number decides them. The compiler's overlay leaves Go's own
// files as they are.

var order = flag.Uint64("order", 0,
	"if not 0, fixes the order of goroutines, so that the same command replays; that compiles everything again")

// orderedVariable is set in the process that has such a runtime.
const orderedVariable = "RELAYCHAIN_TEST_ORDERED"

func TestMain(m *testing.M) {
	flag.Parse()
	if *order == 0 || os.Getenv(orderedVariable) != "" {
		m.Run()
		return
	}
	if err := runInOrder(); err != nil {
		log.Fatal(err)
	}
}

// runtimeEdits each put some code after a line of the runtime, by file. Only the draws that decide an order come from
// the bubble. The runtime also draws when it finds one of its own locks taken, which depends on its other threads.
var runtimeEdits = map[string]map[string]string{
	"synctest.go": {"type synctestBubble struct {": "draws uint64"},
	"rand.go": {
		"func rand() uint64 {": "if b := getg().bubble; b != nil { return b.draw() }",
		// These are the keys of the maps' hashes.
		"func bootstrapRand() uint64 {": "if !mainStarted { return startup.draw() }",
	},
	"select.go": {"j := cheaprandn(uint32(norder + 1))": "j = uint32(rand() % uint64(norder+1))"},
	"time.go":   {"t.rand = cheaprand()": "t.rand = uint32(rand())"},
	"proc.go":   {"func retake(now int64) uint32 {": "if true { return 0 } // nothing is preempted"},
	"sema.go":   {"func internal_sync_nanotime() int64 {": "if true { return 1 } // no mutex starves"},
}

// drawing is SplitMix64. The order is set by the linker.
const drawing = `package runtime

var startup synctestBubble
var order string

//go:nosplit
func (b *synctestBubble) draw() uint64 {
	b.draws++
	x := b.draws * 0x9e3779b97f4a7c15
	for i := 0; i < len(order); i++ {
		x = x*31 + uint64(order[i])
	}
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
`

func runInOrder() error {
	dir, err := os.MkdirTemp("", "relaychain-order-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOrderedRuntime(dir)
	if err != nil {
		return err
	}
	program := filepath.Join(dir, "sim.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-tags", "gms_pure_go", "-buildvcs=false",
		"-overlay", overlay, "-ldflags", "-X runtime.order="+strconv.FormatUint(*order, 10), "-o", program)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build with the ordered runtime: %w\n%s", err, output)
	}
	// The collector would take turns with the goroutines at times of its own.
	again := exec.Command(program, append(os.Args[1:], "-test.parallel=1")...)
	again.Env = append(os.Environ(), orderedVariable+"=yes", "GOMAXPROCS=1", "GOGC=off")
	again.Stdout, again.Stderr = os.Stdout, os.Stderr
	return again.Run()
}

func writeOrderedRuntime(dir string) (overlay string, _ error) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	source := filepath.Join(strings.TrimSpace(string(goroot)), "src", "runtime")
	texts := map[string]string{"order.go": drawing}
	for file, edits := range runtimeEdits {
		original, err := os.ReadFile(filepath.Join(source, file))
		if err != nil {
			return "", err
		}
		texts[file] = string(original)
		for start, code := range edits {
			if strings.Count(texts[file], start) != 1 {
				return "", fmt.Errorf("runtime/%s must have %q once", file, start)
			}
			texts[file] = strings.Replace(texts[file], start, start+"\n"+code, 1)
		}
	}
	replace := map[string]string{}
	for file, text := range texts {
		replace[filepath.Join(source, file)] = filepath.Join(dir, file)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
	}
	list, failure := json.Marshal(struct{ Replace map[string]string }{replace})
	overlay = filepath.Join(dir, "overlay.json")
	return overlay, errors.Join(err, failure, os.WriteFile(overlay, list, 0o600))
}

func TestTheOrderedRuntimeFitsThisGo(t *testing.T) {
	_, err := writeOrderedRuntime(t.TempDir())
	require.NoError(t, err)
}
