package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// commandLine finds a line that runs relaychain, up to any comment, redirection or pipe.
var commandLine = regexp.MustCompile(`(?m)^[ \t]*(?:bin/)?relaychain ([^#<>|&\n]+)`)

func checkCommandLines(t *testing.T, text string) (found int) {
	for _, match := range commandLine.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", " "), -1) {
		found++
		if !strings.Contains(match[1], "--help") && !strings.Contains(match[1], "--version") {
			_, err := newParser(t.Context()).Parse(strings.Fields(strings.ReplaceAll(match[1], `"$position"`, "1")))
			assert.NoError(t, err, match[0])
		}
	}
	return found
}

func TestEveryCommandHasJSONAndAnExampleThatParses(t *testing.T) {
	for _, command := range newParser(t.Context()).Model.Leaves(true) {
		assert.Positive(t, checkCommandLines(t, command.Detail), "%s has no example", command.Path())
		hasJSON := false
		for node := command; node != nil; node = node.Parent {
			hasJSON = hasJSON || slices.ContainsFunc(node.Flags, func(f *kong.Flag) bool { return f.Name == "json" })
		}
		assert.True(t, hasJSON || command.Name == "demo", "%s has no --json", command.Path())
	}
}

func TestNoPathIsTakenFromAURL(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"seed %s", "up --dir %s", "up --dir d --topology %s", "init --topology t --dir %s", "join --dir %s",
		"promote --dir %s", "promote --config %s", "verify --config c --data %s", "serve --config %s",
		"user add ada --users %s", "user import %s", "status --ca %s", "restore s3://b %s", "serve --backup %s",
	} {
		parse := func(path string) error {
			_, err := newParser(t.Context()).Parse(strings.Fields(fmt.Sprintf(line, path)))
			return err
		}
		for _, url := range []string{"s3://bucket/atlas", "gs:/bucket", "file:///backups", "ada@host:/backups", "./s3://b"} {
			if line == "seed %s" && strings.HasPrefix(url, "s3://") {
				assert.NoError(t, parse(url))
			} else {
				assert.ErrorContains(t, parse(url), "only a local path", line)
			}
		}
		for _, path := range []string{"backup", "/backups/s3:", "2027-01-08T12:00:00/atlas"} {
			assert.NoError(t, parse(path), line)
		}
	}
}

// Commands that need several machines can only be parsed. The others are also run, in test/operations.
func TestCommandsInTheDocsParse(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	nested, err := filepath.Glob("../../docs/*/*.md")
	require.NoError(t, err)
	pages = append(pages, nested...)
	var commands strings.Builder
	shellBlock := regexp.MustCompile("(?s)```(?:sh|shell)\n(.*?)```")
	for _, page := range append(pages, "../../README.md") {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
			commands.WriteString(block[1])
		}
	}
	assert.Greater(t, checkCommandLines(t, commands.String()), 20)
}
