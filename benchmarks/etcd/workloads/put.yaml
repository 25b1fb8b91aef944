# PUT alone.
mix: {get: 0, put: 1, delete: 0, list: 0}
