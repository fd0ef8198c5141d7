package drive

import (
	"context"
	"database/sql/driver"
	"fmt"
	"net"
	"time"

	"github.com/lib/pq"
)

func postgresConnector(user, address string, dial DialFunc) (driver.Connector, error) {
	connector, err := pq.NewConnector(fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable", user, address))
	if err == nil {
		connector.Dialer(postgresDialer(dial))
	}
	return connector, err
}

type postgresDialer DialFunc

func (d postgresDialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d postgresDialer) DialTimeout(network, address string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, address)
}
