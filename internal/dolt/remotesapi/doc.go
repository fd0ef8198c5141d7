// Package remotesapi is the gRPC side of Dolt's remote protocol, generated from remotesapi.proto.
package remotesapi

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative remotesapi.proto
