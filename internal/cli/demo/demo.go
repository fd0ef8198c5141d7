// Package demo shows changes to a branch crossing a small cluster.
package demo

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// Topology is the cluster to show it on. Its last replica is three hops from the primaries.
func Topology() config.Topology { return config.Standard(3, 2, 3) }

const (
	places   = 50_000
	question = "SELECT name FROM `atlas/survey`.places WHERE id = 7"
)

// Show loads map data into a new, running cluster, takes a branch through its life, and says how to connect.
func Show(ctx context.Context, cluster *localcluster.Cluster, w io.Writer) error {
	replicas := cluster.Nodes(status.Replica)
	primary, last := cluster.Nodes(status.Primary)[0], replicas[len(replicas)-1]

	fmt.Fprintf(w, "Loading %d places at %s.\n", places, primary.Name)
	writer, err := connect(ctx, primary)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := load(ctx, writer); err != nil {
		return err
	}
	reader, err := connect(ctx, last)
	if err != nil {
		return err
	}
	defer reader.Close()

	fmt.Fprintf(w, "\nAfter each change at %s, this is asked of %s, two relays away:\n  %s\n\n",
		primary.Name, last.Name, question)
	for _, step := range []struct{ name, statement string }{
		{"create", "CALL dolt_branch('survey', 'main')"},
		{"commit", "UPDATE `atlas/survey`.places SET name = 'Ferngate Library' WHERE id = 7"},
		{"rewrite", "CALL dolt_branch('-f', 'survey', 'main')"},
		{"delete", "CALL dolt_branch('-D', 'survey')"},
		{"re-create", "CALL dolt_branch('survey', 'main')"},
	} {
		began := time.Now()
		answer, err := changeAndAsk(ctx, writer, reader, step.statement)
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		fmt.Fprintf(w, "%-10s %s\n%7.1f ms   %s\n", step.name, step.statement, time.Since(began).Seconds()*1000, answer)
	}
	if err := showLog(ctx, reader, w); err != nil {
		return err
	}
	fmt.Fprintf(w, "\nTo write:   %s\nTo read:    %s\nDashboard:  http://%s/\n",
		client(primary), client(last), primary.HTTP)
	return nil
}

func load(ctx context.Context, writer *sql.DB) error {
	rows := make([]string, places)
	for id := range rows {
		kind := [...]string{"Bridge", "Mill", "School", "Well", "Harbour"}[id%5]
		rows[id] = fmt.Sprintf("(%d, '%s %[1]d', %[3]f, %f)", id, kind, 51+rand.Float64(), -2+rand.Float64())
	}
	for _, statement := range []string{
		"CREATE DATABASE atlas", "USE atlas",
		"CREATE TABLE places (id INT PRIMARY KEY, name VARCHAR(80) NOT NULL, lat DOUBLE, lon DOUBLE)",
		"INSERT INTO places VALUES " + strings.Join(rows, ","),
	} {
		if _, err := writer.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// connect returns a pool of one session, so that what is set on it stays set.
func connect(ctx context.Context, n *localcluster.Node) (*sql.DB, error) {
	db, err := sql.Open("mysql", n.DSN(""))
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	if err := db.PingContext(ctx); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// changeAndAsk carries the change's position to the replica, whose answer then waits for it.
func changeAndAsk(ctx context.Context, writer, reader *sql.DB, statement string) (answer string, err error) {
	const unknownDatabase = 1049
	var position uint64
	if _, err := writer.ExecContext(ctx, statement); err != nil {
		return "", err
	}
	if err := writer.QueryRowContext(ctx, "SELECT @@relaychain_last_write").Scan(&position); err != nil {
		return "", err
	}
	if _, err := reader.ExecContext(ctx, fmt.Sprint("SET @@relaychain_min_position = ", position)); err != nil {
		return "", err
	}
	err = reader.QueryRowContext(ctx, question).Scan(&answer)
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok && refusal.Number == unknownDatabase {
		return refusal.Error(), nil
	}
	return answer, err
}

func showLog(ctx context.Context, reader *sql.DB, w io.Writer) error {
	rows, err := reader.QueryContext(ctx, "SELECT position, kind, incarnation FROM atlas.relaychain_log "+
		"WHERE ref = 'refs/heads/survey' ORDER BY position")
	if err != nil {
		return err
	}
	defer rows.Close()
	fmt.Fprintf(w, "\nIts relaychain_log has each change once. The re-created branch is a new incarnation.\n"+
		"  position  kind    incarnation\n")
	for rows.Next() {
		var position, kind, incarnation string
		if err := rows.Scan(&position, &kind, &incarnation); err != nil {
			return err
		}
		fmt.Fprintf(w, "  %-8s  %-6s  %s\n", position, kind, incarnation)
	}
	return rows.Err()
}

func client(n *localcluster.Node) string {
	host, port, _ := net.SplitHostPort(n.SQL)
	return fmt.Sprintf("mysql -h %s -P %s -u root atlas", host, port)
}
