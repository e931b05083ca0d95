version: "2"
run:
  build-tags: [long, browser, fixture]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    depguard:
      rules:
        # The layers of docs/internals/architecture.md. A pkg matches as a prefix.
        contracts:
          files: ["**/internal/contract/*/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/nivara-health/quorate/internal/contract/group
            - github.com/nivara-health/quorate/internal/contract/wire
          deny:
            - {pkg: github.com/nivara-health/quorate/internal/, desc: a contract imports no implementation}
        deterministic-core:
          files: ["**/internal/core/**", "!**/coretest/*.go", "!**/*.pb.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/nivara-health/quorate/internal/library/audit$
            - github.com/nivara-health/quorate/internal/core/
            - github.com/nivara-health/quorate/internal/contract/execution$
            - github.com/nivara-health/quorate/internal/library/feed$
            - github.com/nivara-health/quorate/internal/contract/group$
            - github.com/nivara-health/quorate/internal/contract/kv$
            - github.com/nivara-health/quorate/internal/library/placement$
            - github.com/nivara-health/quorate/internal/library/policy$
            - github.com/nivara-health/quorate/internal/library/prefetch$
            - github.com/nivara-health/quorate/internal/library/probe$
            - github.com/nivara-health/quorate/internal/library/protofield$
            - github.com/nivara-health/quorate/internal/library/schema$
            - github.com/nivara-health/quorate/internal/library/session$
            - github.com/nivara-health/quorate/internal/library/version$
            - github.com/nivara-health/quorate/internal/contract/wire$
          deny:
            - {pkg: net, desc: the state machine has no network}
            - {pkg: os, desc: the state machine has no disk}
            - {pkg: time, desc: the state machine has no clock}
            - {pkg: math/rand, desc: randomness comes from the log entry}
            - {pkg: crypto/rand, desc: randomness comes from the log entry}
            - {pkg: github.com/nivara-health/quorate/internal/, desc: the state machine imports only packages without I/O}
        simulated-protocols:
          files:
            - "**/internal/protocol/{clockguard,control,executor,node,partition,replica,topology}/*.go"
            - "**/internal/process/backup/export/*.go"
            - "**/internal/protocol/{node,partition}/*/*.go"
            - "**/internal/protocol/replica/*/*.go"
            - "!$test"
          deny:
            - {pkg: os, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: net$, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: crypto/rand, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/contract/loop/systemloop, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/protocol/storage/osdisk, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/process/transport, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/process/daemon, desc: protocol code does not import its callers}
            - {pkg: github.com/nivara-health/quorate/internal/process/server, desc: protocol code does not import its callers}
            - {pkg: github.com/nivara-health/quorate/client, desc: protocol code does not import its callers}
        production:
          files:
            - "**/{client,sdk,internal}/**"
            - "!**/internal/{verify,testmodules}/**"
            - "!**/{simdisk,simgateway,simloop,*test}/*.go"
            - "!$test"
          deny:
            - {pkg: github.com/nivara-health/quorate/internal/verify/, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/protocol/executor/simgateway, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/contract/loop/simloop, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/protocol/storage/simdisk, desc: production code imports no test harness}
        test-support:
          files: ["!**/{sim,*test}/*.go", "!$test"]
          deny:
            - {pkg: testing, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/library/audit/audittest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/process/blobstore/blobtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/core/coretest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/verify/gatewaystub/stubtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/contract/kv/kvtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/library/schema/schematest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/process/server/servertest, desc: only tests and the simulator import test support}
        sdk:
          files: ["**/sdk/**", "!$test"]
          deny:
            - {pkg: github.com/nivara-health/quorate/internal/, desc: module projects get a copy of the SDK alone}
            - {pkg: github.com/nivara-health/quorate/client, desc: module projects get a copy of the SDK alone}
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/nivara-health/quorate]
