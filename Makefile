# Everything here needs only Go and make.
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo dev)
GOARCH  ?= $(shell go env GOARCH)
TAGS    := -tags gms_pure_go -buildvcs=false
RELEASE := relaychain-$(VERSION)-linux-$(GOARCH)
export CGO_ENABLED ?= 0

.PHONY: build test lint demo release clean

build:
	go build $(TAGS) -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/relaychain ./cmd/relaychain

test:
	go test $(TAGS) -timeout 30m ./...

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet $(TAGS) ./...
	golangci-lint run ./...

demo: build
	bin/relaychain demo

release:
	rm -rf dist/$(RELEASE)
	GOOS=linux GOARCH=$(GOARCH) go build $(TAGS) -trimpath -ldflags '-s -w -X main.version=$(VERSION)' -o dist/$(RELEASE)/relaychain ./cmd/relaychain
	cp -R LICENSE README.md CHANGELOG.md docs journal deploy dist/$(RELEASE)/
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	cd dist && sha256sum $(RELEASE).tar.gz > $(RELEASE).tar.gz.sha256

clean:
	rm -rf bin dist
