package harness

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheOrderedRuntimeFitsThisGo(t *testing.T) {
	require.NoError(t, Overlay{}.addOrderedRuntime())
}

func TestOnlyTheGoSourcesDecideTheOrder(t *testing.T) {
	orderWith := func(name string) uint64 {
		module := fstest.MapFS{"go.mod": {}, "cmd/a/a.go": {}, "internal/b/b_test.go": {}, "test/c/c.go": {}}
		module[name] = &fstest.MapFile{Data: []byte("changed")}
		order, err := OrderOf(module)
		require.NoError(t, err)
		return order
	}
	plain := orderWith("README.md")
	for _, name := range []string{"docs/architecture.md", "journal/a.go", "bin/a.go", "test/suite/orders.txt", "cmd/a/.#a.go"} {
		require.Equal(t, plain, orderWith(name), name)
	}
	for _, name := range []string{"go.mod", "cmd/a/a.go", "internal/b/b_test.go", "test/c/new.go"} {
		require.NotEqual(t, plain, orderWith(name), name)
	}
}

func TestATestIsSimulatedIfItsHelpersEnterABubble(t *testing.T) {
	dir := t.TempDir() + "/world"
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{
		"world.go": {Data: []byte("package world\nfunc Run() { play() }\nfunc play() { play(); synctest.Test() }")},
		"world_test.go": {Data: []byte(`package world_test
			func TestDirect() { t.Run("", func() { synctest.Test() }) }
			func TestThroughThePackage() { world.Run() }
			func (l link) over() { world.Run() }
			func (l link) Run() { synctest.Test() }
			func TestThroughAMethod() { link{}.over() }
			func TestOnTheRealClock() { t.Run(); other.play() }
			func TestProperty() { rapid.Check() }`)},
	}))
	simulated, err := SimulatedTests(dir)
	require.NoError(t, err)
	require.Equal(t, []string{"TestDirect", "TestThroughAMethod", "TestThroughThePackage"}, simulated)
	properties, err := PropertyTests(dir)
	require.NoError(t, err)
	require.Equal(t, []string{"TestProperty"}, properties)
}
