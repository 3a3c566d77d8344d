version: "2"
run:
  timeout: 10m
  allow-parallel-runners: true
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, misspell, nolintlint, revive, unconvert, usestdlibvars]
  settings:
    forbidigo:
      forbid:
        - { pattern: '^synctest\.Test$', msg: "it can crash the race detector: use testutil.RunWithFakeClock" }
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
