# GET alone.
mix: {get: 1, put: 0, delete: 0, list: 0}
