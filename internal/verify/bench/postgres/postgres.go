// Package postgres is the benchmark's driver for PostgreSQL. It stands apart so that relaychain need not contain it.
package postgres

import (
	"context"
	"database/sql/driver"
	"fmt"
	"net"
	"time"

	"github.com/lib/pq"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Connector is a drive.Driver.
func Connector(user, address string, dial drive.DialFunc) (driver.Connector, error) {
	connector, err := pq.NewConnector(fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable", user, address))
	if err == nil {
		connector.Dialer(dialer(dial))
	}
	return connector, err
}

type dialer drive.DialFunc

func (d dialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d dialer) DialTimeout(network, address string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, address)
}
