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
		connector.Dialer(dialer(dial))
	}
	return connector, err
}

type dialer DialFunc

func (d dialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d dialer) DialTimeout(network, address string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, address)
}
