package remote_test

import (
	"testing"

	"google.golang.org/grpc/codes"
)

// Dolt would try again for ever if it were told that the root had changed.
func TestAPushToAHiddenBranchIsRefusedAsToAnAbsentOne(t *testing.T) {
	w := newWorld(t, 0)
	w.commit("refs/heads/hidden", "not for all")
	for _, ref := range []string{"refs/heads/hidden", "refs/heads/absent"} {
		_, err := w.open("limited").prepare(targets{ref: w.main})()
		requireRefusal(t, err, codes.PermissionDenied, "lacks the role read-write")
	}
}
