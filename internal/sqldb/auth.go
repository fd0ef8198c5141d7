package sqldb

import (
	"net"

	"github.com/dolthub/vitess/go/mysql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/sqldb/engine"
)

// Role is what a user may do.
type Role = engine.Role

// The roles, each with the rights of those before it.
const (
	NoAccess  = engine.NoAccess
	ReadOnly  = engine.ReadOnly
	ReadWrite = engine.ReadWrite
	Admin     = engine.Admin
)

// Users checks credentials.
type Users interface {
	// Login returns a function that gives the user's present role. It is called for every statement.
	Login(name, password string) (rights func() Role, ok bool)
}

const erSecureTransportRequired = 3159

// authenticator takes a password only as text inside TLS, by caching_sha2_password's full exchange. MySQL's
// challenges would need a fast, unsalted hash of it on every node. Without TLS, only an empty password can be checked.
type authenticator struct{ server *Server }

func (a authenticator) DefaultAuthMethodDescription() mysql.AuthMethodDescription {
	return mysql.MysqlNativePassword
}

func (a authenticator) AuthMethods() []mysql.AuthMethod {
	native := mysql.NewMysqlNativeAuthMethod(a, a)
	if a.server.options.Users == nil {
		return []mysql.AuthMethod{native}
	}
	return []mysql.AuthMethod{mysql.NewSha2CachingAuthMethod(a, a, a), outsideTLS{native}}
}

// outsideTLS makes clients with TLS switch to the other method.
type outsideTLS struct{ mysql.AuthMethod }

func (outsideTLS) HandleUser(c *mysql.Conn, _ string) bool { return !c.TLSEnabled() }

// HandleUser accepts every name, so that the exchange does not tell which exist.
func (authenticator) HandleUser(string, net.Addr) bool { return true }

func (a authenticator) UserEntryWithHash(c *mysql.Conn, _ []byte, user string, response []byte, addr net.Addr) (mysql.Getter, error) {
	if len(response) > 0 && a.server.options.Users != nil {
		return nil, a.refuse(mysql.ERAccessDeniedError, "Access denied for user '%s': a password is accepted only over TLS", user)
	}
	return a.UserEntryWithPassword(c, user, "", addr)
}

func (a authenticator) UserEntryWithCacheHash(c *mysql.Conn, _ []byte, user string, response []byte, addr net.Addr) (mysql.Getter, mysql.CacheState, error) {
	if len(response) > 1 {
		return nil, mysql.AuthNeedMoreData, nil
	}
	account, err := a.UserEntryWithPassword(c, user, "", addr)
	return account, mysql.AuthAccepted, err
}

func (a authenticator) UserEntryWithPassword(c *mysql.Conn, user, password string, _ net.Addr) (mysql.Getter, error) {
	options := &a.server.options
	if options.RequireTLS && !c.TLSEnabled() {
		return nil, a.refuse(erSecureTransportRequired, "Access denied for user '%s': this node takes only connections with TLS", user)
	}
	if options.Users == nil {
		return account(func() Role { return Admin }), nil
	}
	rights, ok := options.Users.Login(user, password)
	if !ok {
		return nil, a.refuse(mysql.ERAccessDeniedError, "Access denied for user '%s'", user)
	}
	return account(rights), nil
}

func (a authenticator) refuse(code int, format, user string) error {
	a.server.refused.Add(1)
	return mysql.NewSQLError(code, mysql.SSAccessDeniedError, format, user)
}

// account carries a user's rights from the handshake to the session.
type account func() Role

func (account) Get() *querypb.VTGateCallerID { return nil }
