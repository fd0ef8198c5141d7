package access

import (
	"fmt"
	"testing"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// BenchmarkReads is what rights add to a lookup, for a user who reads everything and for those with more and more
// grants.
func BenchmarkReads(b *testing.B) {
	ref := reflog.Ref{Database: "atlas", Name: "refs/heads/team-0/edit"}
	for _, grants := range []int{0, 2, 16, maxGrants} {
		rights := &Rights{Role: ReadOnly, Grants: Grants{}}
		for i := range grants {
			rights.Role, rights.Grants[Pattern(fmt.Sprintf("atlas/team-%d/*", i))] = Limited, ReadOnly
		}
		b.Run(fmt.Sprint(grants), func(b *testing.B) {
			for b.Loop() {
				if !rights.Reads(ref) {
					b.Fatal("the ref is hidden")
				}
			}
		})
	}
}
