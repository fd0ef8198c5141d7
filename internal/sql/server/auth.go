package server

import (
	"errors"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

const (
	erNotSupportedAuthMode    = 1251
	erSecureTransportRequired = 3159
)

// logIn gives the connection a new session, at its start or for COM_CHANGE_USER. After an error it must be closed.
func (c *client) logIn(login wire.Login) error {
	rights, password, err := c.authenticate(login)
	if err != nil {
		return err
	}
	if err := c.takePlace(rights()); err != nil {
		c.server.refused.Add(1)
		if errors.Is(err, access.ErrFull) {
			c.server.noteTurnedAway()
		}
		return err
	}
	c.closeSession()
	c.session = c.server.engine.NewSession(engine.Client{
		ID:         c.id,
		User:       login.User,
		Password:   password,
		Address:    c.socket.RemoteAddr().String(),
		Process:    c.conn.Process,
		Rights:     rights,
		FoundRows:  c.conn.Has(mysql.CapabilityClientFoundRows),
		OpenFile:   c.openFile,
		Disconnect: c.socket.cut,
		Watch:      c.watch,
		Status:     c.status,
	})
	if login.Collation != 0 {
		c.collation = login.Collation
	}
	if err := c.session.AdoptCharset(c.collation); err != nil {
		return err
	}
	if login.Database != "" {
		if err := c.use(login.Database); err != nil {
			return err
		}
	}
	return c.socket.SetDeadline(time.Time{})
}

// takePlace counts the connection as a user's. A pool that logs in again to reset a session keeps its place.
func (c *client) takePlace(rights *access.Rights) (err error) {
	if c.leave == nil || c.user != rights.Name {
		c.giveUpPlace()
		c.user = rights.Name
		c.leave, err = c.server.options.Usage.Connect(rights, c.server.options.Limits.MaxConnections)
	}
	return err
}

func (c *client) giveUpPlace() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}

func (c *client) authenticate(login wire.Login) (rights func() *access.Rights, password string, err error) {
	options := &c.server.options
	refuse := func(number int, cause string) error {
		c.server.refused.Add(1)
		return mysql.NewSQLError(number, mysql.SSAccessDeniedError, "Access denied for user '%s'%s", login.User, cause)
	}
	if options.RequireTLS && !c.conn.Has(mysql.CapabilityClientSSL) {
		return nil, "", refuse(erSecureTransportRequired, ": this node takes only connections with TLS")
	}
	password, err = c.conn.AskPassword(login, c.server.passwordKey)
	switch {
	case errors.Is(err, wire.ErrNoPlugins) && options.Users != nil:
		c.server.refused.Add(1)
		return nil, "", mysql.NewSQLError(erNotSupportedAuthMode, "08004", "%v", err)
	case err != nil && !isUnsentPassword(err):
		return nil, "", err
	case options.Users == nil:
		return access.Fixed(login.User, access.Admin), password, nil
	case err != nil:
		return nil, "", refuse(mysql.ERAccessDeniedError, ": "+err.Error())
	}
	rights, err = access.LoginFrom(options.Users, c.socket.RemoteAddr().String(), login.User, password)
	if errors.Is(err, access.ErrBusy) {
		return nil, "", mysql.NewSQLError(mysql.ERConCount, "08004", "Too many connections: %v", err)
	} else if err != nil {
		return nil, "", refuse(mysql.ERAccessDeniedError, "")
	}
	return rights, password, nil
}

// isUnsentPassword tells the errors after which the conversation can go on.
func isUnsentPassword(err error) bool {
	return errors.Is(err, wire.ErrPasswordWithoutTLS) || errors.Is(err, wire.ErrNoPlugins) ||
		errors.Is(err, wire.ErrUnreadablePassword)
}
