// Package remotesapi is the gRPC side of Dolt's remote protocol, generated from remotesapi.proto.
package remotesapi

//go:generate protoc --go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. remotesapi.proto
