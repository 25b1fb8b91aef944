version: "2"
run:
  allow-parallel-runners: true
  build-tags:
    - long
linters:
  default: standard
  enable:
    - errorlint
    - lll
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    lll:
      line-length: 120
      tab-width: 4
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
