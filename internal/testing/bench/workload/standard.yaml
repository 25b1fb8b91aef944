# The standard workload. A workload file lists only the keys that differ from it.

# Names the accounts, so that several data sets can share a region.
name: standard

# Relative weights of the operations.
mix: {get: 70, put: 20, delete: 5, list: 5}
absent_get_fraction: 0.1
new_key_put_fraction: 0.5
delimiter_list_fraction: 0.1
list_max_keys: 100

# 200 million objects give 300,000 buckets in 10,000 accounts.
objects_per_bucket: 666.667
buckets_per_account: 30
versioned_bucket_fraction: 0.2
# "bench preload" splits the largest bucket into this many partitions of whole groups, and all
# generators fill them at the same time. The first field of key_template must be {group} or {index}.
partition_count: 1

# Zipf exponents; 0 is uniform. The largest bucket is also the most popular.
bucket_size_skew: 0.8
bucket_popularity_skew: 0.9
key_popularity_skew: 0.99
# The share of all calls that goes to the most popular bucket; 0 keeps its Zipf share.
hot_bucket_fraction: 0
# The next three keys need a hot_bucket_fraction.
# After each period, the next smaller bucket becomes the hot one; with 0s it never changes.
hot_bucket_period: 0s
# The share of the hot bucket's calls that PUT a key which sorts after all existing ones.
ascending_put_fraction: 0
# The share of the hot bucket's calls that GET or overwrite one key, in the ratio of the mix.
hot_key_fraction: 0

# {directory} changes every objects_per_directory objects and {group} every
# directories_per_group directories. {index} is the object's sequence number,
# {hex:N} is N random hexadecimal digits, and {choice:A|B} is a random choice.
key_template: "events/shard={group}/part={directory}/{choice:batch|snapshot|daily-export}-{hex:16}{choice:.jsonl.gz|.zstd.parquet|.c000.snappy.parquet}"
objects_per_directory: 200
directories_per_group: 100

content_type: application/octet-stream
location_bytes: 32
user_metadata_bytes: 0

# Multiplies the rate during the first part of each period.
burst: {period: 10s, duration: 0s, multiplier: 1}
