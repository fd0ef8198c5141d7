package access

import (
	"hash/crc32"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// AdminSince returns the position since which a user of the cluster has been an admin, with the present password.
func (u *Users) AdminSince(name string) (since reflog.Position, admin bool) {
	policy := u.policy()
	a, grant := policy.accounts[name], policy.facts[grantPrefix+name+"/"+Admin.String()+"/"+string(Everything)]
	if a == nil || !grant.Exists() {
		return 0, false
	}
	return max(a.rights.Account, grant.Incarnation), true
}

// OwnPassword returns a digest of the password of one of the node's own accounts.
func (u *Users) OwnPassword(name string) uint32 {
	if a := u.inFile(name); a != nil {
		return a.digest()
	}
	return 0
}

// AdminWith reports whether the password that had this digest makes its user an admin here. The account may have been
// imported into the cluster since.
func (u *Users) AdminWith(name string, password uint32) bool {
	for _, a := range []*account{u.inCluster(name), u.inFile(name)} {
		if a != nil && a.digest() == password {
			return a.rights.Role == Admin
		}
	}
	return false
}

func (a *account) digest() uint32 { return crc32.ChecksumIEEE([]byte(a.hash)) }
