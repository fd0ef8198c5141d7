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

// Admin reports whether a user who logs in here is an admin. The digest changes with the password alone.
func (u *Users) Admin(name string) (digest uint32, admin bool) {
	a := u.find(name)
	if a == nil || a.rights.Role != Admin {
		return 0, false
	}
	return crc32.ChecksumIEEE([]byte(a.hash)), true
}
