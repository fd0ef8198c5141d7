package operations_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
)

// The blocks marked "sh" in these pages are run in order, beside `relaychain up --dir cluster`.
// Those marked "shell" need other machines or never end; cmd/relaychain checks that they parse.
var pages = []string{
	"README.md", "docs/guides/try-it.md", "docs/guides/runbook.md",
	"docs/reference/commands.md", "docs/reference/history.md", "docs/reference/security.md",
	"docs/reference/settings.md", "docs/guides/editing.md", "docs/guides/publishing.md",
}

func TestTheCommandsInTheDocs(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"bash", "mariadb", "curl"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs " + tool)
		}
	}
	for _, page := range pages {
		t.Run(page, func(t *testing.T) {
			text, err := os.ReadFile(filepath.Join("../..", page))
			require.NoError(t, err)
			var script strings.Builder
			for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
				script.WriteString(block[1])
			}
			require.NotZero(t, script.Len())

			dir, binary := t.TempDir(), localtest.Binary(t)
			require.NoError(t, os.Mkdir(filepath.Join(dir, "bin"), 0o750))
			require.NoError(t, os.Symlink(binary, filepath.Join(dir, "bin", "relaychain")))
			_, manifest := up(t, filepath.Join(dir, "cluster"))
			address := manifest.Nodes[0].HTTP

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			shell := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c",
				strings.ReplaceAll(script.String(), "127.0.0.1:7400", address))
			shell.Dir = dir
			shell.Env = append(os.Environ(), "PATH="+filepath.Join(dir, "bin")+":"+os.Getenv("PATH"),
				"RELAYCHAIN_NODE="+address, "no_proxy=127.0.0.1")
			output, err := shell.CombinedOutput()
			t.Logf("%s", output)
			require.NoError(t, err)
		})
	}
}
