version: "2"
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
        deterministic-core:
          files: ["**/internal/core/*.go", "!$test"]
          deny:
            - {pkg: net, desc: the state machine has no network}
            - {pkg: os, desc: the state machine has no disk}
            - {pkg: time, desc: the state machine has no clock}
            - {pkg: math/rand, desc: randomness comes from the log entry}
            - {pkg: crypto/rand, desc: randomness comes from the log entry}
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
