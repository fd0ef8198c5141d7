package deploy_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test builds no image. It runs the step that lays out the last stage's root.
func TestTheImageHasATmpThatAnyUserMayWrite(t *testing.T) {
	text, err := os.ReadFile("Dockerfile")
	require.NoError(t, err)
	step := regexp.MustCompile(`(?ms)^RUN ([^\n]*/layout[^\n]*)$.*^FROM scratch$.*^COPY --from=build /layout/ /$`).FindSubmatch(text)
	require.NotNil(t, step, "the last stage copies no layout")
	root := filepath.Join(t.TempDir(), "root")
	output, err := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(string(step[1]), "/layout", root)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	tmp, err := os.Stat(filepath.Join(root, "tmp"))
	require.NoError(t, err)
	require.Equal(t, fs.ModeSticky|fs.ModePerm, tmp.Mode()&(fs.ModeSticky|fs.ModePerm))
}

func TestTheImagesUserOwnsItsVolume(t *testing.T) {
	text, err := os.ReadFile("Dockerfile")
	require.NoError(t, err)
	found := regexp.MustCompile(`(?ms)^COPY --from=build --chown=(\S+) \S+ (\S+)/$.*^USER (\S+)$.*^VOLUME (\S+)$`).FindStringSubmatch(string(text))
	require.NotNil(t, found, "no directory is given to the user before it becomes the volume")
	require.Equal(t, found[3:5], found[1:3])
}
