package operations_test

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestTheTileExampleLogsInAndPassesOverNULL(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the example needs python3")
	}
	page, err := os.ReadFile("../../docs/reference/history.md")
	require.NoError(t, err)
	example := regexp.MustCompile("(?s)```python\n(.*?)```").FindStringSubmatch(string(page))[1]

	c := localtest.Up(t, config.Standard(1, 0, 0))
	n := c.Node("primary-1")
	require.Zero(t, runWith(t, "a long password", "user", "add", "--node", n.HTTP, "tiles", "--role", "read-only").code)
	db := connect(t, n.DSN("")+"?multiStatements=true")
	_, err = db.Exec("CREATE DATABASE atlas; CREATE TABLE atlas.places (id INT PRIMARY KEY, lon DOUBLE, lat DECIMAL(9,6))")
	require.NoError(t, err)
	var built string
	require.NoError(t, db.QueryRow("SELECT relaychain_position()").Scan(&built))
	_, err = db.Exec("INSERT INTO atlas.places VALUES (1, NULL, NULL), (2, 13.4, 52.5)")
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	python := exec.CommandContext(ctx, "python3", "-c", example, n.HTTP, built)
	python.Dir, python.Stderr = t.TempDir(), t.Output()
	python.Env = append(os.Environ(), "no_proxy=127.0.0.1",
		"RELAYCHAIN_USER=tiles", "RELAYCHAIN_PASSWORD=a long password", "RELAYCHAIN_CA="+c.Dir().AuthorityCert())
	output, err := python.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, python.Start())
	defer func() { cancel(); _ = python.Wait() }()
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "expire 14/8801/5374\n", line)

	// Root has no password here, so only a refusal shows that the example sends one.
	refused := exec.CommandContext(ctx, "python3", "-c", example, n.HTTP, built)
	refused.Dir, refused.Env = t.TempDir(), append(python.Environ(), "RELAYCHAIN_PASSWORD=wrong")
	complaint, _ := refused.CombinedOutput()
	require.Contains(t, string(complaint), "401")
}
