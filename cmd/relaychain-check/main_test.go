package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheBenchmarksExamplesParse(t *testing.T) {
	page, err := os.ReadFile("../../docs/benchmark.md")
	require.NoError(t, err)
	details, err := os.ReadFile("../../journal/the-benchmark-in-full.md")
	require.NoError(t, err)
	text := strings.ReplaceAll(string(page)+string(details)+new(benchCommand).Help(), "\\\n", " ")
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("test", 0o750))
	for _, named := range []string{"cluster.json", "test/in-cgroup"} { // the parser looks for them
		require.NoError(t, os.WriteFile(named, nil, 0o600))
	}
	examples := regexp.MustCompile(`(?m)^[ \t]*(?:bin/)?relaychain-check (bench [^#<>|&\n]+)`).FindAllStringSubmatch(text, -1)
	require.Greater(t, len(examples), 3)
	for _, example := range examples {
		_, err := kong.Must(&commands{}).Parse(strings.Fields(example[1]))
		assert.NoError(t, err, example[0])
	}
}
