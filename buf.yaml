version: v2
modules:
  - path: .
    includes:
      - api
      - internal
lint:
  use:
    - BASIC
  except:
    - PACKAGE_DIRECTORY_MATCH
