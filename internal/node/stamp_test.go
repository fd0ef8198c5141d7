package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFileOfTheSameSizeAndTimeHasAnotherStamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	deploy := func(text string) fileStamp {
		require.NoError(t, errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))))
		return stamp(path)
	}
	require.NotEqual(t, deploy("old"), deploy("new"))
	require.Equal(t, stamp(path), stamp(path))
}
