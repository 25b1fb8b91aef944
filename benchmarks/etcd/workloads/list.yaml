# LIST alone.
mix: {get: 0, put: 0, delete: 0, list: 1}
