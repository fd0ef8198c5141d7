package packetnet_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

func twoHosts(t *testing.T, c packetnet.Conditions) (*packetnet.Network, packetnet.Path) {
	if os.Getuid() != 0 {
		t.Skip("network namespaces need root")
	}
	network := packetnet.New(c)
	t.Cleanup(network.Close)
	from, err := network.Add(packetnet.HostOptions{Region: "east"})
	require.NoError(t, err)
	to, err := network.Add(packetnet.HostOptions{Region: "west"})
	require.NoError(t, err)
	return network, packetnet.Path{From: from, To: to}
}

func TestTCPCrossesALinkNoSoonerThanItAllows(t *testing.T) {
	network, path := twoHosts(t, packetnet.Conditions{Delay: 20 * time.Millisecond, BytesPerSecond: 2e6, Loss: 0.01})
	took, err := path.Flow(t.Context(), 400e3)
	require.NoError(t, err)
	require.Greater(t, took, 220*time.Millisecond)
	require.Greater(t, network.Bytes()[path], int64(400e3))

	network.Set(path, packetnet.Conditions{Loss: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = path.Flow(ctx, 1)
	require.Error(t, err)
}

func TestAProcessRunsOnItsHost(t *testing.T) {
	_, path := twoHosts(t, packetnet.Conditions{})
	var output strings.Builder
	cmd := exec.Command("ip", "-brief", "address")
	cmd.Stdout = &output
	require.NoError(t, path.To.Start(cmd))
	require.NoError(t, cmd.Wait())
	require.Contains(t, output.String(), "127.0.1.1/8")
	require.NotContains(t, output.String(), "127.0.0.1")
}
