TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS):$(PATH)

MODULES := . examples/s3gateway benchmarks/etcd benchmarks/postgresql

CORE_COUNT := $(shell nproc 2>/dev/null || echo 1)

# Many packages start whole regions, so fewer run at once than there are cores.
# The test cache is off because it does not see changes to the binary that they build.
TEST_FLAGS := -count 1 -p $(shell expr 2 + $(CORE_COUNT) / 8)

SIMULATION_PACKAGE := github.com/vokara/cellindex/internal/testing/simulation
# The race detector slows a simulation down twentyfold, so only .ci/run sets '-race -cpu 1'.
SIMULATION_FLAGS :=

# Go 1.26 runs all timers of a synctest bubble on one race detector context, and
# crashes if two threads fire timers at once. These packages therefore get one thread.
SYNCTEST_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | \
	awk '/testing\/synctest/ {print $$1}')
# The longest package starts first.
PROCESS_PACKAGES = $(filter-out $(SYNCTEST_PACKAGES),$(shell go list ./test/verification ./test/...))
UNIT_PACKAGES = $(filter-out $(SIMULATION_PACKAGE) $(SYNCTEST_PACKAGES) $(PROCESS_PACKAGES),$(shell go list ./...))
TEST_BINARY := $(CURDIR)/bin/test/cellindex

# install-tool installs the Go package $(2) into $(TOOLS) unless the command $(1) is on the PATH.
install-tool = command -v $(1) >/dev/null || GOBIN=$(TOOLS) go install $(2)

.PHONY: bench-cpu-per-call bench-etcd bench-near-capacity bench-postgresql
.PHONY: build build-test-binary check-alerts check-unit dist dist-files generate install-s3-server lint tidy
.PHONY: test test-long test-mutation test-processes test-s3gateway test-simulation test-synctest test-unit

build:
	go build -o bin/cellindex ./cmd/cellindex

# The tests on real processes share one binary, which each would otherwise link again.
build-test-binary:
	go build -o $(TEST_BINARY) ./cmd/cellindex

# The tests on real processes come last, so that the others add no load to them.
test:
	$(MAKE) --jobs=$(shell expr 1 + $(CORE_COUNT) / 8) test-synctest test-simulation test-unit
	$(MAKE) --jobs=2 test-processes test-s3gateway

test-processes: build-test-binary
	DEVTEST_BINARY=$(TEST_BINARY) go test $(TEST_FLAGS) -race -timeout 30m $(PROCESS_PACKAGES)

test-unit:
	go test $(TEST_FLAGS) -race -timeout 30m $(UNIT_PACKAGES)

test-synctest:
	go test $(TEST_FLAGS) -race -timeout 30m -cpu 1 -exec '$(CURDIR)/test/run-in-shards 4 10' \
		$(filter-out $(SIMULATION_PACKAGE),$(SYNCTEST_PACKAGES))

test-simulation:
	GOGC=400 go test -count 1 $(SIMULATION_FLAGS) -timeout 30m -exec '$(CURDIR)/test/run-in-shards $(CORE_COUNT) 1' \
		$(SIMULATION_PACKAGE)

# Most of its time is the compiler's and the linker's.
test-mutation:
	GOGC=400 go test -count 1 -tags long -timeout 1h -parallel $(shell expr 1 + $(CORE_COUNT) / 2) ./test/mutation

test-long:
	go test $(TEST_FLAGS) -tags long -timeout 3h ./...

test-s3gateway: build-test-binary
	DEVTEST_BINARY=$(TEST_BINARY) go -C examples/s3gateway test $(TEST_FLAGS) -timeout 30m ./...

# The tests of backups to S3 are skipped without this server.
install-s3-server:
	@$(call install-tool,versitygw,github.com/versity/versitygw/cmd/versitygw@v1.12.0)

# golangci-lint includes vet's analyzers, but skips generated code, which only this module has.
lint:
	@$(call install-tool,golangci-lint,github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0)
	go vet -tags long ./...
	for module in $(MODULES); do (cd $$module && golangci-lint run ./...) || exit; done

# The other modules depend on this one, so a change to go.mod requires this target.
# Keep shared dependencies at one version, or each module compiles gRPC and Pebble again.
tidy:
	for module in $(MODULES); do go -C $$module mod tidy || exit; done

generate:
	@$(call install-tool,buf,github.com/bufbuild/buf/cmd/buf@v1.75.0)
	@$(call install-tool,protoc-gen-go,google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12)
	@$(call install-tool,protoc-gen-go-grpc,google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2)
	@$(call install-tool,protoc-gen-go-vtproto,github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0)
	buf lint && buf generate
	go run ./internal/rpc/methodgen

check-alerts:
	promtool check rules deploy/alerts.yaml
	promtool test rules deploy/alerts_test.yaml

# verify needs an installed command, and exits 0 after most of its warnings.
check-unit:
	unit=$$(mktemp --suffix=.service) && trap 'rm $$unit' EXIT && \
		sed 's,/usr/local/bin/cellindex,/bin/true,' deploy/cellindex-node.service > $$unit && \
		warnings=$$(systemd-analyze verify $$unit 2>&1; echo $$?) && echo "$$warnings" && test "$$warnings" = 0
	systemd-analyze security --offline=true --threshold=25 deploy/cellindex-node.service > /dev/null

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unversioned)
RELEASE = cellindex-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
DIST := dist
# The API's definition, the manual, and every file to which the manual links.
RELEASE_FILES = README.md CHANGELOG.md $(wildcard api/cellindex/v1/*.proto) client/example_test.go deploy docs \
	examples internal/testing/bench/workload/standard.yaml internal/testing/knownissue/knownissue.go journal scenarios
# The source of the Go client, against which the gateway in examples/ is built.
CLIENT_PACKAGES = $(shell go list -deps -f '{{with .Module}}{{if .Main}}{{$$.ImportPath}}{{end}}{{end}}' ./client/...)
CLIENT_FILES = go.mod go.sum $(filter-out %_test.go,$(wildcard $(CLIENT_PACKAGES:github.com/vokara/cellindex/%=%/*.go)))

dist-files:
	rm -rf $(DIST)/$(RELEASE)
	mkdir -p $(DIST)/$(RELEASE)
	cp -r --parents $(RELEASE_FILES) $(CLIENT_FILES) $(DIST)/$(RELEASE)

dist: dist-files
	go build -trimpath -ldflags '-X github.com/vokara/cellindex/internal/cli.releaseVersion=$(VERSION)' \
		-o $(DIST)/$(RELEASE)/cellindex ./cmd/cellindex
	tar -C $(DIST) -czf $(DIST)/$(RELEASE).tar.gz $(RELEASE)
	cd $(DIST) && sha256sum $(RELEASE).tar.gz > $(RELEASE).tar.gz.sha256

# In each benchmark, ARGS takes the flags that ARGS=-help lists.
bench-etcd bench-postgresql: bench-%: build
	go -C benchmarks/$* build -o ../../bin/$@ .
	@bin/$@ $(ARGS)

bench-change-feed bench-cpu-per-call bench-near-capacity: bench-%: build
	go build -o bin/$@ ./benchmarks/$*
	@bin/$@ $(ARGS)
