package demo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/demo"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestEachStepReachesTheLastReplica(t *testing.T) {
	var out strings.Builder
	require.NoError(t, demo.Show(t.Context(), localtest.Up(t, demo.Topology()), &out))
	require.Regexp(t, `(?s)commit .* ms +Ferngate Library\n.*delete .* ms +Error 1049`+
		`.*create .*move .*force .*delete .*create .*mysql -h`, out.String())
}
