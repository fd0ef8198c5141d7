package faults

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// ownMountsVariable is set in the process that runs the tests in a mount namespace of its own.
const ownMountsVariable = "RELAYCHAIN_TEST_OWN_MOUNTS"

// runWithOwnMounts runs this program again in a new mount namespace, and exits as that does. It returns if this is that
// run, or if it may not make one, and so cannot mount either.
//
// Any other namespace that is made on the machine copies the mounts that it sees. It would keep a volume's file system
// alive after its power loss, and mounting the volume again would give that dead one back.
func runWithOwnMounts() {
	if os.Getenv(ownMountsVariable) != "" {
		return
	}
	again := exec.Command(os.Args[0], os.Args[1:]...)
	again.Env = append(os.Environ(), ownMountsVariable+"=yes")
	again.Stdin, again.Stdout, again.Stderr = os.Stdin, os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig goes by the thread
	err := again.Run()
	if _, ran := errors.AsType[*exec.ExitError](err); ran || err == nil {
		os.Exit(again.ProcessState.ExitCode())
	}
}

func TestNoOtherProcessSeesTheVolumes(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("making a mount namespace needs root:", err)
	}
	own, err := os.Readlink("/proc/self/ns/mnt")
	require.NoError(t, err)
	parents, err := os.Readlink("/proc/" + strconv.Itoa(os.Getppid()) + "/ns/mnt")
	require.NoError(t, err)
	require.NotEqual(t, parents, own)
}
