version: "2"
run:
  build-tags: [long, browser]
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
          files: ["**/internal/{execution,group,kv,loop,network,wire}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/nivara-health/quorate/internal/group
            - github.com/nivara-health/quorate/internal/wire
          deny:
            - {pkg: github.com/nivara-health/quorate/internal/, desc: a contract imports no implementation}
        deterministic-core:
          files: ["**/internal/core/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/nivara-health/quorate/internal/audit$
            - github.com/nivara-health/quorate/internal/core/corepb$
            - github.com/nivara-health/quorate/internal/execution$
            - github.com/nivara-health/quorate/internal/feed$
            - github.com/nivara-health/quorate/internal/group$
            - github.com/nivara-health/quorate/internal/kv$
            - github.com/nivara-health/quorate/internal/placement$
            - github.com/nivara-health/quorate/internal/prefetch$
            - github.com/nivara-health/quorate/internal/probe$
            - github.com/nivara-health/quorate/internal/schema$
            - github.com/nivara-health/quorate/internal/session$
            - github.com/nivara-health/quorate/internal/version$
            - github.com/nivara-health/quorate/internal/wire$
          deny:
            - {pkg: net, desc: the state machine has no network}
            - {pkg: os, desc: the state machine has no disk}
            - {pkg: time, desc: the state machine has no clock}
            - {pkg: math/rand, desc: randomness comes from the log entry}
            - {pkg: crypto/rand, desc: randomness comes from the log entry}
            - {pkg: github.com/nivara-health/quorate/internal/, desc: the state machine imports only packages without I/O}
        simulated-protocols:
          files:
            - "**/internal/{backup/export,clockguard,control,executor,node,partition,replica,topology}/*.go"
            - "**/internal/partition/{channel,checkpoint,confirm,flow}/*.go"
            - "**/internal/replica/*/*.go"
            - "!$test"
          deny:
            - {pkg: os, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: net$, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: crypto/rand, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/loop/systemloop, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/storage/osdisk, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/transport, desc: protocol code gets its I/O and randomness by injection}
            - {pkg: github.com/nivara-health/quorate/internal/daemon, desc: protocol code does not import its callers}
            - {pkg: github.com/nivara-health/quorate/internal/server, desc: protocol code does not import its callers}
            - {pkg: github.com/nivara-health/quorate/client, desc: protocol code does not import its callers}
        production:
          files:
            - "**/{client,sdk,internal}/**"
            - "!**/internal/{bench,callload,checker,demo,gatewaystub,localcluster,sim,testmodules,transferload,workload}/**"
            - "!**/{simdisk,simgateway,simloop,*test}/*.go"
            - "!$test"
          deny:
            - {pkg: github.com/nivara-health/quorate/internal/bench, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/callload, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/checker, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/demo, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/gatewaystub, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/localcluster, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/sim, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/transferload, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/workload, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/executor/simgateway, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/loop/simloop, desc: production code imports no test harness}
            - {pkg: github.com/nivara-health/quorate/internal/storage/simdisk, desc: production code imports no test harness}
        test-support:
          files: ["!**/{sim,*test}/*.go", "!$test"]
          deny:
            - {pkg: testing, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/audit/audittest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/blobstore/blobtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/core/coretest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/gatewaystub/stubtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/kv/kvtest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/schema/schematest, desc: only tests and the simulator import test support}
            - {pkg: github.com/nivara-health/quorate/internal/server/servertest, desc: only tests and the simulator import test support}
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
