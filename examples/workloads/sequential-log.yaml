# Table logs: new keys sort after all existing ones, in bursts of five times the rate.
name: log
mix: {get: 30, put: 60, list: 10}
new_key_put_fraction: 1
objects_per_bucket: 100000
key_template: "warehouse/_commits/{index}.json"
burst: {period: 10s, duration: 1s, multiplier: 5}
