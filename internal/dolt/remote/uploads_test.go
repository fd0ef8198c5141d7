package remote

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/relaychain/relaychain/internal/base/disk"
)

func TestAnUploadThatWouldFillTheDiskIsRefusedBeforeItsFirstByte(t *testing.T) {
	dir := t.TempDir()
	free, _, err := disk.System.Space(dir)
	require.NoError(t, err)
	_, err = newUploads(dir).store(int64(2*free), strings.NewReader(""))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, codes.Unavailable, codeOf(err))
}
