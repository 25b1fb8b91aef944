# Keys and user metadata near their limits, uniform popularity and full pages.
name: large
key_template: "{group}/{directory}/{hex:1000}"
user_metadata_bytes: 2000
bucket_popularity_skew: 0
key_popularity_skew: 0
objects_per_directory: 1000
objects_per_bucket: 10000
list_max_keys: 1000
