# 90% GET and 10% PUT.
mix: {get: 90, put: 10, delete: 0, list: 0}
