package planted

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A failure that the simulator has shown in some order must come again, so its counts of steps and events must too.
func TestASeedReplaysInItsOrder(t *testing.T) {
	if !slices.Contains(strings.Split(*plant, ","), "sim") {
		t.Skip("it needs -plant sim, since it compiles everything again")
	}
	t.Parallel()
	turns <- struct{}{}
	defer func() { <-turns }()
	counts := func(order string) string {
		test := exec.CommandContext(t.Context(), "go", "test", "-tags", "gms_pure_go", "-buildvcs=false", "-vet=off",
			"-count=1", "-v", "./internal/verify/sim", "-run", random, "-seeds", "3", "-order", order)
		test.Dir = root
		output, err := test.CombinedOutput()
		require.NoError(t, err, "%s", output)
		line := regexp.MustCompile(`\d+ steps: .*`).Find(output)
		require.NotEmpty(t, line, "%s", output)
		return string(line)
	}
	first := counts("1")
	require.Equal(t, first, counts("1"))
	require.NotEqual(t, first, counts("2"))
}
