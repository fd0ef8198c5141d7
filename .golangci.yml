version: "2"

run:
  build-tags: [gms_pure_go]
  timeout: 15m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - intrange
    - misspell
    - nolintlint
    - rowserrcheck
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Each folder imports only what stands below it: see "The folders" in docs/architecture.md.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: &internal
            - pkg: github.com/relaychain/relaychain/internal/
              desc: a folder imports only what stands below it
          allow:
            - github.com/relaychain/relaychain/internal/base
        model:
          files: ["**/internal/model/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
            - github.com/relaychain/relaychain/internal/store
        replication:
          files: ["**/internal/replication/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
            - github.com/relaychain/relaychain/internal/store
            - github.com/relaychain/relaychain/internal/replication
        primary:
          files: ["**/internal/primary/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
            - github.com/relaychain/relaychain/internal/store
            - github.com/relaychain/relaychain/internal/replication
            - github.com/relaychain/relaychain/internal/primary
        dolt:
          files: ["**/internal/dolt/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
            - github.com/relaychain/relaychain/internal/dolt
        sql:
          files: ["**/internal/sql/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/relaychain/relaychain/internal/base
            - github.com/relaychain/relaychain/internal/model
            - github.com/relaychain/relaychain/internal/dolt
            - github.com/relaychain/relaychain/internal/sql
        node:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - pkg: github.com/relaychain/relaychain/internal/cli
            - pkg: github.com/relaychain/relaychain/internal/verify
        cli:
          files: ["**/internal/cli/**", "**/cmd/relaychain/**", "!$test"]
          deny:
            - pkg: github.com/relaychain/relaychain/internal/verify
    staticcheck:
      checks: [all, -QF*, -ST1003, -ST1020, -ST1021, -ST1022]
  exclusions:
    presets: [std-error-handling]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt]
