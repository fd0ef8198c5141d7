package drive

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lib/pq"
)

func postgresConnector(user, address string, dial DialFunc) (driver.Connector, error) {
	connector, err := pq.NewConnector(fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable", user, address))
	if err == nil {
		connector.Dialer(dialer(dial))
	}
	return connector, err
}

// openOnceStarted waits for a PostgreSQL server, which listens before it takes sessions.
func (c *conn) openOnceStarted(ctx context.Context) (err error) {
	const cannotConnectNow = "57P03"
	_ = persist(ctx, func() error { // err keeps the last failure
		err = c.open(ctx)
		if refusal, ok := errors.AsType[*pq.Error](err); ok && refusal.Code == cannotConnectNow {
			return err
		}
		return nil
	})
	return err
}

// ErrNoPostGIS says that the server cannot store the changesets' map.
var ErrNoPostGIS = errors.New("the changesets need PostGIS: install it for the PostgreSQL that is on PATH")

// enablePostGIS also has later sessions load it as they connect, so that no timed statement pays for that.
func (c *conn) enablePostGIS(ctx context.Context) error {
	installed, err := number(c.query(ctx, "SELECT COUNT(*) FROM pg_available_extensions WHERE name = 'postgis'"))
	if err != nil {
		return err
	}
	if installed == 0 {
		return ErrNoPostGIS
	}
	return c.exec(ctx, "CREATE EXTENSION postgis", "ALTER DATABASE postgres SET session_preload_libraries = 'postgis-3'")
}

type dialer DialFunc

func (d dialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d dialer) DialTimeout(network, address string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, address)
}
