# Everything here needs only Go and make.
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo dev)
GOARCH  ?= $(shell go env GOARCH)
TAGS    := -tags gms_pure_go -buildvcs=false
RELEASE := relaychain-$(VERSION)-linux-$(GOARCH)
# FLAGS are those of test/suite, and ARGS those of the tests themselves.
SUITE   ?= go run -buildvcs=false ./test/suite
REAL     = $(SUITE) -runtime ordinary -real-time $(FLAGS)
PLANT   ?= sim,faults
# A cluster that is starved of cores misses its deadlines. So few packages run at once, those that keep every core BUSY
# have a turn of their own, and so do those that run whole CLUSTERS of processes.
AT_ONCE ?= $(shell echo $$(($$(nproc) / 8 + 1)))
packages = $(shell go list $(TAGS) $(1))
BUSY     = $(call packages,$(addprefix ./internal/,primary/consensus sql/compat sql/enginetest sql/table sql/table/merge sql/table/write))
CLUSTERS = $(call packages,./test/faults)
# The consensus has no goroutines, so it can have no data race.
CORE     = $(filter-out $(BUSY),$(call packages,$(patsubst %,./internal/%/...,base model store replication primary)))
export CGO_ENABLED ?= 0

.PHONY: build test test-simulated test-timed test-busy test-thresholds test-faults test-clocks race race-timed race-simulated planted soak demo release clean
.PHONY: lint lint-format lint-vet lint-golangci

build:
	go build $(TAGS) -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

test:
	@$(MAKE) --no-print-directory -j1 -k test-simulated test-timed test-busy test-thresholds test-faults

# Each test in simulated time, of any package, runs here in the order that the sources give, and not in the next three.
test-simulated:
	@$(SUITE) $(FLAGS) ./internal/verify/sim ./... -- $(ARGS)

test-timed:
	@$(REAL) -p $(AT_ONCE) $(filter-out $(BUSY) $(CLUSTERS),$(call packages,./...)) -- $(ARGS)

test-busy:
	@$(REAL) -p $(AT_ONCE) $(BUSY) -- $(ARGS)

test-thresholds:
	@$(REAL) -low-thresholds -p $(AT_ONCE) $(addprefix ./internal/sql/,table table/merge table/write vcs engine server) -- $(ARGS)

test-faults:
	@$(REAL) $(CLUSTERS) -- $(ARGS)

# This builds the program again, with a wall clock that the tests can move.
test-clocks:
	@$(SUITE) -runtime ordinary -run 'Clock|TestNemesis$$' $(FLAGS) $(CLUSTERS) -- -clocks $(ARGS)

# The race detector needs a C compiler. By default it maps its shadow of each big allocation afresh, and with many tests
# at once the page faults stall the whole process for seconds.
race-timed race-simulated: export GORACE = clear_shadow_mmap_threshold=1073741824
race:
	@$(MAKE) --no-print-directory -j1 -k race-timed race-simulated

race-timed:
	@$(SUITE) -runtime race -real-time -p $(AT_ONCE) $(FLAGS) $(CORE) -- -test.parallel=$(AT_ONCE) $(ARGS)

# These cannot starve, so they take all cores.
race-simulated:
	@$(SUITE) -runtime race -simulated $(FLAGS) $(CORE) -- -test.parallel=2 $(ARGS)

planted:
	@$(REAL) -timeout 60m ./test/planted -- -plant $(PLANT) $(ARGS)

# Searches with new seeds and orders. For example: make soak DURATION=8h RUN=Storm
DURATION ?= 1h
SOAK_DIR ?= bin/soak
soak:
	@go build -buildvcs=false -o bin/test-soak ./test/soak
	@exec bin/test-soak -duration $(DURATION) -dir '$(SOAK_DIR)' -run '$(value RUN)'

lint:
	@$(MAKE) --no-print-directory -j1 -k lint-format lint-vet lint-golangci

lint-format:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt on: $$unformatted"; exit 1; }

lint-vet:
	go vet $(TAGS) ./...

lint-golangci:
	golangci-lint run ./...

demo: build
	bin/relaychain demo

# The archive has the licences of Go and of every module that is linked in.
release: DEPENDENCY := {{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}
release:
	rm -rf dist/$(RELEASE)
	GOOS=linux GOARCH=$(GOARCH) go build $(TAGS) -trimpath -ldflags '-s -w -X main.version=$(VERSION)' -o dist/$(RELEASE)/relaychain ./cmd/relaychain
	cp -R LICENSE README.md CHANGELOG.md docs deploy dist/$(RELEASE)/
	install -D -m 644 "$$(go env GOROOT)/LICENSE" dist/$(RELEASE)/licences/go/LICENSE
	GOOS=linux GOARCH=$(GOARCH) go list $(TAGS) -deps -f '$(DEPENDENCY)' ./cmd/relaychain | sort -u | grep . | while read -r module dir; do \
		texts=$$(find "$$dir" -type f | grep -iE '/(licen[cs]e|copying|notice|patents)[^/]*$$' | grep -v '\.go$$') || \
			{ echo "$$module has no licence"; exit 1; }; \
		for text in $$texts; do install -D -m 644 "$$text" "dist/$(RELEASE)/licences/$$module$${text#"$$dir"}"; done; \
	done
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	cd dist && sha256sum $(RELEASE).tar.gz > $(RELEASE).tar.gz.sha256

clean:
	rm -rf bin dist
